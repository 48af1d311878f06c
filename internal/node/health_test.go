package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/internal/node"
)

// watcher follows the status through a gateway that has no other role, and so outlives every fault.
type watcher struct {
	*site
	c     *client.Client
	nodes map[string]*process
}

// newWatcher founds a cluster of three meta nodes, m1 to m3, and some stores.
func newWatcher(t *testing.T, storeZones ...string) watcher {
	w := watcher{site: newSite(t), nodes: map[string]*process{}}
	for _, name := range []string{"m1", "m2", "m3"} {
		w.add(name, name, "meta", func(c *node.Config) { c.FS, c.MaxLogBytes = disktest.New(), 256<<10 })
	}
	for i, zone := range storeZones {
		w.add(fmt.Sprint("s", i+1), zone, "store", nil)
	}
	w.c = w.client(w.add("g", "g", "gateway", nil))
	w.initAt(w.nodes["m1"], client.InitOptions{})
	w.until("all have joined", func(s client.Status) bool { return s.NodesUp == len(w.nodes) && len(s.RootReplicas) == 3 })
	_, err := w.c.CreateNamespace(t.Context(), "tiles", copiesOn(2))
	must(t, err)
	for i := range 8 {
		_, err := w.c.Publish(t.Context(), "tiles", []client.Change{client.Put(fmt.Sprint(i), client.Bytes([]byte{byte(i)}))}, client.PublishOptions{})
		must(t, err)
	}
	return w
}

func (w watcher) add(name, zone, role string, adjust func(*node.Config)) *process {
	config := blank(name, zone, "m1:1")
	if config.Roles, config.RepairAfter = []string{role}, 2*time.Second; adjust != nil {
		adjust(&config)
	}
	w.nodes[name] = w.start(config)
	return w.nodes[name]
}

func (w watcher) stop(names ...string) {
	for _, name := range names {
		must(w.t, w.nodes[name].stop())
	}
}

func (w watcher) restart(names ...string) {
	for _, name := range names {
		w.nodes[name] = w.start(w.nodes[name].Config)
	}
}

func (w watcher) until(what string, holds func(client.Status) bool) (status client.Status) {
	w.t.Helper()
	defer func() {
		if w.t.Failed() {
			w.t.Logf("the last status: %+v", status)
		}
	}()
	w.await(what, func() bool {
		var err error
		status, err = w.c.Status(w.t.Context())
		return err == nil && holds(status)
	})
	return status
}

// sees waits for one status that has each "CODE culprit", with its remedy.
func (w watcher) sees(problems ...string) client.Status {
	w.t.Helper()
	return w.until(fmt.Sprint("status says ", problems), func(s client.Status) bool {
		return !slices.ContainsFunc(problems, func(wanted string) bool {
			code, culprit, _ := strings.Cut(wanted, " ")
			return !slices.ContainsFunc(s.Problems, func(p client.Problem) bool {
				return p.Code == code && strings.Contains(p.Message, culprit) && p.Remedy != ""
			})
		})
	})
}

func (w watcher) seesAllClear() client.Status {
	w.t.Helper()
	return w.until("all is well", func(s client.Status) bool { return s.Health == "ok" && len(s.Problems) == 0 })
}

func (w watcher) wantMargin(got *client.Margin, losses int, of string) {
	w.t.Helper()
	if got == nil || *got != (client.Margin{Losses: losses, Of: of}) {
		w.t.Errorf("the margin is %+v, and not %d of %s", got, losses, of)
	}
}

func TestEachHealthCodeOfStoresAndPacksComesAndGoes(t *testing.T) {
	w, ctx := newWatcher(t, "a", "a"), t.Context()
	w.sees("TOO_FEW_ZONES tiles")
	w.add("s3", "b", "store", func(c *node.Config) { c.RepairBytesPerSecond = 1 })
	w.sees("PACKS_CROWDED tiles")
	w.stop("s3")
	w.nodes["s3"].RepairBytesPerSecond = 0
	w.restart("s3")
	w.wantMargin(w.seesAllClear().WeakestPack, 1, "tiles")
	w.until("the bytes add up", func(s client.Status) bool { return s.StoredBytes == 8 && s.RawBytes >= 16 && s.FreeBytes > 0 })

	must(t, w.c.DrainNode(ctx, "s2"))
	w.sees("NODE_DRAINING s2")
	w.await("the drained node is removed", func() bool {
		_, err := w.c.RemoveNode(ctx, "s2", client.RemoveOptions{})
		return err == nil
	})
	w.seesAllClear()

	t.Log("Every pack is now on s1 and s3, and has nowhere else to go.")
	w.stop("s3")
	status := w.sees("NODE_DOWN s3", "PACKS_DEGRADED tiles", "WRITES_REFUSED tiles", "TOO_FEW_STORES tiles")
	if w.wantMargin(status.WeakestPack, 0, "tiles"); status.Zones[0] != (client.Zone{Name: "b", Nodes: 1}) {
		t.Errorf("the zones are %v", status.Zones)
	}
	w.until("repair is due", func(s client.Status) bool { return s.Repair.Packs > 0 })
	w.stop("s1")
	w.wantMargin(w.sees("PACKS_LOST tiles").WeakestPack, -1, "tiles")

	t.Log("What cannot be read cannot be re-coded.")
	for _, name := range []string{"s4", "s5", "s6"} {
		w.add(name, name, "store", nil)
	}
	w.await("the namespace knows of the new stores", func() bool {
		_, err := w.c.UpdateNamespace(ctx, "tiles", copiesOn(3).Settings)
		return err == nil
	})
	w.sees("PROTECTION_RISING tiles")
	w.restart("s1", "s3")
	w.wantMargin(w.seesAllClear().WeakestPack, 2, "tiles")
}

func TestEachHealthCodeOfGroupsComesAndGoes(t *testing.T) {
	w := newWatcher(t, "a", "b")
	w.wantMargin(w.seesAllClear().WeakestGroup, 1, "(root)")
	commit := func() {
		_, _ = w.c.Publish(t.Context(), "tiles", []client.Change{client.Put("empty", client.Bytes(nil))}, client.PublishOptions{Message: strings.Repeat("m", 4000)})
	}
	disk := w.nodes["m3"].FS.(*disktest.FS)
	disk.SetHook(disktest.Full)
	w.await("the log has no room", func() bool { commit(); return w.hasProblem(w.c, "META_DISK_FULL", "m3") })
	disk.SetHook(nil)
	w.seesAllClear()

	w.stop("m3")
	w.wantMargin(w.sees("NODE_DOWN m3", "GROUP_DEGRADED tiles").WeakestGroup, 0, "(root)")

	t.Log("Without the root nobody is marked down, and what it means is told all the same.")
	w.stop("m2", "s2")
	status := w.sees("ROOT_UNAVAILABLE", "NODE_SILENT m2, s2", "GROUP_NO_MAJORITY (root), tiles", "PACKS_DEGRADED tiles")
	w.wantMargin(status.WeakestGroup, -1, "(root)")
	w.wantMargin(status.WeakestPack, 0, "tiles")
	w.stop("m1")
	w.sees("PACKS_UNCOUNTED tiles")
	w.restart("m1", "m2") // With s2, their second notary, they would pass over m3.
	w.sees("GROUP_WAITING for m3")
	w.restart("m3", "s2")
	w.seesAllClear()
}

func TestANodeThatAGatewayCannotReachForLongIsAWarning(t *testing.T) {
	w := newWatcher(t, "a", "b")
	w.seesAllClear()
	w.partition(func(from, to string) bool { return from == "g:1" && to == "s1:1" })
	w.sees("NODE_SILENT others hear them: s1")
	w.heal()
	w.seesAllClear()
}
