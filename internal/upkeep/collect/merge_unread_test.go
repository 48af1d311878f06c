package collect

import (
	"math"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/metadata/host"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func (r *rig) leaderOf(ns *clusterpb.Namespace) (leader uint32) {
	r.eventually("the namespace has a leader", func() bool {
		for node, server := range r.servers {
			if slices.ContainsFunc(server.Led(), func(led host.Led) bool { return led.Group == ns.Id }) {
				leader = node
			}
		}
		return leader != 0
	})
	return leader
}

func TestStripesThatCouldNotBeReadForAMomentMergeLater(t *testing.T) {
	const stripeBytes, inAMerge = 64 << 10, 8
	r := newRig(t)
	ns := r.createStriped("tiles", 1<<20)
	all := r.writeStripes(ns, "old", inAMerge, stripeBytes)
	worker := r.packOf(ns, "", "old/0").Shards[0].Node
	r.run(worker, worker+1, nil)
	leader, m := newRewriter(r.config(r.leaderOf(ns))), &merging{span: &pb.SmallStripes{}}
	defer leader.mover.leases.Close()
	// Each pass takes in all that has been written, as if that had grown old.
	passes := uint64(0)
	pass := func() {
		passes++
		m.markIndex = math.MaxUint32 + passes
		m.age(m.markIndex, 0)
		r.eventually("a pass ends", func() bool {
			leader.mergeTurn(t.Context(), ns, m, 0)
			return m.exhausted
		})
	}

	for node := range r.stores {
		if node != worker {
			r.mesh.Stop(node)
		}
	}
	pass()
	for node, s := range r.stores {
		if node != worker {
			s.Serve(r.mesh.Restart(node, 1))
			r.run(node, node+1, nil)
		}
	}
	r.wantFiles(ns, all)

	pass()
	knownbug.Expect(t, "merging-passes-over-unread-stripes", r.stripes(ns, all) == inAMerge, "they are still apart")
	// A leader that has restarted looks from the start.
	r.eventually("they have merged", func() bool {
		m = &merging{span: &pb.SmallStripes{}}
		pass()
		return r.stripes(ns, all) == 1
	})
	r.wantFiles(ns, all)
}
