package node_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/node"
)

const roomyBytes, lowBytes = 3 << 30, 500 << 20

// gauged is three meta nodes whose disks have as much room as the test says, beside stores that have enough.
type gauged struct {
	watcher
	gauges map[string]*atomic.Uint64
	voters []*process
}

func newGauged(t *testing.T) gauged {
	g := gauged{watcher: newWatcher(t, "a", "b"), gauges: map[string]*atomic.Uint64{}}
	g.seesAllClear()
	names := []string{"m1", "m2", "m3"}
	g.stop(names...)
	for _, name := range names {
		g.gauges[name] = new(atomic.Uint64)
		g.gauges[name].Store(roomyBytes)
		g.voters = append(g.voters, g.add(name, name, "meta", func(c *node.Config) { *c = g.nodes[name].Config; c.FS = gaugedFS{c.FS, g.gauges[name]} }))
	}
	g.await("the namespace commits", func() bool { return g.publishes(g.c) })
	g.seesAllClear()
	return g
}

func (g gauged) whyNotStop(name string) string {
	verdict, err := g.c.OkToStop(g.t.Context(), name)
	must(g.t, err)
	return strings.Join(verdict.Reasons, "; ")
}

func TestOkToStopDoesNotCountOnAVoterThatIsLowOnRoom(t *testing.T) {
	g := newGauged(t)
	g.await("m2 may stop", func() bool { return g.whyNotStop("m2") == "" })
	g.gauges["m3"].Store(lowBytes)
	g.await("m2 is needed for its room", func() bool { return strings.HasSuffix(g.whyNotStop("m2"), "full or nearly so: tiles") })
	g.sees("META_DISK_LOW m3")
	g.await("m3 itself may stop", func() bool { return g.whyNotStop("m3") == "" })

	t.Log("A namespace that adds no files anyway loses nothing by a stop.")
	g.gauges["m1"].Store(lowBytes)
	g.sees("META_DISK_LOW m1, m3", "WRITES_REFUSED tiles")
	g.await("m2 may stop", func() bool { return g.whyNotStop("m2") == "" })
	for _, gauge := range g.gauges {
		gauge.Store(roomyBytes)
	}
	g.seesAllClear()
}

// Each voter has its turn, so that the preferred leader has one.
func TestALeaderThatIsLowOnRoomIsGoneRound(t *testing.T) {
	g := newGauged(t)
	for _, low := range slices.Concat([]*process{g.leaderOfTiles(g.c, g.voters)}, g.voters) {
		for name, gauge := range g.gauges {
			if gauge.Store(roomyBytes); name == low.Name {
				gauge.Store(lowBytes)
			}
		}
		g.await(fmt.Sprint("files are added while ", low.Name, " is low"), func() bool {
			return g.hasProblem(g.c, "META_DISK_LOW", "files: "+low.Name) && g.leaderOfTiles(g.c, g.voters) != low &&
				g.change(g.c, client.Put("new", client.Bytes(nil))) == nil && !g.hasProblem(g.c, "WRITES_REFUSED", "tiles")
		})
	}
}

// Only m4 is in a zone that the namespace would lack, and only m5 has room.
func TestADrainMovesNoReplicaToADiskThatIsLowOnRoom(t *testing.T) {
	g, low := newGauged(t), new(atomic.Uint64)
	low.Store(lowBytes)
	g.add("m4", "m3", "meta", func(c *node.Config) { c.FS = gaugedFS{c.FS, low} })
	g.add("m5", "m1", "meta", nil)
	g.until("the root has five voters", func(s client.Status) bool { return len(s.RootReplicas) == 5 })
	g.gauges["m2"].Store(lowBytes)
	g.sees("META_DISK_LOW m2, m4")
	g.await("m3 drains", func() bool { return g.c.DrainNode(t.Context(), "m3") == nil })
	var ns client.Namespace
	g.await("the replicas have left m3, and a majority has room", func() bool {
		ns, _ = g.c.GetNamespace(t.Context(), "tiles")
		return len(ns.Replicas) == 3 && !slices.Contains(ns.Replicas, "m3") && slices.Contains(ns.Replicas, "m1") && slices.Contains(ns.Replicas, "m5")
	})
	g.await("files are added", func() bool { return g.change(g.c, client.Put("new", client.Bytes(nil))) == nil })
}

func TestALeaderThatIsLowOnRoomForASecondAtATimeIsGoneRound(t *testing.T) {
	const dips = 3
	g := newGauged(t)
	leader, refused := g.leaderOfTiles(g.c, g.voters), 0
	put := func() error { return g.change(g.c, client.Put("new", client.Bytes(nil))) }
	for range dips {
		g.gauges[leader.Name].Store(lowBytes)
		var last error
		for began := time.Now(); time.Since(began) < time.Second; time.Sleep(50 * time.Millisecond) {
			last = put()
		}
		if g.gauges[leader.Name].Store(roomyBytes); client.Code(last) == client.Full {
			refused++
		}
		g.await("files are added", func() bool { return put() == nil })
		time.Sleep(1500 * time.Millisecond) // So that two dips do not pass for one.
	}
	if refused > 0 {
		t.Fatalf("puts are full in %d of %d dips of the leader's disk, though the other voters have room", refused, dips)
	}
}
