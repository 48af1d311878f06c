package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestARecodingFromBeforeARaiseLeavesNoWeakStripeAfterIt(t *testing.T) {
	b, change := newRig(t), put("a", "x")
	b.commit(change)
	swapTo := func(scheme *block.Scheme, from *blockpb.PackId) {
		pack := b.pack(change.Blocks, nine()...)
		pack.Scheme = scheme
		b.apply(&pb.Command{Op: &pb.Command_Swap{Swap: &pb.Swap{Packs: []*blockpb.Pack{pack}, From: []*blockpb.PackId{from}}}})
	}
	weak := func() *pb.Answer {
		return b.ask(&pb.Query{Op: &pb.Query_Survey{Survey: &pb.Survey{MostBytes: 1 << 20, Weak: &pb.PackOffset{}}}})
	}
	// The re-coder reads the copies now, and is slow to write its 6+3.
	copies := b.packOf("a").Id
	b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: &varvepb.Settings{Stripe: &block.Scheme{Data: 5, Parity: 4}}}})
	b.lease = b.openLease()

	pass := weak()
	for i, place := range pass.Places {
		swapTo(pass.Weak.Schemes[i], place.Pack.Id)
	}
	b.apply(&pb.Command{Op: &pb.Command_Raised{Raised: &pb.Raised{RaisedIndex: pass.Weak.RaisedIndex}}})
	swapTo(usualStripe(), copies)
	if scheme := b.packOf("a").Scheme; b.machine.Progress().Raising || scheme.Parity != 4 {
		t.Fatalf("the block is %s, and the raise goes on: %v", block.FormatScheme(scheme), b.machine.Progress().Raising)
	}

	b.commit(put("b", "y"))
	if places := weak().Places; len(places) > 0 {
		t.Errorf("a pass takes copies that came after the raise: %v", places)
	}
}
