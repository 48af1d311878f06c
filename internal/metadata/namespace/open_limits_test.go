package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A leader of format 2.10 could log the end of a raise while a block was weak, as this test does.
func TestARaiseThatAnOlderBuildEndedEarlyIsTakenUpByLoweringAndRaisingAgain(t *testing.T) {
	b := newRig(t)
	configure := func(protection string) {
		b.wantCode(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: &varvepb.Settings{Protection: &protection}}}).Error, "")
	}
	raising := func() bool { return b.ask(&pb.Query{Op: &pb.Query_Census{Census: &pb.Census{}}}).Counted.Raising }
	configure(block.Replicated)
	b.commit(put("a", "x"))
	configure(block.Erasure)
	b.apply(&pb.Command{Op: &pb.Command_Raised{Raised: &pb.Raised{RaisedIndex: b.machine.header.RaisedIndex}}})
	knownbug.Expect(t, "old-raise", !raising() && b.packOf("a").Scheme.Parity == 2, "a block is weaker than the settings, and no raise is under way")
	configure(block.Replicated)
	if configure(block.Erasure); !raising() {
		t.Fatal("the remedy begins no raise")
	}
}

func TestOneReadersHoldsLeaveRoomForWriters(t *testing.T) {
	b := newRig(t)
	begin := func(kind pb.Transaction_Kind, author string) *errs.Error {
		return b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: &pb.Begin{Kind: kind, Author: author, LifeMs: 3600_000}}}).Error
	}
	for begin(pb.Transaction_KIND_READ_ONLY, "greedy") == nil {
		if len(b.machine.leases.open) > maxOpenLeases {
			t.Fatal("holds have no bound")
		}
	}
	b.wantCode(begin(pb.Transaction_KIND_LONG, "writer"), "")
	b.wantVersion(b.commit(put("a", "x")), 1)
	knownbug.Expect(t, "one-key-takes-all", begin(pb.Transaction_KIND_READ_ONLY, "modest").GetCode() == errs.Overloaded, "another key is refused its first hold")
}
