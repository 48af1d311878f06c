package namespace

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestACopyIsToldOfAChangeOnlyAfterAWriteToItsSource(t *testing.T) {
	b := newRig(t)
	copyAsked := func(head *uint64) *pb.Result {
		return b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Commit{Commit: &pb.Commit{Changes: []*pb.Change{cp("a", "b", false)}, CopiesHead: head}}})
	}
	b.commit(put("a", "first"))
	b.commit(put("b", "other"), put("c", "other"))
	b.wantVersion(copyAsked(new(uint64(1))), 3)
	b.commit(put("a", "later"))
	if result := copyAsked(new(uint64(3))); !result.SourceChanged || result.Error.Settled {
		t.Fatalf("got %v for a copy of a file that the stores were not asked about", result)
	}
	b.wantVersion(copyAsked(nil), 5) // As in an older log.
}

func TestTheImplicitTransactionOfASmallMoveAsksAgainAndHoldsUpOnlyItsPaths(t *testing.T) {
	b := newRig(t)
	b.commit(put("a", "first"))
	ref := b.apply(&pb.Command{Op: &pb.Command_Begin{Begin: &pb.Begin{Kind: pb.Transaction_KIND_IMPLICIT, LifeMs: 1000, WatchesSources: true}}}).Outcome.Transaction
	piece := &pb.Commit{Transaction: ref, Changes: []*pb.Change{cp("a", "b", true)}, CopiesHead: new(uint64(0))}
	b.wantVersion(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Commit{Commit: piece}}), 0)
	b.wantVersion(b.commit(put("a", "second")), 2)
	s := implicitCommit{b, &pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: &pb.CommitTransaction{Transaction: ref, AskAgain: true}}}}
	b.wantCode(b.apply(s.commit).Error, errs.Unknown)
	last := s.question(false)
	b.wantVersion(b.commit(put("a", "third")), 3)
	if s.takeVerification(last); b.machine.header.Head != 3 {
		t.Fatal("it has moved a file that the stores were not asked about")
	}
	again := s.question(false)
	if e := b.commit(put("a", "fourth")).Error; e.GetCode() != errs.Overloaded || !e.InProgress {
		t.Fatalf("got %v for a write that would overtake it again", e)
	}
	b.wantVersion(b.commit(put("elsewhere", "later")), 4)
	s.takeVerification(again)
	b.wantVersion(b.apply(s.commit), 5)
	b.wantVersion(b.commit(put("a", "fourth")), 6)
}

func (b *rig) commitAs(id *varvepb.RequestId, commit *pb.Commit) *pb.Result {
	return b.apply(&pb.Command{Request: id, Op: &pb.Command_Commit{Commit: commit}})
}

func (b *rig) wantHeldUp(result *pb.Result) {
	b.t.Helper()
	if result.Error.GetCode() != errs.Overloaded || !result.Error.InProgress {
		b.t.Fatalf("got %v for a write that would overtake it again", result)
	}
}

func (b *rig) wantSourceChanged(result *pb.Result) {
	b.t.Helper()
	if !result.SourceChanged || result.Error.Settled {
		b.t.Fatalf("got %v for a copy of a file that the stores were not asked about", result)
	}
}

func TestAWriteWhoseSourceChangesAgainFreezesItUntilItsNextAttemptOrForAWhile(t *testing.T) {
	b, change := newRig(t), cp("a", "b", false)
	b.lease = b.reserve(&pb.Reserve{LifeMs: 600_000, NeedBytes: 1 << 20}).Lease.Id
	change.Change.GetCopy().FromRef = "~0"
	attempt := func(id *varvepb.RequestId, head uint64, again bool) *pb.Result {
		return b.commitAs(id, &pb.Commit{Changes: []*pb.Change{change}, CopiesHead: &head, Freezes: again})
	}
	id := b.newID()
	b.commit(put("a", "first"))
	b.wantSourceChanged(attempt(id, 0, false))
	b.wantVersion(b.commit(put("a", "second")), 2)
	b.wantSourceChanged(attempt(id, 1, true))
	b.wantHeldUp(b.commit(put("a", "third")))
	b.wantVersion(b.commit(put("aa", "elsewhere")), 3)
	b.wantVersion(attempt(id, 2, true), 4)
	b.wantVersion(b.commit(put("a", "third")), 5)

	// This one's gateway dies.
	b.wantSourceChanged(attempt(b.newID(), 4, true))
	b.wantHeldUp(b.commit(put("a", "fourth")))
	b.nowMs += freezeMs
	b.wantVersion(b.commit(put("a", "fourth")), 6)
}

func TestACopyWithinABranchIsToldOfAChangeOnlyAfterAWriteToItsSourceThere(t *testing.T) {
	b := newRig(t)
	b.apply(&pb.Command{Op: &pb.Command_Begin{Begin: &pb.Begin{Kind: pb.Transaction_KIND_LONG, Branch: "work"}}})
	write := func(path string) *pb.Result {
		return b.commitAs(b.newID(), &pb.Commit{Transaction: "work", Changes: []*pb.Change{put(path)}})
	}
	attempt := func(id *varvepb.RequestId, written uint64) *pb.Result {
		return b.commitAs(id, &pb.Commit{Transaction: "work", Changes: []*pb.Change{cp("a", "b", true)}, CopiesWritten: &written, Freezes: true})
	}
	id, asked := b.newID(), b.machine.header.Applied
	b.wantVersion(write("a"), 0)
	b.wantSourceChanged(attempt(id, asked))
	asked = b.machine.header.Applied
	b.wantHeldUp(write("a"))
	b.wantVersion(write("elsewhere"), 0)
	b.wantVersion(b.commit(put("a", "not on the branch")), 1)
	b.wantVersion(attempt(id, asked), 0)
	b.wantVersion(write("a"), 0)
}

// watchingCopy returns a copy of a folder that waits for its last question.
func watchingCopy(t *testing.T) implicitCommit {
	b := newRig(t)
	b.lease = b.reserve(&pb.Reserve{LifeMs: 600_000, NeedBytes: 1 << 20}).Lease.Id
	b.commit(put("d/a", "first"), put("d/z", "first too"))
	ref := b.apply(&pb.Command{Op: &pb.Command_Begin{Begin: &pb.Begin{Kind: pb.Transaction_KIND_IMPLICIT, LifeMs: 3_600_000, WatchesSources: true}}}).Outcome.Transaction
	b.wantVersion(b.commitAs(b.newID(), &pb.Commit{Transaction: ref, Changes: []*pb.Change{wholeFolder(cp("d/", "e/", false))}, CopiesHead: new(uint64)}), 0)
	s := implicitCommit{b, &pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: &pb.CommitTransaction{Transaction: ref, AskAgain: true, Unread: true}}}}
	b.wantCode(b.apply(s.commit).Error, errs.Unknown)
	s.takeVerification(s.question(true))
	return s
}

// inQuestion returns a file of each pack that the stores are to be asked about.
func (s implicitCommit) inQuestion() string {
	rows := s.db.View(s.group)
	defer rows.Close()
	q := VerifyRequests(rows)[0]
	asked := &pb.ListReferences{Of: pb.ListReferences_OF_INTENTS, Transaction: q.Transaction, WrittenSince: q.LateSince}
	return fmt.Sprint(s.ask(&pb.Query{Op: &pb.Query_ListReferences{ListReferences: asked}}).References.Paths)
}

func TestALargeCopyAsksAboutItsLateFilesAloneAndHoldsUpNobodyWhileItGainsOnThem(t *testing.T) {
	s := watchingCopy(t)
	for i, tookMs := range []uint64{40_000, 10_000, 9000} {
		answer := s.question(false)
		s.wantVersion(s.rig.commit(put(fmt.Sprint("d/", i), fmt.Sprint("late ", i))), uint64(2+i))
		s.nowMs += tookMs
		if s.takeVerification(answer); s.machine.header.Head != uint64(2+i) {
			t.Fatal("it has copied a file that the stores were not asked about")
		}
		if got := s.inQuestion(); !strings.HasSuffix(got, fmt.Sprint("e/", i, "]")) || strings.Count(got, " ") > 1 {
			t.Fatalf("the stores are asked about %s", got)
		}
	}
	last := s.question(false)
	s.wantHeldUp(s.rig.commit(put("d/z", "later")))
	s.takeVerification(last)
	s.wantVersion(s.apply(s.commit), 5)
}

func TestANewLeaderAsksAboutAllOfALargeCopyAgain(t *testing.T) {
	s := watchingCopy(t)
	whole := s.question(false)
	s.wantVersion(s.rig.commit(put("d/z", "later")), 2)
	s.takeVerification(whole)
	late := s.question(false)
	s.applyElected(&pb.Command{Op: &pb.Command_Verification{Verification: late}})
	if s.machine.header.Head != 2 {
		t.Fatal("it was published on an answer that the last leader brought")
	}
	if got := s.inQuestion(); got != "[e/a e/z]" {
		t.Fatalf("the stores are asked about %s", got)
	}
}

// Else copies onto their own source would turn each other back, and between them keep it frozen for ever.
func TestAWriteThatWaitsForAFreezeGetsNoneOfItsOwn(t *testing.T) {
	b, change := newRig(t), cp("a", "a", false)
	change.Change.GetCopy().FromRef = "~0"
	attempt := func(id *varvepb.RequestId, head uint64) *pb.Result {
		return b.commitAs(id, &pb.Commit{Changes: []*pb.Change{change}, CopiesHead: &head, Freezes: true})
	}
	first, second := b.newID(), b.newID()
	b.commit(put("a", "first"))
	b.wantSourceChanged(attempt(first, 0))
	b.wantHeldUp(attempt(second, 0))
	b.wantVersion(attempt(first, 1), 2)
	b.wantVersion(b.commit(put("a", "second")), 3)
}

func TestALargeCopyToABranchTakesNoLateFileHoweverManyVersionsHideIt(t *testing.T) {
	b, change := newRig(t), wholeFolder(cp("d/", "e/", false))
	b.reserve(&pb.Reserve{Lease: b.lease, NeedBytes: 1 << 30})
	change.Change.GetCopy().FromRef = "~0"
	for i := range 5 {
		b.commit(thousandPuts(fmt.Sprint("d/", i), "first")...)
	}
	b.apply(&pb.Command{Op: &pb.Command_Begin{Begin: &pb.Begin{Kind: pb.Transaction_KIND_LONG, Branch: "work"}}})
	attempt := func(id *varvepb.RequestId, head uint64) *pb.Result {
		return b.commitAs(id, &pb.Commit{Transaction: "work", Changes: []*pb.Change{change}, CopiesHead: &head, Awaited: true})
	}
	for range 3 {
		b.commit(thousandPuts("other/", "other")...)
	}
	b.commit(put("d/z", "later"))
	b.wantSourceChanged(attempt(b.newID(), 8))

	id := b.newID()
	b.machine.pieceWork = 1
	b.wantCode(attempt(id, 5).Error, errs.Unknown)
	for b.machine.pieceWork = pieceWork; b.machine.Progress().Urgent; {
		b.apply(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}})
	}
	if e := attempt(id, 5).Error; e.GetCode() != errs.Unavailable || !e.Settled || b.locate("work", "e/z").Error.GetCode() != errs.NotFound {
		t.Fatalf("got %v for a copy of a file that the stores were not asked about", e)
	}
}

func TestALargeCopyWhoseSourceChangesAgainOnItsWayToABranchFreezesIt(t *testing.T) {
	for ref, writtenTo := range map[string]string{"~0": "", "": "work"} {
		b, change := newRig(t), wholeFolder(cp("d/", "e/", false))
		change.Change.GetCopy().FromRef = ref
		b.commit(thousandPuts("d/", "first")...)
		b.machine.pieceWork = 16
		b.apply(&pb.Command{Op: &pb.Command_Begin{Begin: &pb.Begin{Kind: pb.Transaction_KIND_LONG, Branch: "work"}}})
		write := func() *pb.Result {
			return b.commitAs(b.newID(), &pb.Commit{Transaction: writtenTo, Changes: []*pb.Change{put("d/z")}})
		}
		asked := func() *pb.Commit {
			commit := &pb.Commit{Transaction: "work", Changes: []*pb.Change{change}, Awaited: true, Freezes: true, CopiesHead: new(b.machine.header.Head)}
			if ref == "" {
				commit.CopiesHead, commit.CopiesWritten = nil, new(b.machine.header.Applied)
			}
			return commit
		}
		id, overtaken := b.newID(), asked()
		write()
		b.wantSourceChanged(b.commitAs(id, overtaken))
		again := asked()
		b.wantHeldUp(write())
		b.wantCode(b.commitAs(id, again).Error, errs.Unknown)
		for b.machine.Progress().Urgent {
			b.apply(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}})
		}
		b.wantVersion(b.commitAs(id, again), 0)
	}
}
