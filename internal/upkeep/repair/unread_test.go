package repair

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// newLeadersBatch is for the first need of a namespace, and knows nothing of earlier batches.
func (r *rig) newLeadersBatch(ns *space) *batch {
	config := r.config(leaderNode)
	config.Server = r.server
	p := newPlanner(config)
	r.t.Cleanup(p.leases.Close)
	page := &pb.Inspect{Limit: 1, MostBytes: ample, MostRank: blocks.RankShare}
	answer, _, err := r.meta.Query(r.t.Context(), ns.Namespace, &pb.Query{Op: &pb.Query_Inspect{Inspect: page}})
	must(r.t, err)
	c := &batch{planner: p, group: ns.Id, rank: blocks.RankDrain}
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
