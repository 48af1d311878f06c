package harness

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// Endpoints returns the URLs of the nodes, or of all if none is named.
func (c *Cluster) Endpoints(names ...string) []string {
	c.t.Helper()
	if len(names) == 0 {
		names = c.Names()
	}
	endpoints := make([]string, len(names))
	for i, name := range names {
		endpoints[i] = c.Node(name).Endpoint
	}
	return endpoints
}

// Client returns a client whose gateways are the nodes, or all if none is named.
func (c *Cluster) Client(names ...string) *client.Client {
	c.t.Helper()
	return c.ClientWith(client.Config{Endpoints: c.Endpoints(names...)})
}

// ClientWith returns a client that is closed when the test ends. Without endpoints, it gets all, and without a key the admin's.
func (c *Cluster) ClientWith(config client.Config) *client.Client {
	c.t.Helper()
	if len(config.Endpoints) == 0 {
		config.Endpoints = c.Endpoints()
	}
	// Most tests count or hold the messages of one attempt, which a second would go round.
	config.HedgeAfter = cmp.Or(config.HedgeAfter, time.Hour)
	admin := c.Config()
	config.OnlyEndpoints = true // A test means the gateways that it names.
	if config.CAFile = admin.CAFile; config.AccessKey == "" {
		config.AccessKey, config.SecretKey = admin.AccessKey, admin.SecretKey
	}
	made, err := client.New(config)
	c.must(err)
	c.t.Cleanup(made.Close)
	return made
}

// ConfigFor writes a config file whose gateways are the nodes, and returns its path, for --config.
func (c *Cluster) ConfigFor(names ...string) string {
	c.t.Helper()
	config := c.Config()
	config.Endpoints, config.OnlyEndpoints = c.Endpoints(names...), true
	return c.WriteConfig(config)
}

// Config has all nodes as gateways, and the first admin key.
func (c *Cluster) Config() client.Config {
	config := Admin()
	config.Endpoints, config.CAFile = c.Endpoints(), filepath.Join(c.Dir(), "ca.pem")
	return config
}

// WriteConfig writes a config file, and returns its path.
func (c *Cluster) WriteConfig(config client.Config) string {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), "config.json")
	text, err := json.Marshal(config)
	c.must(errors.Join(err, os.WriteFile(path, text, 0o600)))
	return path
}

// AwaitMap waits until the root group has a leader, and every running node says that just the running nodes
// are up. No node may be paused.
func (c *Cluster) AwaitMap() {
	c.t.Helper()
	running := c.Running()
	for _, name := range running {
		gateway := c.Client(name)
		Eventually(c.t, name+" to know which nodes are up", func() error {
			status, err := gateway.Status(c.t.Context())
			if err != nil {
				return err
			}
			for _, node := range status.Nodes {
				if node.Up != slices.Contains(running, node.Name) {
					return fmt.Errorf("it says of %s: up is %v", node.Name, node.Up)
				}
			}
			if status.NodesUp != len(running) || status.RootLeader == "" {
				return fmt.Errorf("it counts %d nodes up, and the root's leader is %q", status.NodesUp, status.RootLeader)
			}
			return nil
		})
		gateway.Close()
	}
}
