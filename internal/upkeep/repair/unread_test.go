package repair

import (
	"maps"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// newLeadersBatch is for the first need of a namespace, and knows nothing of earlier batches.
func (r *rig) newLeadersBatch(ns *space) *batch {
	page := &pb.Inspect{Limit: 1, MostBytes: ample, MostRank: blocks.RankShare}
	answer, _, err := r.meta.Query(r.t.Context(), ns.Namespace, &pb.Query{Op: &pb.Query_Inspect{Inspect: page}})
	must(r.t, err)
	c := &batch{planner: r.newPlanner(), group: ns.Id, rank: blocks.RankDrain}
	c.enlist(answer.Inspection.Needs)
	return c
}

// enterUnread is a round whose leader stops just after its entry.
func (r *rig) enterUnread(ns *space) {
	c := r.newLeadersBatch(ns)
	lease, err := c.leases.Acquire(r.t.Context(), ns.Namespace)
	must(r.t, err)
	defer lease.Release()
	named, err := c.name(r.t.Context(), lease)
	must(r.t, err)
	c.send(r.t.Context(), named)
	must(r.t, c.replace(r.t.Context(), c.sort()))
}

func TestADrainKeepsAPacksLastOldShardUntilTheNewOnesHaveBeenRead(t *testing.T) {
	for name, silent := range map[string]bool{"the leader changes": false, "the new stores are silent": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 9)
			ns := r.create("tiles", stripe(1, 2), 1)
			r.drainHolders(ns, "0")
			r.startForgetfulWorkers()
			r.enterUnread(ns)
			for _, shard := range r.packOf(ns, "0").Shards {
				if silent && shard.Replacement != nil {
					r.mesh.Stop(shard.Node)
				}
			}
			r.newLeadersBatch(ns).run(t.Context())
			if moved := r.replacements(ns); moved != 2 {
				t.Errorf("%d shards have moved", moved)
			}
			r.wantFile(ns, "0")
		})
	}
}

func TestADrainGoesOnPastASilentNewStoreThatThePackCanSpare(t *testing.T) {
	r := newRig(t, 9)
	ns := r.create("tiles", stripe(1, 2), 1)
	r.drainHolders(ns, "0")
	r.startWorkers(ample)
	r.enterUnread(ns)
	silent := r.packOf(ns, "0").Shards[0].Node
	r.mesh.Stop(silent)
	r.update(silent, &clusterpb.UpdateNode{Down: new(true)})
	r.newLeadersBatch(ns).run(t.Context())
	if moved := r.replacements(ns); moved != 3 {
		t.Errorf("%d shards have moved", moved)
	}
	r.wantFile(ns, "0")
}

// newPlanner knows nothing of what other leaders have done.
func (r *rig) newPlanner() *planner {
	config := r.config(leaderNode)
	config.Server = r.server
	p := newPlanner(config)
	r.t.Cleanup(p.leases.Close)
	return p
}

// strangersTo returns the stores that have no shard of a pack.
func (r *rig) strangersTo(pack *blockpb.Pack) (stores []*clusterpb.Node) {
	for _, id := range slices.Sorted(maps.Keys(r.stores)) {
		if placeOn(pack, id) < 0 {
			stores = append(stores, r.maps.Map().Node(id))
		}
	}
	return stores
}

// balance has a new leader move some shards of a pack, and read none afterwards, as if it had stopped after its entry.
func (r *rig) balance(ns *space, pack *blockpb.Pack, to []*clusterpb.Node, places ...int) {
	var moves []cluster.Move
	for _, place := range places {
		moves = append(moves, cluster.Move{From: r.maps.Map().Node(pack.Shards[place].Node), To: to[place]})
	}
	r.newPlanner().moveInSteps(r.t.Context(), ns.Id, []*pb.Need{{Pack: pack, Rank: blocks.RankBalance}}, moves)
}

func (r *rig) meet(ns *space, need *pb.Need) {
	c := &batch{planner: r.newPlanner(), group: ns.Id, rank: need.Rank}
	c.enlist([]*pb.Need{need})
	c.run(r.t.Context())
}

func TestNoMoveTakesAPacksLastOldShardAfterBalancingWasInterrupted(t *testing.T) {
	for name, rank := range map[string]uint32{"balancing": blocks.RankBalance, "a new node's share": blocks.RankShare, "a crowded zone": blocks.RankCrowded} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 6)
			ns := r.create("tiles", stripe(1, 2), 1)
			r.startForgetfulWorkers()
			to := r.strangersTo(r.packOf(ns, "0"))
			r.balance(ns, r.packOf(ns, "0"), to, 0, 1)
			if rank == blocks.RankBalance {
				r.balance(ns, r.packOf(ns, "0"), to, 2)
			} else {
				r.meet(ns, &pb.Need{Pack: r.packOf(ns, "0"), Shards: []uint32{2}, Rank: rank, To: to[2].Id})
			}
			if moved, faulty := r.replacements(ns), r.progress(ns).FaultyPacks; moved != 2 || faulty != 1 {
				t.Errorf("%d shards have moved, and %d packs are to be repaired", moved, faulty)
			}
			r.wantFile(ns, "0")
		})
	}
}

func TestOfTwoMovesThatWerePlannedSideBySideOnlyOneEnters(t *testing.T) {
	r := newRig(t, 6)
	ns := r.create("tiles", stripe(1, 2), 1)
	r.startForgetfulWorkers()
	seen := r.packOf(ns, "0")
	r.balance(ns, seen, r.strangersTo(seen), 0, 1)
	r.balance(ns, seen, r.strangersTo(seen), 2)
	if moved := r.replacements(ns); moved != 2 {
		t.Errorf("%d shards have moved", moved)
	}
	r.wantFile(ns, "0")
}

func TestAMoveCountsAMissingShardAgainstWhatThePackCanLose(t *testing.T) {
	for name, rank := range map[string]uint32{"balancing": blocks.RankBalance, "a drain": blocks.RankDrain} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 6)
			ns := r.create("tiles", stripe(1, 2), 1)
			r.startForgetfulWorkers()
			pack, want := r.packOf(ns, "0"), 0
			r.mesh.Stop(pack.Shards[0].Node)
			r.update(pack.Shards[0].Node, &clusterpb.UpdateNode{Down: new(true)})
			if rank == blocks.RankBalance {
				r.balance(ns, pack, r.strangersTo(pack), 1, 2)
			} else {
				r.meet(ns, &pb.Need{Pack: pack, Shards: []uint32{1, 2}, Rank: rank})
				want = 1
			}
			if moved := r.replacements(ns); moved != want {
				t.Errorf("%d shards have moved", moved)
			}
			r.wantFile(ns, "0")
		})
	}
}
