package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestACopyIsOvertakenOnlyByAWriteToItsSource(t *testing.T) {
	b := newRig(t)
	copyAsked := func(head *uint64) *pb.Result {
		return b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Commit{Commit: &pb.Commit{Changes: []*pb.Change{cp("a", "b", false)}, CopiesHead: head}}})
	}
	b.commit(put("a", "first"))
	b.commit(put("b", "other"), put("c", "other"))
	b.wantVersion(copyAsked(new(uint64(1))), 3)
	b.commit(put("a", "later"))
	if result := copyAsked(new(uint64(3))); !result.Overtaken || result.Error.Settled {
		t.Fatalf("got %v for a copy of a file that the stores were not asked about", result)
	}
	b.wantVersion(copyAsked(nil), 5) // As in an older log.
}

func TestTheSpillOfASmallMoveAsksAgainAndHoldsUpOnlyItsPaths(t *testing.T) {
	b := newRig(t)
	b.commit(put("a", "first"))
	ref := b.apply(&pb.Command{Op: &pb.Command_Begin{Begin: &pb.Begin{Kind: pb.Transaction_KIND_SPILL, LifeMs: 1000, WatchesSources: true}}}).Outcome.Transaction
	piece := &pb.Commit{Transaction: ref, Changes: []*pb.Change{cp("a", "b", true)}, CopiesHead: new(uint64(0))}
	b.wantVersion(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Commit{Commit: piece}}), 0)
	b.wantVersion(b.commit(put("a", "second")), 2)
	s := spilled{b, &pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: &pb.CommitTransaction{Transaction: ref, AskAgain: true}}}}
	b.wantCode(b.apply(s.commit).Error, errs.Unknown)
	last := s.question(false)
	b.wantVersion(b.commit(put("a", "third")), 3)
	if s.vouch(last); b.machine.header.Head != 3 {
		t.Fatal("it has moved a file that the stores were not asked about")
	}
	again := s.question(false)
	if e := b.commit(put("a", "fourth")).Error; e.GetCode() != errs.Overloaded || !e.InProgress {
		t.Fatalf("got %v for a write that would overtake it again", e)
	}
	b.wantVersion(b.commit(put("elsewhere", "later")), 4)
	s.vouch(again)
	b.wantVersion(b.apply(s.commit), 5)
	b.wantVersion(b.commit(put("a", "fourth")), 6)
}
