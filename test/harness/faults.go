package harness

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tidewater-imaging/varve/lab/processes/child"
)

// Kill is `kill -9` of the nodes, all at once. It returns when they have ended.
func (c *Cluster) Kill(names ...string) {
	c.t.Helper()
	c.end(syscall.SIGKILL, names)
}

// Stop asks the nodes to end cleanly, and returns when they have.
func (c *Cluster) Stop(names ...string) {
	c.t.Helper()
	c.end(syscall.SIGTERM, names)
}

func (c *Cluster) end(signal syscall.Signal, names []string) {
	c.t.Helper()
	nodes := c.release(names)
	for i, node := range nodes {
		if node.Signal(signal) != nil {
			c.t.Errorf("node %s had ended by itself", names[i])
		}
	}
	for i, node := range nodes {
		if !node.AwaitEnd() {
			c.t.Errorf("node %s did not end at signal %q", names[i], signal)
			_ = node.Kill()
		}
	}
}

// release returns the nodes' processes, which are no longer expected to live.
func (c *Cluster) release(names []string) []*child.Process {
	c.t.Helper()
	nodes := c.processes(names)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range names {
		delete(c.running, name)
	}
	return nodes
}

func (c *Cluster) processes(names []string) []*child.Process {
	c.t.Helper()
	c.mu.Lock()
	defer c.mu.Unlock()
	nodes := make([]*child.Process, len(names))
	for i, name := range names {
		nodes[i] = c.running[name]
		if nodes[i] == nil {
			c.t.Fatalf("node %q is not running", name)
		}
	}
	return nodes
}

// Pause freezes the nodes, and returns when none of their threads runs. Their sockets stay open.
func (c *Cluster) Pause(names ...string) {
	c.t.Helper()
	nodes := c.processes(names)
	for _, node := range nodes {
		c.must(node.Signal(syscall.SIGSTOP))
	}
	for i, node := range nodes {
		if !await(func() bool { return node.ThreadsAre("T") }) {
			c.t.Fatalf("node %s did not pause", names[i])
		}
	}
}

// Resume undoes Pause.
func (c *Cluster) Resume(names ...string) {
	c.t.Helper()
	for _, node := range c.processes(names) {
		c.must(node.Signal(syscall.SIGCONT))
	}
}

// Restart runs the commands of dead nodes, and returns when they listen. They may not have caught up by then.
func (c *Cluster) Restart(names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.launch(name, nil, nil)
	}
	for _, name := range names {
		c.awaitListening(name)
	}
}

// AwaitRecovery is AwaitMap, and then waits until the replicas of restarted nodes count again. Until then a group may
// have to wait for any other that fails (rule 8). If all nodes run, it is AwaitNotaries too.
func (c *Cluster) AwaitRecovery() {
	c.t.Helper()
	c.AwaitMap()
	Eventually(c.t, "recovery to end", func() error {
		if left := c.Metric("varve_replicas_recovering"); left > 0 {
			return fmt.Errorf("%v replicas are on it", left)
		}
		return nil
	})
	if len(c.Running()) == len(c.Nodes()) {
		c.AwaitNotaries()
	}
}

// AwaitNotaries waits until each group has named the set that suits its leader's map. Which losses a group bears depends on that.
// An earlier release cannot tell.
func (c *Cluster) AwaitNotaries() {
	c.t.Helper()
	Eventually(c.t, "the groups to name their notaries", func() error {
		for _, name := range c.Running() {
			if due, _ := c.metricIfAny(name, "varve_namings_due"); due > 0 {
				return fmt.Errorf("%v on %s have not", due, name)
			}
		}
		return nil
	})
}

// RestartWith is Restart of one node with more flags, which hold until it next ends.
func (c *Cluster) RestartWith(name string, flags ...string) {
	c.t.Helper()
	c.launch(name, nil, flags)
	c.awaitListening(name)
}

// RestartOnOneCore is Restart of one node on the last core that this process may use, and with none of its files in
// the page cache, as after a small machine has booted. It returns when it began the start.
func (c *Cluster) RestartOnOneCore(name string) (began time.Time) {
	c.t.Helper()
	cores, err := child.StatusField("/proc/self/status", "Cpus_allowed_list")
	c.must(err)
	evict := `find "$0" -type f -exec sync {} \; -exec dd if={} iflag=nocache count=0 status=none \;`
	c.must(exec.Command("sh", "-c", evict, c.Node(name).Dir).Run())
	began = time.Now()
	c.launch(name, []string{"taskset", "-c", cores[strings.LastIndexAny(cores, ",-")+1:]}, []string{"--processors", "2"})
	c.awaitListening(name)
	return began
}

func (c *Cluster) launch(name string, wrapper, flags []string) {
	c.t.Helper()
	node := c.Node(name)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.running[name] != nil {
		c.t.Fatalf("node %s is running already", name)
	}
	c.must(os.MkdirAll(node.Dir, 0o700))
	started, err := child.Spawn(filepath.Join(node.Dir, logFile), slices.Concat(wrapper, node.Command, flags))
	c.must(err)
	c.running[name] = started
}

func (c *Cluster) awaitListening(name string) {
	c.t.Helper()
	node, address := c.processes([]string{name})[0], c.Node(name).Address()
	listens := func() bool {
		conn, err := net.DialTimeout("tcp", address, Timeout)
		return err == nil && conn.Close() == nil
	}
	if !await(func() bool { return !node.Alive() || listens() }) || !node.Alive() {
		c.t.Fatalf("node %s did not come back", name)
	}
}

// Wipe empties the disks of dead nodes. Only their logs are kept.
func (c *Cluster) Wipe(names ...string) {
	c.t.Helper()
	for _, name := range names {
		dir := c.Node(name).Dir
		entries, err := os.ReadDir(dir)
		c.must(err)
		for _, entry := range entries {
			if entry.Name() != logFile {
				c.must(os.RemoveAll(filepath.Join(dir, entry.Name())))
			}
		}
	}
}

// PeakBytes is the most memory that a running node has had resident since it started.
func (c *Cluster) PeakBytes(name string) int64 {
	c.t.Helper()
	peak, err := child.PeakBytes(c.processes([]string{name})[0].Pid)
	c.must(err)
	return peak
}

// BytesRead is how much the nodes, which must all be running, have read from files since they started.
func (c *Cluster) BytesRead() (sum int64) {
	c.t.Helper()
	for _, node := range c.processes(c.Names()) {
		value, err := child.StatusField(fmt.Sprintf("/proc/%d/io", node.Pid), "rchar")
		c.must(err)
		read, err := strconv.ParseInt(value, 10, 64)
		c.must(err)
		sum += read
	}
	return sum
}

// AwaitEnd waits for a node to end by itself.
func (c *Cluster) AwaitEnd(name string) {
	c.t.Helper()
	if node := c.release([]string{name})[0]; !node.AwaitEnd() {
		_ = node.Kill()
		c.t.Fatalf("node %s runs on", name)
	}
}
