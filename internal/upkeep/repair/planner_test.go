package repair

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestTheShardsOfDestroyedStoresAreRebuiltAndNoOthers(t *testing.T) {
	r := newRig(t, 8)
	ns := r.create("tiles", stripe(3, 2), 2*needsPerPage)
	r.publish(ns, 900_000, "large")
	first := r.packOf(ns, "large").Shards
	lost := r.heldBy(ns, first[0].Node) + r.heldBy(ns, first[4].Node)
	r.destroy(first[0].Node)
	r.destroy(first[4].Node)
	r.startWorkers(ample)
	leader := r.startLeader(time.Hour)
	r.awaitMended(ns)
	r.wantWhole(ns)
	if got, counted := r.replacements(ns), leader.Figures().RepairedShards; got != lost || counted == 0 || counted > uint64(lost) {
		t.Errorf("%d shards were repaired, %d counted, and %d lost", got, counted, lost)
	}
	r.eventually("no needs are counted", func() bool { return leader.Figures().Needs == 0 })
}

func TestANodeThatIsOnlyDownIsWaitedForAndItsReturnCallsRepairOff(t *testing.T) {
	r := newRig(t, 6)
	ns := r.create("tiles", stripe(2, 2), 20)
	r.startWorkers(ample)
	r.startLeader(time.Hour)
	away := r.packOf(ns, "0").Shards[0].Node
	r.update(away, &clusterpb.UpdateNode{Down: new(true)})

	// A later namespace's repair shows that the planner has been at work meanwhile.
	other := r.create("other", stripe(2, 2), 1)
	r.report(other, r.packOf(other, "0"), 0)
	r.awaitMended(other)
	if p := r.progress(ns); p.MendedIndex == p.TroubleIndex {
		t.Fatal("the namespace counts as mended while its packs wait for a node")
	}
	r.update(away, &clusterpb.UpdateNode{Down: new(false)})
	r.awaitMended(ns)
	if got := r.replacements(ns); got > 0 {
		t.Errorf("%d shards were repaired", got)
	}
}

func TestAPackWithNoMarginOvertakesALongPassInAnotherNamespace(t *testing.T) {
	r := newRig(t, 5)
	long, urgent := r.create("long", stripe(2, 2), 200), r.create("urgent", stripe(2, 2), 1)
	for path := range long.files {
		r.report(long, r.packOf(long, path), 0)
	}
	r.startWorkers(writeCostBytes) // Each store takes over a second for a job, so the long pass needs a minute.
	leader := r.startLeader(time.Hour)
	r.eventually("the long pass is under way", func() bool { return leader.Figures().RepairedShards > 0 })
	r.report(urgent, r.packOf(urgent, "0"), 0, 1)
	r.awaitMended(urgent)
	if left := r.progress(long).FaultyPacks; left < 100 {
		t.Errorf("the urgent pack waited until only %d others were left", left)
	}
	r.wantWhole(urgent)
}

func TestAJobWhoseStoreDiesGoesElsewhere(t *testing.T) {
	r := newRig(t, 7)
	ns := r.create("tiles", stripe(2, 2), 60)
	dead := r.packOf(ns, "0").Shards[0].Node
	r.destroy(dead)
	first, err := r.maps.Map().Spares(r.packOf(ns, "0"), []uint32{0}, nil)
	must(t, err)
	doomed := first[0].Id
	for id := range r.stores {
		if id != doomed {
			r.startWorker(id, ample)
		}
	}
	// With no budget to speak of, it holds all the jobs that it is given.
	stuck := r.startWorker(doomed, 1).worker
	r.startLeader(time.Hour)
	r.eventually("the store holds jobs", func() bool {
		stuck.mu.Lock()
		defer stuck.mu.Unlock()
		return len(stuck.waiting) > 0
	})
	r.mesh.Stop(doomed) // The map is never told.
	r.awaitMended(ns)
	if left := r.heldBy(ns, dead); left > 0 {
		t.Errorf("%d packs still name the destroyed store", left)
	}
}

func TestANewLeaderResumesWhatTheLastLeftUndone(t *testing.T) {
	r := newRig(t, 5)
	ns := r.create("tiles", stripe(2, 2), 40)
	r.destroy(r.packOf(ns, "0").Shards[0].Node)
	workers := r.startWorkers(writeCostBytes)
	first := r.startLeader(time.Hour)
	r.eventually("shards have been written", func() bool {
		return slices.ContainsFunc(workers, func(w *Repair) bool { return w.Figures().WorkedBytes > 0 })
	})
	first.Close()
	r.startWorkers(ample)
	r.startLeader(time.Hour)
	r.awaitMended(ns)
	r.wantWhole(ns)
}

func TestWhatHasNoPlaceHoldsNothingUpAndIsRepairedAsFarAsItCanBe(t *testing.T) {
	r := newRig(t, 6)
	wide, narrow := r.create("wide", stripe(3, 2), 10), r.create("narrow", stripe(2, 2), 10)
	shards := r.packOf(wide, "0").Shards
	r.destroy(shards[0].Node)
	r.destroy(shards[1].Node)
	r.startWorkers(ample)
	leader := r.startLeader(time.Hour)
	r.awaitMended(narrow)
	r.wantWhole(narrow)
	r.eventually("each wide pack lacks only the shard that four stores have no place for", func() bool {
		return r.heldBy(wide, shards[0].Node)+r.heldBy(wide, shards[1].Node) == 10 && leader.Figures().Needs == 10
	})
	r.startWorker(r.addStore(), ample)
	r.awaitTold()
	r.awaitMended(wide)
	r.wantWhole(wide)
}

func TestADrainingStoreIsEmptied(t *testing.T) {
	r := newRig(t, 5)
	ns := r.create("tiles", stripe(2, 2), 30)
	r.startWorkers(ample)
	r.startLeader(time.Hour)
	leaving := r.packOf(ns, "0").Shards[0].Node
	r.update(leaving, &clusterpb.UpdateNode{Draining: new(true)})
	r.awaitMended(ns)
	r.wantWhole(ns)
}

func TestANewStoreGetsTheShardsThatItIsOwed(t *testing.T) {
	r := newRig(t, 7)
	ns := r.create("tiles", stripe(2, 2), 60)
	newcomer := r.addStore()
	r.awaitTold()
	answer, _, err := r.meta.Query(t.Context(), ns.Namespace, &pb.Query{Op: &pb.Query_Inspect{Inspect: &pb.Inspect{}}})
	must(t, err)
	r.startWorkers(ample)
	r.startLeader(time.Hour)
	r.awaitMended(ns)
	r.wantWhole(ns)
	if got, owed := r.heldBy(ns, newcomer), answer.Inspection.Counts[blocks.RankShare]; uint64(got) != owed {
		t.Errorf("it has %d shards, and was owed %d", got, owed)
	}
}

func TestALostPackIsRebuiltIfItsShardsReadAfterAll(t *testing.T) {
	r := newRig(t, 5)
	ns := r.create("tiles", stripe(2, 2), 1)
	r.report(ns, r.packOf(ns, "0"), 0, 1, 2, 3)
	r.startWorkers(ample)
	r.startLeader(time.Hour)
	r.awaitMended(ns)
	r.wantWhole(ns)
}

func TestTheBlocksThatCanStillBeReadOfALostPackAreSaved(t *testing.T) {
	r := newRig(t, 5)
	ns := r.create("tiles", stripe(2, 2), 0)
	r.publish(ns, fileBytes, "first", "second")
	pack := r.placeOf(ns, "first").Pack
	if block.ShardBytes(pack.Scheme, int(pack.Size)) != fileBytes || r.placeOf(ns, "first").Offset != 0 {
		t.Fatalf("the files do not lie on a shard each of %v", pack)
	}
	for place := 1; place < 4; place++ {
		r.forget(ns, pack, place)
	}
	r.report(ns, pack, 1, 2, 3)
	r.startMovers()
	r.startWorkers(ample)
	r.startLeader(time.Hour)
	r.eventually("the first file has a new pack", func() bool { return r.placeOf(ns, "first").Pack.Size == fileBytes })
	r.wantFile(ns, "first")
	if r.progress(ns).FaultyPacks != 1 {
		t.Error("the lost pack is no longer counted")
	}
	query := &pb.Query{Op: &pb.Query_Inspect{Inspect: &pb.Inspect{Faulty: true, Limit: 1}}}
	answer, _, err := r.meta.Query(t.Context(), ns.Namespace, query)
	must(t, err)
	if left := withinReach(r.maps.Map(), answer.Inspection.Needs[0]); len(left) != 1 || left[0].Offset != fileBytes {
		t.Errorf("the next try would be for %v, want the second file alone", left)
	}
}

func TestOnlyTheNamespacesThatHaveShardsOnAFailedStoreLogAnything(t *testing.T) {
	r := newRig(t, 8)
	var spaces []*space
	for i := range 24 {
		spaces = append(spaces, r.create(fmt.Sprint("space", i), stripe(1, 2), min(i, 1)))
	}
	before := map[*space]uint64{}
	for _, ns := range spaces {
		r.eventually("the lease has ended", func() bool { return r.progress(ns).LeasesDueMs == math.MaxUint64 })
		before[ns] = r.progress(ns).NodesEpoch
	}
	failed, held := r.packOf(spaces[1], "0").Shards[0].Node, map[*space]bool{}
	for _, ns := range spaces {
		held[ns] = r.heldBy(ns, failed) > 0
	}
	r.startWorkers(ample)
	r.startLeader(time.Hour)
	r.update(failed, &clusterpb.UpdateNode{Crashed: true})
	r.destroy(failed)
	for _, ns := range spaces {
		r.awaitMended(ns)
		r.wantWhole(ns)
		// Any entry would have had the news put ahead of it.
		if told := r.progress(ns).NodesEpoch > before[ns]; told != held[ns] {
			t.Errorf("%s had a shard there: %v; it was told: %v", ns.Name, held[ns], told)
		}
	}
}
