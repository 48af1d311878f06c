package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// implicitUnread is `implicit` for a commit whose bytes the stores have yet to read.
func (b *rig) implicitUnread(changes ...*pb.Change) implicitCommit {
	ref := b.apply(&pb.Command{Op: &pb.Command_Begin{Begin: &pb.Begin{Kind: pb.Transaction_KIND_IMPLICIT, LifeMs: 1000, WatchesSources: true}}}).Outcome.Transaction
	b.wantVersion(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Commit{Commit: &pb.Commit{Transaction: ref, Changes: changes}}}), 0)
	commit := &pb.CommitTransaction{Transaction: ref, AskAgain: true, Unread: true}
	s := implicitCommit{b, &pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: commit}}}
	b.wantCode(b.apply(s.commit).Error, errs.Unknown)
	return s
}

// question advances until the leader would stop, and returns the answer that the commit then waits for.
func (s implicitCommit) question(unread bool) *pb.Verification {
	s.t.Helper()
	for s.advance(); s.machine.Progress().Urgent; {
		s.advance()
	}
	lease := s.machine.leases.Open[s.machine.header.Committing[0]]
	asked := lease.Transaction.UnreadIndex
	if !unread {
		asked = s.machine.header.StagedCommit.GetAskedIndex()
	}
	if asked == 0 || !s.machine.Progress().Asking || !s.apply(s.commit).Error.GetInProgress() {
		s.t.Fatalf("the commit does not wait for the stores: %v", lease)
	}
	return &pb.Verification{Lease: lease.Id, AskedIndex: asked}
}

func (s implicitCommit) takeVerification(v *pb.Verification) {
	s.apply(&pb.Command{Op: &pb.Command_Verification{Verification: v}})
}

func TestAnUnreadCommitHoldsUpNobodyAndIsPublishedOnlyOnItsLastVerification(t *testing.T) {
	b := newRig(t)
	b.reserve(&pb.Reserve{Lease: b.lease, NeedBytes: 1 << 30})
	b.commit(thousandPuts("a/", "first")...)
	s := b.implicitUnread(wholeFolder(cp("a/", "b/", false)))
	first := s.question(true)
	b.wantVersion(b.implicit(wholeFolder(cp("a/", "c/", false))).finish(func(int) {}), 2)
	s.takeVerification(first)
	second := s.question(false)
	s.takeVerification(first)
	b.wantVersion(b.commit(put("a/1", "later")), 3)
	s.question(false)
	s.takeVerification(second)
	b.wantVersion(b.apply(s.commit), 4)
}

func TestACommitEndsIfItsStoresDoNotConfirmIt(t *testing.T) {
	for _, unread := range []bool{true, false} {
		b := newRig(t)
		b.commit(put("a", "first"))
		s := b.implicitUnread(cp("a", "b", false))
		v := s.question(true)
		if !unread {
			s.takeVerification(v)
			v = s.question(false)
		}
		v.Unconfirmed = errs.New(errs.Damaged, "it has rotted")
		s.takeVerification(v)
		if e := b.apply(s.commit).Error; e.GetCode() != errs.Damaged || !e.Settled || b.machine.Progress().Asking || b.machine.header.Head != 1 {
			t.Fatalf("got %v and %v", e, b.machine.Progress())
		}
	}
}

func TestTheLastVerificationLapsesWithTheLeaderThatBroughtIt(t *testing.T) {
	b := newRig(t)
	b.reserve(&pb.Reserve{Lease: b.lease, NeedBytes: 1 << 30})
	b.commit(thousandPuts("a/", "first")...)
	s := b.implicitUnread(wholeFolder(cp("a/", "b/", false)))
	s.takeVerification(s.question(true))
	old := s.question(false)
	// It has more to catch up with than the Verification's own entry can do.
	b.wantVersion(b.commit(thousandPuts("a/", "second")...), 2)
	s.takeVerification(old)
	b.applyElected(advancing())
	again := s.question(false)
	if s.takeVerification(old); again.AskedIndex == old.AskedIndex || b.machine.header.Head != 2 {
		t.Fatalf("the question is still that of entry %d, and the head is %d", again.AskedIndex, b.machine.header.Head)
	}
	s.takeVerification(again)
	b.wantVersion(b.apply(s.commit), 3)
}
