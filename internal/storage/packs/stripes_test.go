package packs

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/blockpb"
)

// writeEither writes copies that may be a stripe.
func (r *rig) writeEither(size int) sample {
	p := r.newSample(copies(), size)
	p.data = append(make([]byte, 0, block.CodedBytes(stripe(), size)), p.data...)
	must(r.t, r.WriteAll(r.t.Context(), []*Unwritten{{Namespace: namespace, Pack: p.Pack, Data: p.data, Stripe: stripe()}}))
	return p
}

func TestCopiesAreAStripeAtOnceIfTheyAreWorthItAndTheStoresAreEnough(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ stores, size, shards int }{{12, block.RuntBytes, 9}, {12, large, 9}, {12, block.RuntBytes - 1, 3}, {8, large, 3}} {
		r := newRig(t, c.stores)
		p := r.writeEither(c.size)
		if r.wantWhole(p); len(p.Shards) != c.shards {
			t.Errorf("%+v: the pack has %d shards", c, len(p.Shards))
		}
		must(t, r.read(p))
	}
}

func TestAStripeThatWouldWaitForAStoreIsCopiesUnderNewNames(t *testing.T) {
	t.Parallel()
	for _, size := range []int{block.RuntBytes, large} {
		r := newRig(t, 9)
		var order arrivals
		r.holdDisks(func(node uint32, op errorfs.Op) bool { return isShardSync(op) && order.rank(node) == 0 })
		p := r.writeEither(size)
		if r.wantWhole(p, order.await(t, 1)[0]); len(p.Shards) != 3 || len(p.PassedOver) < 9 {
			t.Fatalf("the pack has %d shards, and %d are passed over", len(p.Shards), len(p.PassedOver))
		}
		for _, shard := range p.Shards {
			if slices.ContainsFunc(p.PassedOver, func(other *blockpb.Shard) bool { return other.Send == shard.Send }) {
				t.Errorf("send %d was made twice", shard.Send)
			}
		}
		must(t, r.read(p))
	}
}
