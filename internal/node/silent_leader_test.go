package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// The gateway hears the leader that is cut off, and a follower of its successor. No node is marked down.
func TestStatusGoesByTheNewestReplicaThatItHearsWhileTheLeaderIsSilent(t *testing.T) {
	w, ctx := newWatcher(t, "a", "b"), t.Context()
	other := w
	other.c = w.client(w.add("g2", "g", "gateway", nil))
	w.until("all have joined", func(s client.Status) bool { return s.NodesUp == len(w.nodes) })
	leaderAt := func(c *client.Client) (address string) {
		w.await("the gateway knows the leader", func() bool {
			ns, err := c.GetNamespace(ctx, "tiles")
			address = ns.Leader + ":1"
			return err == nil
		})
		return address
	}
	old := leaderAt(other.c)
	apart := func(from, to string) bool { return from[0] == 'm' && to[0] == 'm' && (from == old || to == old) }
	w.partition(apart)
	w.await("the settings are changed", func() bool {
		_, err := w.c.UpdateNamespace(ctx, "tiles", copiesOn(1).Settings)
		return err == nil
	})
	successor := leaderAt(w.c)
	w.partition(func(from, to string) bool {
		return apart(from, to) || from == "g2:1" && to == successor || from == successor && to == "g2:1"
	})
	other.sees("DATA_UNPROTECTED tiles")
}

// The same, once the successor has died and been marked down. The root has voters enough for that.
func TestStatusGoesByTheNewestReplicaThatItHearsWhileTheLeaderIsDown(t *testing.T) {
	w, ctx := newWatcher(t, "a", "b"), t.Context()
	other := w
	other.c = w.client(w.add("g2", "g", "gateway", nil))
	w.add("r4", "r4", "meta", nil)
	w.add("r5", "r5", "meta", nil)
	w.until("all have joined", func(s client.Status) bool { return s.NodesUp == len(w.nodes) && len(s.RootReplicas) == 5 })
	leaderAt := func(c *client.Client) (name string) {
		w.await("the gateway knows the leader", func() bool {
			ns, err := c.GetNamespace(ctx, "tiles")
			name = ns.Leader
			return err == nil
		})
		return name
	}
	old := leaderAt(other.c) + ":1"
	w.partition(func(from, to string) bool { return from[0] == 'm' && to[0] == 'm' && (from == old || to == old) })
	w.await("the settings are changed", func() bool {
		_, err := w.c.UpdateNamespace(ctx, "tiles", copiesOn(1).Settings)
		return err == nil
	})
	successor := leaderAt(w.c)
	w.stop(successor)
	w.sees("NODE_DOWN " + successor)
	other.sees("NODE_DOWN "+successor, "DATA_UNPROTECTED tiles")
}

func TestWithoutTheRootADeadNodeIsNotListedAsUp(t *testing.T) {
	w := newWatcher(t, "a", "b")
	w.stop("m1", "m2", "s2")
	w.await("just the living nodes are up", func() bool {
		nodes, err := w.c.ListNodes(t.Context())
		return err == nil && len(nodes) == len(w.nodes) && !slices.ContainsFunc(nodes, func(n client.Node) bool {
			return n.Up == slices.Contains([]string{"m1", "m2", "s2"}, n.Name)
		})
	})
}

func TestAReplicaThatRestartsInAnOutageReadsItsSnapshots(t *testing.T) {
	l := newLaggardReplacedAfter(t, "draft", time.Hour)
	for _, p := range l.fellows {
		must(t, p.stop())
	}
	l.await("the snapshot reads", func() bool { return l.list(t.Context(), "draft") == "old" })
	must(t, l.follower.stop())
	l.start(l.follower.Config)
	l.await("its gateway serves", func() bool { _, err := l.near.ListNodes(t.Context()); return err == nil })
	l.await("the snapshot reads again", func() bool {
		got := l.list(t.Context(), "draft")
		if got != "old" && got != client.Unavailable {
			t.Fatalf("the snapshot gave %q", got)
		}
		return got == "old"
	})
	for _, p := range l.fellows {
		l.start(p.Config)
	}
	if got := l.answer(t.Context(), "draft"); got != "old" {
		t.Fatalf("after the outage the snapshot gave %q", got)
	}
}
