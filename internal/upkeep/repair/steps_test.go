package repair

import (
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/repairpb"
)

// moveWhole sends all the shards of a file's pack to other stores, as balancing does between cells.
func (r *rig) moveWhole(ns *space, path string) (moved bool) {
	pack, m := r.packOf(ns, path), r.maps.Map()
	var moves []cluster.Move
	for _, id := range slices.Sorted(maps.Keys(r.stores)) {
		if placeOn(pack, id) < 0 {
			moves = append(moves, cluster.Move{From: m.Node(pack.Shards[len(moves)].Node), To: m.Node(id)})
		}
	}
	config := r.config(leaderNode)
	config.Server = r.server
	p := newPlanner(config)
	defer p.leases.Close()
	return p.moveInSteps(r.t.Context(), ns.Id, []*pb.Need{{Pack: pack, Rank: blocks.RankBalance}}, moves)
}

// startForgetfulWorkers has every store give a receipt for one job, and keep nothing. To the log that is a loss just after the receipt.
func (r *rig) startForgetfulWorkers() (jobs *atomic.Int32) {
	jobs = new(atomic.Int32)
	for id := range r.stores {
		r.mesh.Net(id).Handle(kindBatch, func(_ transport.Peer, _ []byte, reply transport.Reply) {
			jobs.Add(1)
			reply(&repairpb.Outcomes{Format: wireFormat, Outcomes: []*repairpb.Outcome{{Kind: repairpb.Outcome_KIND_STORED}}}, nil)
		})
	}
	return jobs
}

func (r *rig) drainHolders(ns *space, path string) {
	for _, shard := range r.packOf(ns, path).Shards {
		r.update(shard.Node, &clusterpb.UpdateNode{Draining: new(true)})
	}
}

func TestAllTheStoresOfAPackCanBeDrainedAtOnce(t *testing.T) {
	r := newRig(t, 8)
	ns := r.create("tiles", stripe(3, 1), 20)
	r.drainHolders(ns, "0")
	r.startWorkers(ample)
	r.startLeader(time.Hour)
	r.awaitMended(ns)
	r.wantWhole(ns)
}

func TestAPackOutlastsNewStoresThatLoseWhatADrainSendsThem(t *testing.T) {
	r := newRig(t, 9)
	ns := r.create("tiles", stripe(1, 2), 1)
	r.drainHolders(ns, "0")
	jobs := r.startForgetfulWorkers()
	config := r.config(leaderNode)
	config.Server = r.server
	p := newPlanner(config)
	defer p.leases.Close()
	for range 2 {
		page := &pb.Inspect{Faulty: r.progress(ns).FaultyPacks > 0, Limit: 1, MostBytes: ample, MostRank: blocks.RankShare}
		answer, _, err := r.meta.Query(t.Context(), ns.Namespace, &pb.Query{Op: &pb.Query_Inspect{Inspect: page}})
		must(t, err)
		c := &batch{planner: p, group: ns.Id, rank: blocks.RankDrain}
		c.enlist(answer.Inspection.Needs)
		c.run(t.Context())
	}
	r.wantFile(ns, "0")
	if jobs.Load() != 2 {
		t.Errorf("the stores have had %d jobs", jobs.Load())
	}
}

func TestBalancingMovesAllTheShardsOfAPack(t *testing.T) {
	r := newRig(t, 6)
	r.startWorkers(ample)
	for name, scheme := range map[string]*block.Scheme{"copies": stripe(1, 2), "stripes": stripe(2, 1)} {
		ns := r.create(name, scheme, 0)
		r.publish(ns, 1<<20, "0")
		if moved := r.moveWhole(ns, "0"); !moved || r.replacements(ns) != 3 {
			t.Errorf("%d shards of the %s have moved", r.replacements(ns), name)
		}
		r.wantWhole(ns)
	}
}

func TestAPackOutlastsNewStoresThatLoseWhatBalancingSendsThem(t *testing.T) {
	r := newRig(t, 6)
	ns := r.create("tiles", stripe(1, 2), 1)
	r.startForgetfulWorkers()
	moved := r.moveWhole(ns, "0")
	if faulty := r.progress(ns).FaultyPacks; moved || faulty != 1 || r.replacements(ns) != 2 {
		t.Errorf("%d shards have moved, and %d packs are to be repaired", r.replacements(ns), faulty)
	}
	r.wantFile(ns, "0")
}
