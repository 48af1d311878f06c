//go:build long

package long

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

var (
	peerNodes      = flag.Int("peers.nodes", 200, "how many nodes TestPeers runs")
	idleNamespaces = flag.Int("peers.namespaces", 5000, "how many idle namespaces TestPeers ends with")
)

const (
	// idleFor is two periods of the pings that keep links warm.
	idleFor = 32 * time.Second
	// linksLinger is how long a link stays open after its last use.
	linksLinger = 125 * time.Second
	mostIdleCPU = 0.03
	mostLinks   = 200
)

// crowd is a large cluster, with the timers of a real one.
type crowd struct {
	*harness.Cluster
	t *testing.T
	c *client.Client
}

// each returns a metric of every running node, in the order of their names in the cluster.
func (c *crowd) each(metric string) []float64 {
	names := c.Running()
	values := make([]float64, len(names))
	var work errgroup.Group
	work.SetLimit(16)
	for i, name := range names {
		work.Go(func() error { values[i] = c.NodeMetric(name, metric); return nil })
	}
	_ = work.Wait()
	return values
}

// rise returns a function that says by how much a metric has risen on each node since now.
func (c *crowd) rise(metric string) func() []float64 {
	before := c.each(metric)
	return func() []float64 {
		after := c.each(metric)
		for i := range after {
			after[i] -= before[i]
		}
		return after
	}
}

func medianAndMost(values []float64, scale float64) string {
	slices.Sort(values)
	return fmt.Sprintf("%.4g (most %.4g)", scale*values[len(values)/2], scale*values[len(values)-1])
}

const cpuSeconds = "process_cpu_seconds_total"

func (c *crowd) idle(what string) {
	messages, epochs, cpu := c.rise("varve_messages_total"), c.rise("varve_map_epoch"), c.rise(cpuSeconds)
	time.Sleep(idleFor)
	used, links, each := cpu(), c.each("varve_links"), 1/idleFor.Seconds()
	c.t.Logf("idle, %s: CPU %s%% of a core; %s messages a second; %s links; %s MiB; %v changes of the map", what,
		medianAndMost(used, 100*each), medianAndMost(messages(), each), medianAndMost(links, 1),
		medianAndMost(c.each("process_resident_memory_bytes"), 1.0/mib), slices.Max(epochs()))
	if slices.Max(used)*each > mostIdleCPU || slices.Max(links) > mostLinks {
		c.t.Error("some node costs too much")
	}
}

// create makes namespaces up to that count, and times the last hundred one at a time.
func (c *crowd) create(from, count int) {
	create := func(i int) {
		_, err := c.c.CreateNamespace(c.t.Context(), fmt.Sprint("tiles", i), client.CreateOptions{})
		if err != nil {
			c.t.Error(err)
		}
	}
	var work errgroup.Group
	work.SetLimit(8)
	began, cpu := time.Now(), c.rise(cpuSeconds)
	for i := from; i < count-100; i++ {
		work.Go(func() error { create(i); return nil })
	}
	_ = work.Wait()
	var took []float64
	for i := count - 100; i < count; i++ {
		took = append(took, timed(func() { create(i) }).Seconds())
		time.Sleep(50 * time.Millisecond)
	}
	c.t.Logf("up to %d namespaces in %.1f s: one takes %s ms, and %s ms of each node's CPU", count, time.Since(began).Seconds(),
		medianAndMost(took, 1000), medianAndMost(cpu(), 1000/float64(count-from)))
	if took[len(took)*9/10] > 0.2 {
		c.t.Error("that is too slow")
	}
}

// spread gives an upper bound, since asking every node takes time too.
func (c *crowd) spread() {
	asking := timed(func() { c.each("varve_map_epoch") })
	_, err := c.c.CreateNamespace(c.t.Context(), "news", client.CreateOptions{})
	must(c.t, err)
	c.t.Logf("all nodes had a change within %v; to ask them once takes %v", timed(c.awaitOneMap).Round(time.Millisecond), asking.Round(time.Millisecond))
}

func (c *crowd) awaitOneMap() {
	harness.Eventually(c.t, "one map", func() error {
		if epochs := c.each("varve_map_epoch"); slices.Min(epochs) != slices.Max(epochs) {
			return fmt.Errorf("the epochs are %v", epochs)
		}
		return nil
	})
}

// useAll writes to the first 200 namespaces, and reads back.
func (c *crowd) useAll() {
	var users sync.WaitGroup
	for i := range 200 {
		users.Go(func() {
			for range 3 {
				if _, err := c.c.Publish(c.t.Context(), fmt.Sprint("tiles", i), []client.Change{tiny("a")}, client.PublishOptions{}); err != nil {
					c.t.Error(err)
				}
			}
		})
	}
	users.Wait()
}

// storm measures from its beginning until the marks are right, and the 200 namespaces have all committed.
func (c *crowd) storm(what string, down int, begin func() (cpu func() []float64)) {
	epoch, began := slices.Max(c.each("varve_map_epoch")), time.Now()
	cpu := begin()
	harness.Eventually(c.t, "the marks", func() error {
		time.Sleep(500 * time.Millisecond)
		status, err := c.c.Status(c.t.Context())
		if err == nil && (status.NodesDown != down || status.RootLeader == "") {
			err = fmt.Errorf("%d nodes are down, and the root's leader is %q", status.NodesDown, status.RootLeader)
		}
		return err
	})
	marked := time.Since(began)
	c.useAll()
	c.t.Logf("%s: marked after %.1f s, all had committed after %.1f s; %s s of CPU a node; %v changes of the map", what,
		marked.Seconds(), time.Since(began).Seconds(), medianAndMost(cpu(), 1), slices.Max(c.each("varve_map_epoch"))-epoch)
}

func TestPeersStayFewAndIdleNodesCheapInALargeCluster(t *testing.T) {
	c := &crowd{t: t}
	formed := timed(func() {
		c.Cluster = harness.Start(t, harness.Options{Nodes: *peerNodes, ServeArgs: []string{
			"--processors", "1", "--down-after", "10s", "--repair-after", "10m", "--replace-after", "1m", "--lease-life", "1m",
			"--recode-after", "10m", "--trash-for", "1h", "--scrub-every", "336h", "--compare-every", "6h",
		}})
	})
	c.c = c.Client("n1", "n2", "n3")
	t.Logf("%d nodes formed in %.1f s, with %s s of CPU each", *peerNodes, formed.Seconds(), medianAndMost(c.each(cpuSeconds), 1))
	time.Sleep(idleFor / 2)
	c.idle("no namespaces")
	c.spread()
	c.create(0, 200)
	c.useAll()
	time.Sleep(linksLinger)
	c.idle("200 namespaces")

	var zone []string
	for i := 3; i < *peerNodes; i += 4 {
		zone = append(zone, c.Nodes()[i].Name)
	}
	c.storm("a zone is killed", len(zone), func() func() []float64 {
		c.Kill(zone...)
		return c.rise(cpuSeconds)
	})
	c.storm("all are killed and restarted", 0, func() func() []float64 {
		c.Kill(c.Running()...)
		c.Restart(c.Names()...)
		return func() []float64 { return c.each(cpuSeconds) }
	})

	c.create(200, *idleNamespaces)
	time.Sleep(linksLinger)
	c.idle(fmt.Sprint(*idleNamespaces, " namespaces"))
}
