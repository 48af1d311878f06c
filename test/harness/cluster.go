package harness

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/tidewater-imaging/varve/lab/processes/child"
)

// Options shape a cluster.
type Options struct {
	// Nodes is 12 if it is left out.
	Nodes int
	// ServeArgs are added to every node's command.
	ServeArgs []string
	// Binary is the path of another build of varve for the nodes.
	Binary string
}

// Cluster is one `varve dev`. Its methods are safe for concurrent use. Those that return no error fail the test
// when they cannot do their work, so only the test's own goroutine should count on their return.
type Cluster struct {
	t       testing.TB
	root    string
	command []string
	traps   traps

	mu    sync.Mutex
	dev   *child.Process
	nodes []Node
	// running has the nodes that should be alive, by name.
	running map[string]*child.Process
}

// Node is a node's entry in cluster.json. Its PID is that of the process which `varve dev` started.
type Node struct {
	Name    string   `json:"name"`
	PID     int      `json:"pid"`
	Dir     string   `json:"dir"`
	Metrics string   `json:"metrics"`
	Command []string `json:"command"`
	// Endpoint is its URL, such as "https://127.0.0.1:10001".
	Endpoint string `json:"-"`
}

// Address is the node's host and port.
func (n Node) Address() string { return strings.TrimPrefix(n.Endpoint, "https://") }

// Start runs a cluster until the test ends, and returns once it is ready.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := &Cluster{t: t, root: t.TempDir(), running: map[string]*child.Process{}}
	nodes := cmp.Or(options.Nodes, 12)
	c.command = []string{cmp.Or(options.Binary, Binary("varve")), "dev", "--dir", c.Dir(), "--nodes", strconv.Itoa(nodes), "--port", strconv.Itoa(Ports(t, nodes)), "--"}
	if nodes == 3 || nodes == 9 {
		// Tests want three copies of three nodes, and 6+3 of nine, though that leaves no store to spare.
		c.command = append(c.command, "--small-cluster", strconv.Itoa(nodes+1))
	}
	c.command = append(c.command, options.ServeArgs...)
	c.must(os.MkdirAll(c.Dir(), 0o700))
	c.must(os.WriteFile(filepath.Join(c.Dir(), "token"), []byte(Token), 0o600))
	t.Cleanup(c.finish)
	c.StartDev()
	c.AwaitNotaries()
	return c
}

// Dir is the directory of `varve dev`.
func (c *Cluster) Dir() string { return filepath.Join(c.root, "cluster") }

// ConfigFile is the path of cluster.json.
func (c *Cluster) ConfigFile() string { return filepath.Join(c.Dir(), "cluster.json") }

// StartDev runs `varve dev` again on the same directory, after StopDev or KillDev.
func (c *Cluster) StartDev() {
	c.t.Helper()
	// A killed `varve dev` leaves its file behind, which must not pass for the new one's.
	stale, _ := os.ReadFile(c.ConfigFile())
	dev, err := child.Spawn(filepath.Join(c.root, "dev.log"), c.command)
	c.must(err)
	c.mu.Lock()
	c.dev = dev
	c.mu.Unlock()
	var text []byte
	ready := func() bool {
		text, err = os.ReadFile(c.ConfigFile())
		return err == nil && !slices.Equal(text, stale)
	}
	if !await(func() bool { return !dev.Alive() || ready() }) || !ready() {
		c.t.Fatal("`varve dev` did not write cluster.json")
	}
	c.adopt(text)
}

func (c *Cluster) adopt(clusterFile []byte) {
	c.t.Helper()
	var file struct {
		Endpoints []string `json:"endpoints"`
		Nodes     []Node   `json:"nodes"`
	}
	c.must(json.Unmarshal(clusterFile, &file))
	if len(file.Nodes) == 0 || len(file.Endpoints) != len(file.Nodes) {
		c.t.Fatalf("cluster.json does not list an endpoint for each node:\n%s", clusterFile)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, node := range file.Nodes {
		file.Nodes[i].Endpoint = file.Endpoints[i]
		found, err := os.FindProcess(node.PID)
		c.must(err)
		c.running[node.Name] = &child.Process{Process: found}
	}
	for _, node := range c.nodes {
		if c.running[node.Name] != nil && !slices.ContainsFunc(file.Nodes, func(listed Node) bool { return listed.Name == node.Name }) {
			file.Nodes = append(file.Nodes, node) // It joined by hand.
		}
	}
	c.nodes = file.Nodes
}

// StopDev ends `varve dev` as Ctrl-C does. The test fails if a node that it started is left running.
// Nodes that were restarted by hand must be killed first, or be named in `byHand`, and then run on.
func (c *Cluster) StopDev(byHand ...string) {
	c.t.Helper()
	names := slices.DeleteFunc(c.Running(), func(name string) bool { return slices.Contains(byHand, name) })
	nodes := c.release(names)
	dev := c.releaseDev()
	c.must(dev.Signal(syscall.SIGINT))
	if !dev.AwaitEnd() {
		c.t.Error("`varve dev` did not end at Ctrl-C")
		_ = dev.Kill()
	}
	for i, node := range nodes {
		if node.Alive() {
			c.t.Errorf("node %s outlived `varve dev`", names[i])
			_ = node.Kill()
		}
	}
}

// KillDev is `kill -9` of every node and of `varve dev`.
func (c *Cluster) KillDev() {
	c.t.Helper()
	c.Kill(c.Running()...)
	if dev := c.releaseDev(); dev != nil {
		_ = dev.Kill() // It fails only if the process has ended.
		dev.AwaitEnd()
	}
}

func (c *Cluster) releaseDev() *child.Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	dev := c.dev
	c.dev = nil
	return dev
}

// Nodes returns all nodes, the dead ones too, in the order of cluster.json.
func (c *Cluster) Nodes() []Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Node returns the node of that name.
func (c *Cluster) Node(name string) Node {
	c.t.Helper()
	for _, node := range c.Nodes() {
		if node.Name == name {
			return node
		}
	}
	c.t.Fatalf("there is no node %q", name)
	return Node{}
}

// Names returns the names of all nodes but those given.
func (c *Cluster) Names(except ...string) []string {
	var names []string
	for _, node := range c.Nodes() {
		if !slices.Contains(except, node.Name) {
			names = append(names, node.Name)
		}
	}
	return names
}

// Running returns the names of the nodes that have not been killed. Paused ones are among them.
func (c *Cluster) Running() []string {
	names := c.Names()
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(names, func(name string) bool { return c.running[name] == nil })
}

func (c *Cluster) finish() {
	c.KillDev()
	c.checkLogs()
	if c.t.Failed() {
		c.showLogs()
	}
}

func (c *Cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}
