package harness

import (
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// Join starts a new node in a zone, with the flags of the others, and returns its name once it listens. It asks the
// running nodes to let it in, and may not be a member by then. The cluster must not be tapped.
// If roles are given, they replace a ServeArgs of the form --roles=….
func (c *Cluster) Join(zone string, roles ...string) string {
	c.t.Helper()
	nodes, address := c.Nodes(), loopback(Ports(c.t, 1))
	name := "n" + strconv.Itoa(len(nodes)+1)
	node := Node{Name: name, Dir: filepath.Join(c.Dir(), name), Endpoint: "https://" + address, Metrics: "http://" + address + "/metrics"}
	node.Command = slices.Concat(nodes[0].Command, []string{"--dir", node.Dir, "--listen", address, "--name", name, "--zone", zone})
	if len(roles) > 0 {
		node.Command = slices.DeleteFunc(node.Command, func(arg string) bool { return strings.HasPrefix(arg, "--roles=") })
		node.Command = append(node.Command, "--roles="+strings.Join(roles, ","))
	}
	for _, member := range c.Running() {
		node.Command = append(node.Command, "--join", c.Node(member).Address())
	}
	c.mu.Lock()
	c.nodes = append(c.nodes, node)
	c.mu.Unlock()
	c.Restart(name)
	return name
}
