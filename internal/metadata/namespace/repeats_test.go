package namespace

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func newRigWithAFolder(t *testing.T) *rig {
	b := newRig(t)
	b.machine.pieceWork = 200
	b.reserve(&pb.Reserve{Lease: b.lease, NeedBytes: 1 << 30})
	b.wantVersion(b.commit(thousandPuts("a/", "first")...), 1)
	return b
}

// attemptCopy sends the folder's copy as a gateway does, under a key or a call's name.
func (b *rig) attemptCopy(key, call string) implicitCommit {
	ref := b.beginAs(pb.Transaction_KIND_IMPLICIT)
	piece := &pb.Commit{Transaction: ref, Changes: []*pb.Change{wholeFolder(cp("a/", "b/", false))}, Call: []byte(call)}
	b.wantVersion(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Commit{Commit: piece}}), 0)
	commit := &pb.CommitTransaction{Transaction: ref, AskAgain: true, Unread: true, Options: &varvepb.CommitOptions{IdempotencyKey: key}}
	s := implicitCommit{b, &pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: commit}}}
	b.wantCode(b.apply(s.commit).Error, errs.Unknown)
	return s
}

// leadToRest does what a leader would until no commit waits, and counts the entries. The stores give the refusal to the first question.
func (b *rig) leadToRest(refusal *errs.Error) (entries int) {
	for ; b.machine.Progress().Urgent || b.machine.Progress().Asking; entries++ {
		rows := b.db.View(b.group)
		open := VerifyRequests(rows)
		switch rows.Close(); {
		case len(open) > 0:
			b.apply(&pb.Command{Op: &pb.Command_Verification{Verification: &pb.Verification{Lease: open[0].Lease, AskedIndex: open[0].AskedIndex, Unconfirmed: refusal}}})
			refusal = nil
		case b.machine.Progress().Urgent:
			b.apply(advancing())
		default:
			b.t.Fatalf("commits wait, and nothing is to be done for them: %v", b.machine.header)
		}
	}
	return entries
}

func TestRepeatsOfALargeCommitAddNoWorkToIt(t *testing.T) {
	for _, by := range []struct{ key, call string }{{key: "job"}, {call: "call"}} {
		t.Run(fmt.Sprint(by), func(t *testing.T) {
			b := newRigWithAFolder(t)
			b.attemptCopy(by.key, by.call)
			alone := b.leadToRest(nil)
			b = newRigWithAFolder(t)
			var attempts []implicitCommit
			for range 10 {
				attempts = append(attempts, b.attemptCopy(by.key, by.call))
			}
			if entries := b.leadToRest(nil); entries > alone+2 {
				t.Errorf("ten attempts took %d entries, and one alone %d", entries, alone)
			}
			for _, s := range attempts {
				b.wantVersion(b.apply(s.commit), 2)
			}
			b.wantFiles(2000)
		})
	}
}

func TestARepeatTakesThePlaceOfAnAttemptThatFails(t *testing.T) {
	b := newRigWithAFolder(t)
	aborted, refused, third, fourth := b.attemptCopy("job", ""), b.attemptCopy("job", ""), b.attemptCopy("job", ""), b.attemptCopy("job", "")
	b.apply(advancing())
	abort := &pb.Abort{Transaction: aborted.commit.GetCommitTransaction().Transaction, ByClient: true}
	b.wantCode(b.apply(&pb.Command{Op: &pb.Command_Abort{Abort: abort}}).Error, "")
	b.leadToRest(errs.New(errs.Unavailable, "the stores are silent"))
	b.wantCode(b.apply(aborted.commit).Error, errs.Invalid)
	b.wantCode(b.apply(refused.commit).Error, errs.Unavailable)
	b.wantVersion(b.apply(third.commit), 2)
	b.wantVersion(b.apply(fourth.commit), 2)
	b.wantFiles(2000)
}

func TestPiecesAreAsSmallAsTheirEntriesAsk(t *testing.T) {
	largest := func(halvings uint32) (work int) {
		b := newRig(t)
		b.reserve(&pb.Reserve{Lease: b.lease, NeedBytes: 1 << 30})
		b.commit(thousandPuts("a/", "first")...)
		s := b.implicit(wholeFolder(cp("a/", "b/", false)))
		for b.machine.Progress().Urgent {
			b.applyHalved(advancing(), halvings)
			work = max(work, b.work)
		}
		b.wantVersion(b.apply(s.commit), 2)
		b.wantFiles(2000)
		return work
	}
	if whole, small := largest(0), largest(MaxHalvings); small > whole/6 {
		t.Fatalf("the largest piece did %d of work, and %d when it was to be a sixteenth", whole, small)
	}
}
