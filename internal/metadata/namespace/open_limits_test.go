package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A leader of format 2.10 could log the end of a raise while a block was weak, as this test does.
func TestARaiseThatAnOlderBuildEndedEarlyIsTakenUpOnce(t *testing.T) {
	b := newRig(t)
	configure := func(protection string) {
		b.wantCode(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: &varvepb.Settings{Protection: &protection}}}).Error, "")
	}
	raised := func(index uint64) *pb.Command {
		return &pb.Command{Op: &pb.Command_Raised{Raised: &pb.Raised{RaisedIndex: index}}}
	}
	wantRaising := func(want bool, when string) {
		t.Helper()
		if counted := b.ask(&pb.Query{Op: &pb.Query_Census{Census: &pb.Census{}}}).Counted; counted.Raising != want || b.machine.Progress().Raising != want {
			t.Fatalf("%s, that a raise is under way is not %v", when, want)
		}
	}
	configure(block.Replicated)
	b.commit(put("a", "x"))
	wantRaising(false, "in a namespace that no older build has had")
	configure(block.Erasure)

	b.machine.header.RaisesRechecked = false
	if b.applyBy(apply.Format2, raised(b.machine.header.RaisedIndex)); b.machine.header.RaisedIndex != 0 || b.machine.header.RaisesRechecked {
		t.Fatal("an older build's entry does not apply as it did")
	}
	b.restart()
	wantRaising(true, "before any new entry")
	b.apply(raised(0))
	wantRaising(true, "after a pass that began before any new entry")
	b.apply(raised(b.machine.header.RaisedIndex))
	b.restart()
	b.commit(put("b", "y"))
	wantRaising(false, "after a whole pass")
}

func TestOneKeyLeavesHoldsAndTransactionsToOthers(t *testing.T) {
	const hold, write = pb.Transaction_KIND_READ_ONLY, pb.Transaction_KIND_LONG
	for _, c := range []struct {
		kind   pb.Transaction_Kind
		holder string
		least  int
	}{{hold, "greedy", 7000}, {write, "greedy", 12_000}, {hold, "", 8000}} {
		b := newRigAt(t, level.Two) // It has few places. abandoned_test.go fills those of level 3.
		begin := func(kind pb.Transaction_Kind, holder string) *errs.Error {
			return b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: &pb.Begin{Kind: kind, Holder: holder, LifeMs: 3600_000}}}).Error
		}
		taken := 0
		for ; begin(c.kind, c.holder) == nil; taken++ {
			if len(b.machine.leases.Open) > leases.PlacesBelowLevelThree {
				t.Fatal("transactions have no bound")
			}
		}
		if taken < c.least {
			t.Fatalf("%q was refused after %d of %v", c.holder, taken, c.kind)
		}
		b.restart()
		b.wantCode(begin(c.kind, c.holder), errs.Overloaded)
		for i := 0; c.holder != "" && i < 500; i++ {
			b.wantCode(begin(hold, "modest"), "")
		}
		b.wantCode(begin(write, "writer"), "")
		b.wantVersion(b.commit(put("a", "x")), 1)
	}
}

func TestOneKeysStagingLeavesRoomForSmallWrites(t *testing.T) {
	b := newRig(t)
	begin := func(holder string, bytes uint64) *errs.Error {
		return b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: &pb.Begin{Holder: holder, LifeMs: 3600_000, ReserveBytes: bytes}}}).Error
	}
	bytes := b.machine.header.Settings.GetMaxStagedBytes() / 64
	for i := 0; i < 64 && begin("greedy", bytes) == nil; i++ {
		continue
	}
	b.wantVersion(b.commit(put("a", "x")), 1)
	b.wantCode(begin("modest", bytes), "")
}
