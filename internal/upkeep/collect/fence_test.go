package collect

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/upkeeppb"
)

func (r *rig) endEra(ns *clusterpb.Namespace) {
	r.tellRoot(&clusterpb.Command{Op: &clusterpb.Command_EndEra{EndEra: &clusterpb.EndEra{Group: ns.Id, SeenEpoch: r.maps.Map().ReplicaSet(ns.Id).Epoch}}})
}

// orderTwice has two replicas of an era tell each store to erase a pack.
func orderTwice(collectors []*collector, ns *clusterpb.Namespace, pack *blockpb.Pack, provedIn uint32) {
	erase := &upkeeppb.EraseOrder{Era: provedIn}
	for _, shard := range pack.Shards {
		erase.Names = block.NameOf(ns.Id, pack, shard).Append(erase.Names)
	}
	for _, c := range collectors {
		words := firstWords{{}, {}}
		c.carryOut(order{firstMeta, erase}, words)
		c.carryOut(order{firstMeta + 1, erase}, words)
	}
}

func TestAStoreErasesNothingOnTheWordOfAnEraThatHasEnded(t *testing.T) {
	r := newRig(t)
	ns, collectors := r.create("tiles", 1<<20), r.collectors()
	trashed, late, next := r.upload(ns), r.upload(ns), r.upload(ns)
	orderTwice(collectors, ns, trashed, 0)
	r.wantHolding(ns.Id, trashed, holding{trashed: 3})
	r.endEra(ns)
	orderTwice(collectors, ns, late, 0)
	orderTwice(collectors, ns, next, 1)
	for _, c := range collectors {
		c.emptyTrash(t.Context())
	}
	r.wantHolding(ns.Id, trashed, holding{kept: 3})
	r.wantHolding(ns.Id, late, holding{kept: 3})
	r.wantHolding(ns.Id, next, holding{})
}
