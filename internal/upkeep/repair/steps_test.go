package repair

import (
	"maps"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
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
	// To the log, a shard that is lost just after its receipt is one that was never stored.
	for id := range r.stores {
		r.mesh.Net(id).Handle(kindBatch, func(_ transport.Peer, _ []byte, reply transport.Reply) {
			reply(&repairpb.Outcomes{Format: wireFormat, Outcomes: []*repairpb.Outcome{{Kind: repairpb.Outcome_KIND_STORED}}}, nil)
		})
	}
	moved := r.moveWhole(ns, "0")
	if faulty := r.progress(ns).FaultyPacks; moved || faulty != 1 || r.replacements(ns) != 2 {
		t.Errorf("%d shards have moved, and %d packs are to be repaired", r.replacements(ns), faulty)
	}
	r.wantFile(ns, "0")
}
