package namespace

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func (b *rig) swapTo(nodes []uint32, old *blockpb.Pack, change *pb.Change) *pb.Result {
	swap := &pb.Swap{Packs: []*blockpb.Pack{b.pack(change.Blocks, nodes...)}, From: []*blockpb.PackId{old.Id}}
	result := b.apply(&pb.Command{Op: &pb.Command_Swap{Swap: swap}})
	b.wantCode(result.Error, "")
	return result
}

// The removal of a node goes by this list. The block cannot move again while too few stores are left for its stripe.
func TestANodeStillHoldsAPreviousCopyWhetherOrNotItsSuccessorIsKnownToBeLost(t *testing.T) {
	b, change := newRig(t), put("a", "x")
	b.wantVersion(b.apply(b.request([]uint32{10, 11, 12}, change)), 1)
	old := b.packOf("a")
	b.swapTo(nine(), old, change)
	stripe := b.packOf("a")
	heldBy := func(node uint32) *pb.Held {
		return b.ask(&pb.Query{Op: &pb.Query_ListHeld{ListHeld: &pb.ListHeld{Node: node}}}).Held
	}
	check := func() {
		t.Helper()
		held := heldBy(12)
		if found := held.PreviousCopies.GetFound(); len(held.Packs) > 0 || len(found) != 1 || !blocks.SamePack(found[0].Places[0].Pack.Id, old.Id) ||
			found[0].Places[0].Pack.Size != old.Size || !blocks.SamePack(held.PreviousCopies.Successors[found[0].Successors[0]].Id, stripe.Id) {
			t.Fatalf("a node of the old copies is said to hold %v", held)
		}
		if held := heldBy(9); len(held.Packs) != 1 || !blocks.SamePack(held.Packs[0].Id, stripe.Id) || len(held.PreviousCopies.GetFound()) > 0 {
			t.Fatalf("a node of the stripe is said to hold %v", held)
		}
	}
	for _, node := range three() {
		b.tell(node, 2, false)
	}
	check()
	b.tell(4, 1, true)
	check()
}

func TestWhatANodeHoldsIsListedWholeHoweverManyPreviousCopiesItHas(t *testing.T) {
	const files = blocks.MaxReleasedCopies + 300
	b := newRig(t)
	for i := range files {
		change := put(fmt.Sprint(i), fmt.Sprint(i))
		b.commit(change)
		b.swapTo([]uint32{3, 4, 5}, b.packOf(fmt.Sprint(i)), change)
	}
	packs, previousCopies := 0, 0
	for list := (&pb.ListHeld{Node: 1, MoreNodes: []uint32{4}}); ; {
		held := b.ask(&pb.Query{Op: &pb.Query_ListHeld{ListHeld: list}}).Held
		packs, previousCopies = packs+len(held.Packs), previousCopies+len(held.PreviousCopies.GetFound())
		if list.From = held.Next; len(list.From) == 0 {
			break
		}
	}
	if packs != files || previousCopies != files {
		t.Fatalf("%d packs and %d previous copies are listed, want %d of each", packs, previousCopies, files)
	}
}

func TestACopyIsDamagedOnlyIfItsPreviousCopyIsLostTooOrItsEntryIsOld(t *testing.T) {
	b, change := newRig(t), put("a", "x")
	b.wantVersion(b.apply(b.request([]uint32{10, 11, 12}, change)), 1)
	b.swapTo(nine(), b.packOf("a"), change)
	for node := uint32(1); node <= 4; node++ {
		b.tell(node, 2, false)
	}
	wantCopy := func(format apply.DataFormat, code string) {
		t.Helper()
		b.wantCode(b.applyBy(format, b.request(nil, cp("a", "b", false))).Error, code)
	}
	wantCopy(apply.Format4, errs.Unavailable)
	wantCopy(apply.Format3, errs.Damaged)
	for node := uint32(10); node <= 12; node++ {
		b.tell(node, 2, false)
	}
	wantCopy(apply.Format4, errs.Damaged)
}
