package collect

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/upkeeppb"
)

func TestAStaleReplicaDoesNotEndTheDoubtOfANamespace(t *testing.T) {
	r := newRig(t)
	ns := r.create("tiles", 1<<20)
	r.commit(ns, files{"a": random(1000)})
	pack := r.packOf(ns, "", "a")
	r.endLease(ns, pack)
	r.awaitVerdict(ns, pack, verdictKeep, 2, 3, 4)
	r.stopServer(4)
	r.commit(ns, files{"a": nil})
	r.awaitVerdict(ns, pack, verdictErase, 2, 3)
	// It comes back where it hears nothing of the others, which have gone without telling the stores.
	r.stopServer(2)
	r.stopServer(3)
	r.startServer(4)
	r.awaitVerdict(ns, pack, verdictKeep, 4)
	for _, c := range r.collectors() {
		r.eventually("a store hears the stale replica", func() bool {
			return c.judges.firstWord(t.Context(), []block.ShardName{{Namespace: ns.Id}}) != nil
		})
		ctx, stop := context.WithCancel(t.Context())
		var settling sync.WaitGroup
		defer settling.Wait()
		defer stop()
		c.doubts.add(ns.Id)
		settling.Go(func() { c.settleDoubts(ctx) })
	}
	time.Sleep(leaseLife) // Several rounds, in which only that replica can answer.
	r.startServer(2)
	r.startServer(3)
	r.awaitHolding(ns.Id, pack, holding{trashed: 3})
}

func TestNoTallyAccountsForAShardFromBeforeARestart(t *testing.T) {
	fresh, lease := freshLeases{leases: map[block.ShardName]freshLease{}}, block.ShardName{Lease: 1}
	// The sweep finds one whose receipt the crash lost. The log knows of just the two that come later.
	fresh.count(map[block.ShardName]int{lease: 1})
	fresh.add([]block.ShardName{{Lease: 1, Serial: 5}})
	fresh.count(map[block.ShardName]int{lease: 1})
	fresh.settle([]*upkeeppb.Tally{{Lease: 1, Shards: 2}})
	if due := fresh.take(time.Hour); len(due) != 1 {
		t.Fatalf("%v are due, and %v wait", due, fresh.leases)
	}
}

func TestOnlyALargeStoreRestsLongBetweenSweeps(t *testing.T) {
	for swept, want := range map[int]time.Duration{hurriedShards: leaseLife, hurriedShards + 1: restFactor * time.Minute} {
		p := pass{collector: &collector{Config: Config{LeaseLife: leaseLife}}, swept: swept}
		if got := p.restAfter(time.Minute); got != want {
			t.Errorf("after %d shards it rests for %v, not %v", swept, got, want)
		}
	}
}

func TestASwapInDoubtDoesNotLengthenTheRest(t *testing.T) {
	r := newRig(t)
	ns := r.create("tiles", 1<<20)
	r.commit(ns, files{"a": random(1000)})
	pack := r.packOf(ns, "", "a")
	// The links are up, so the swap is sent, and no answer comes.
	for id := uint32(firstMeta); id < firstStore; id++ {
		r.mesh.Cut(id)
		defer r.mesh.Heal(id)
	}
	m := newMover(r.config(gatewayNode))
	defer m.leases.Close()
	err := m.swap(t.Context(), ns, []*load{{pack: pack, places: []*blockpb.Place{{Pack: pack}}}})
	if !errs.Is(err, errs.Unavailable) {
		t.Fatal(err)
	}
	q, turn := &queue{duty: duty{rest: time.Second, retry: time.Hour}}, &turn{backoff: time.Minute}
	if q.finish(turn, outcome{}, err); time.Until(turn.dueAt) > q.rest {
		t.Errorf("the next round is %v away", time.Until(turn.dueAt))
	}
}
