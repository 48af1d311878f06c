package namespace

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// rollbackWithChangedSource returns one that has heard its last answer, after another commit overwrote a file that it had left alone.
func rollbackWithChangedSource(t *testing.T) (s implicitCommit, again *pb.Verification) {
	b := newRig(t)
	b.commit(put("d/a", "first"), put("d/y", "first"), put("d/z", "first"))
	b.commit(put("d/a", "second"))
	s = b.implicitUnread(&pb.Change{Change: &varvepb.Change{Path: "d/", Recursive: true, Op: &varvepb.Change_Restore{Restore: &varvepb.Restore{FromRef: "v1"}}}})
	s.takeVerification(s.question(true))
	last := s.question(false)
	b.wantVersion(b.commit(put("d/z", "later")), 3)
	if s.takeVerification(last); b.machine.header.Head != 3 {
		t.Fatal("the rollback has put back a file that the stores were not asked about")
	}
	return s, s.question(false)
}

func TestARollbackWhoseSourceChangesAsksAgainAndHoldsUpOnlyItsFolder(t *testing.T) {
	s, again := rollbackWithChangedSource(t)
	if e := s.rig.commit(put("d/y", "later")).Error; e.GetCode() != errs.Overloaded || !e.InProgress {
		t.Fatalf("got %v for a write that would overtake it again", e)
	}
	s.wantVersion(s.rig.commit(put("elsewhere", "later")), 4)
	s.takeVerification(again)
	s.wantVersion(s.apply(s.commit), 5)
	s.wantVersion(s.rig.commit(put("d/y", "later")), 6)
}

func TestARollbackWhoseSourceChangesHoldsUpNobodyWhileANewLeaderHasItReadAgain(t *testing.T) {
	s, again := rollbackWithChangedSource(t)
	s.applyElected(advancing())
	s.wantVersion(s.rig.commit(put("d/y", "later")), 4)
	if s.takeVerification(again); s.machine.header.Head != 4 {
		t.Fatal("the rollback has put back a file that the stores were not asked about")
	}
	s.takeVerification(s.question(false))
	s.wantVersion(s.apply(s.commit), 5)
}

func TestARollbackEndsThoughEachVerificationOutlastsItsHoldAndItsFolderIsWritten(t *testing.T) {
	const rounds = 5
	b := newRig(t)
	for i := range rounds + 1 {
		b.commit(put(fmt.Sprint("d/", i), "first"))
	}
	b.commit(put(fmt.Sprint("d/", rounds), "second"))
	restore := &varvepb.Change_Restore{Restore: &varvepb.Restore{FromRef: fmt.Sprint("v", rounds+1)}}
	s := b.implicitUnread(&pb.Change{Change: &varvepb.Change{Path: "d/", Recursive: true, Op: restore}})
	s.takeVerification(s.question(true))
	for i := 0; i < rounds && len(b.machine.header.Committing) > 0; i++ {
		question := s.question(false)
		b.nowMs += longestHoldMs
		b.commit(put(fmt.Sprint("d/", i), "later")) // If this is held up, the rollback ends.
		s.takeVerification(question)
		for s.advance(); b.machine.Progress().Urgent; {
			s.advance()
		}
	}
	if awaitsVerification(b.machine.header.StagedCommit) {
		t.Fatal("the rollback asks again for as long as its folder is written")
	}
}

func TestOnlyAnAnswerThatCameTooLateLengthensARollbacksHoldAndThatEndsToo(t *testing.T) {
	s, again := rollbackWithChangedSource(t)
	const tookMs = 5 * longestHoldMs
	s.nowMs += tookMs
	s.wantVersion(s.rig.commit(put("d/y", "later")), 4)
	s.takeVerification(again)
	s.question(false)
	s.nowMs += tookMs + tookMs/2
	if result := s.rig.commit(put("d/b", "new")); !result.Error.GetInProgress() || !result.HeldLong {
		t.Fatalf("got %v for a write during a question that takes about as long as the last", result)
	}
	s.wantVersion(s.rig.commit(put("elsewhere", "later")), 5)
	s.nowMs += tookMs
	s.wantVersion(s.rig.commit(put("d/b", "new")), 6)
}

// When it is published, ~1 is version 2, which has no such file.
func TestALargeCommitCountsBackFromItsOwnVersion(t *testing.T) {
	b := newRig(t)
	b.commit(put("a", "first"))
	b.commit(cp("a", "moved", true))
	change := cp("a", "copy", false)
	change.Change.GetCopy().FromRef = "~1"
	s := b.implicitUnread(change)
	b.wantVersion(b.commit(put("other", "later")), 3)
	s.leadToRest(nil)
	if e := s.apply(s.commit).Error; e.GetCode() != errs.Unavailable || !e.Settled || b.machine.header.Head != 3 {
		t.Fatalf("got %v and version %d, for a copy from ~1 of a file that only ~2 has", e, b.machine.header.Head)
	}
}
