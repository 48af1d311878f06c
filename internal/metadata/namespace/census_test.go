package namespace

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func (b *rig) census(q *pb.Census) *pb.Counted {
	return b.ask(&pb.Query{Op: &pb.Query_Census{Census: q}}).Counted
}

func TestUploadsAndUpkeepCannotTakeEachOthersRoom(t *testing.T) {
	b := newRig(t)
	limit := b.machine.header.Settings.GetMaxStagedBytes()
	if full := b.reserve(&pb.Reserve{LifeMs: 1000, NeedBytes: limit - limit/leases.KeptShare - 2<<20}); full.Error != nil {
		t.Fatal(full.Error)
	}
	staged, lease := b.describe().StagedBytes, b.reserve(&pb.Reserve{LifeMs: 1000, Upkeep: true}).Lease.Id
	if result := b.reserve(&pb.Reserve{Lease: lease, NeedBytes: limit}); result.Error != nil || b.describe().StagedBytes != staged {
		t.Fatalf("repair got %v, and %d bytes are staged in place of %d", result.Error, b.describe().StagedBytes, staged)
	}
	b.wantCode(b.reserve(&pb.Reserve{LifeMs: 1000, NeedBytes: 1, Upkeep: true}).Error, errs.Overloaded)
	b.wantCode(b.reserve(&pb.Reserve{LifeMs: 1000, NeedBytes: 1 << 20}).Error, "")
}

func TestAPackWaitsOnlyForNodesThatAreExpectedBack(t *testing.T) {
	b := newRig(t)
	b.apply(b.request(nine(), put("a", "x")))
	for node := uint32(6); node <= 9; node++ {
		b.tell(node, 1, true)
	}
	b.wantNeeds("1 wait")
	b.news(6, declareDead)
	b.tell(7, 2, true)
	if b.wantNeeds("0 wait, [5 6 7 8] at 0"); !b.inspect().Needs[0].Lost {
		t.Fatal("the need does not say that the pack is lost")
	}
}

func TestAMissingShardDoesNotKeepAnotherOnADrainingNode(t *testing.T) {
	b := newRig(t)
	b.apply(b.request(nine(), put("a", "x")))
	b.news(1, func(s *pb.Store) { s.Draining = true })
	b.tell(5, 1, true)
	b.wantNeeds(fmt.Sprintf("0 wait, [0] at %d", blocks.RankDrain))
	b.news(5, declareDead)
	b.wantNeeds("0 wait, [4 0] at 2")
}

func TestACensusSaysWhatANodeHolds(t *testing.T) {
	b := newRig(t)
	b.apply(b.request(nine(), put("wide", "twelve bytes")))
	b.commit(put("narrow", "seven b"))
	b.report(b.packOf("wide"), 3, 4, 5, 6)
	bytes := uint64(7 + block.ShardBytes(b.packOf("wide").Scheme, 12))
	if c := b.census(&pb.Census{Holder: 1}); c.Held != 2 || c.HeldLost != 1 || c.HeldBytes != bytes || block.Width(c.HeldWidest) != 9 {
		t.Fatal(c)
	}
}

func TestPacksThatWereWrittenWhileAZoneWasAwayCountAsCrowdedOnItsReturn(t *testing.T) {
	b := newRig(t)
	for _, node := range []uint32{3, 7, 11, 4, 8, 12} {
		b.news(node, declareDead)
	}
	b.wantVersion(b.apply(b.request([]uint32{1, 5, 2}, put("a", "x"))), 1)
	for _, node := range []uint32{2, 6, 10} {
		b.news(node, declareDead)
	}
	b.wantVersion(b.apply(b.request([]uint32{1, 5, 9}, put("b", "y"))), 2)
	if c := b.census(&pb.Census{}); c.Crowded != 0 {
		t.Fatalf("with one zone: %v", c)
	}
	b.tell(2, 1, false)
	if c := b.census(&pb.Census{}); c.Crowded != 1 {
		t.Fatalf("with two: %v", c)
	}
}

func TestAStoreThatHasCrashedIsDoubtedUntilItIsChecked(t *testing.T) {
	b := newRig(t)
	b.commit(put("a", "x"))
	b.endLease(b.lease, nil)
	stop := &pb.Census{DoubtCrashed: true, Stores: []*pb.Store{
		{Node: 1, Incarnation: 1, Down: true}, {Node: 2, Incarnation: 1, Down: true}, {Node: 3, Incarnation: 1, Crashes: 1},
	}}
	want := func(when string, doubted uint64) {
		if c := b.census(stop); c.Lost != 0 || c.Doubted != doubted {
			t.Fatalf("%s: %v", when, c)
		}
	}
	want("before the log has heard", 1)
	b.news(3, func(s *pb.Store) { s.Crashes++ })
	want("before the inventory check", 1)
	inventories := b.ask(&pb.Query{Op: &pb.Query_TakeInventory{TakeInventory: &pb.TakeInventory{}}}).Inventories.Stores
	b.apply(&pb.Command{Op: &pb.Command_Checked{Checked: &pb.Checked{Stores: inventories}}})
	want("after it", 0)
}
