package repair

import (
	"math"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestWhatACrashedStoreLacksIsRepairedAtOnceAndItIsCheckedOnlyOnceOldLeasesHaveEnded(t *testing.T) {
	r := newRig(t, 5)
	ns := r.create("tiles", stripe(2, 2), 2)
	config := r.config(leaderNode)
	reserved, err := config.propose(t.Context(), ns.Id, &pb.Command{Op: &pb.Command_Reserve{Reserve: &pb.Reserve{LifeMs: 600_000}}})
	must(t, err)
	pack := r.packOf(ns, "0")
	crashed := pack.Shards[0].Node
	r.forget(ns, pack, 0)
	r.update(crashed, &clusterpb.UpdateNode{Crashed: true})
	r.startWorkers(ample)
	r.startLeader(time.Hour)
	r.eventually("the shard is repaired", func() bool { return r.replacements(ns) == 1 })
	if r.progress(ns).CrashIndex == 0 {
		t.Fatal("the store was checked while a lease from before its crash was open")
	}

	// This stands for a receipt from before the crash that enters late.
	for r.publish(ns, fileBytes, "late"); placeOn(r.packOf(ns, "late"), crashed) < 0; {
		r.publish(ns, fileBytes, "late")
	}
	r.forget(ns, r.packOf(ns, "late"), placeOn(r.packOf(ns, "late"), crashed))
	_, err = config.propose(t.Context(), ns.Id, &pb.Command{Op: &pb.Command_EndLease{EndLease: &pb.EndLease{Lease: reserved.Lease.Id}}})
	must(t, err)
	r.awaitMended(ns)
	r.wantWhole(ns)
}

func TestASilentStoreIsNeitherReportedNorCheckedAndHoldsUpNoOther(t *testing.T) {
	r := newRig(t, 4)
	ns := r.create("tiles", stripe(2, 2), 5)
	pack := r.packOf(ns, "0")
	r.eventually("the leases have ended", func() bool { return r.progress(ns).LeasesDueMs == math.MaxUint64 })
	r.update(pack.Shards[0].Node, &clusterpb.UpdateNode{Crashed: true})
	first := r.progress(ns).CrashIndex
	r.update(pack.Shards[1].Node, &clusterpb.UpdateNode{Crashed: true})
	r.mesh.Stop(pack.Shards[0].Node)
	// A shard in the trash still reads.
	must(t, r.stores[pack.Shards[1].Node].Trash([]block.ShardName{block.NameOf(ns.Id, pack, pack.Shards[1])}))
	r.startLeader(time.Hour)
	r.eventually("the store that answers is checked, and the other is not", func() bool { return r.progress(ns).CrashIndex == first })
	if faulty := r.progress(ns).FaultyPacks; faulty > 0 {
		t.Errorf("%d packs were reported", faulty)
	}
}

func TestTheRoutineCheckFindsWhatAStoreForgotWithoutACrashTimeAfterTime(t *testing.T) {
	r := newRig(t, 5)
	ns := r.create("tiles", stripe(2, 2), 3)
	r.publish(ns, 900_000, "large")
	r.startWorkers(ample)
	r.startLeader(time.Second)
	for i, path := range []string{"0", "large", "0"} {
		r.forget(ns, r.packOf(ns, path), i)
		r.eventually("the shard is repaired", func() bool { return r.replacements(ns) == i+1 })
	}
	r.wantWhole(ns)
}
