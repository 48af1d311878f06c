package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// The removal of a node goes by this list. The block cannot move again while too few stores are left for its stripe.
func TestANodeStillHoldsAFallbackWhoseSuccessorIsLost(t *testing.T) {
	b, change := newRig(t), put("a", "x")
	b.wantVersion(b.apply(b.request([]uint32{10, 11, 12}, change)), 1)
	old := b.packOf("a")
	swap := &pb.Swap{Packs: []*blockpb.Pack{b.pack(change.Blocks, nine()...)}, From: []*blockpb.PackId{old.Id}}
	b.wantCode(b.apply(&pb.Command{Op: &pb.Command_Swap{Swap: swap}}).Error, "")
	heldBy := func(node uint32) []*blockpb.Pack {
		return b.ask(&pb.Query{Op: &pb.Query_ListHeld{ListHeld: &pb.ListHeld{Node: node}}}).Held.Packs
	}
	for _, node := range three() {
		b.tell(node, 2, false)
	}
	if held := heldBy(12); len(held) > 0 {
		t.Fatalf("the stripe can be read, and the node is said to hold %v", held)
	}
	b.tell(4, 1, true)
	if held := heldBy(12); len(held) != 1 || !samePack(held[0].Id, old.Id) || held[0].Size != old.Size {
		t.Fatalf("only the old copies can be read, and one of their nodes is said to hold %v", held)
	}
	if held := heldBy(9); len(held) != 1 || samePack(held[0].Id, old.Id) {
		t.Fatalf("a node of the stripe is said to hold %v", held)
	}
}
