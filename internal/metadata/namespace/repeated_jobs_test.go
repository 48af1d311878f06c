package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func (b *rig) runKeyedJob(changes ...*pb.Change) *pb.Result {
	ref := b.beginWith(&pb.Begin{LifeMs: 60_000, IdempotencyKey: "job"})
	for _, change := range changes {
		b.wantCode(b.writeInto(ref, change).Error, "")
	}
	return b.commitUnderKey(ref, "job")
}

func TestAJobThatRunsAgainFindsWhatItsFirstRunDid(t *testing.T) {
	b := newRig(t)
	b.commit(puts("deleted", "moved", "kept")...)
	for range 3 {
		b.wantVersion(b.runKeyedJob(del("deleted"), cp("moved", "final", true), ifVersion(0, put("new", "mine"))), 2)
		b.commit(put("final", "another's"))
	}
	b.wantCode(b.runKeyedJob(del("kept")).Error, errs.Invalid)
}

func TestAKeyPassesOverClaimsOfAbsenceThatItsFirstRunLacked(t *testing.T) {
	claim := deletingIfThere("c/1")
	claim.Change.IfSeen = &varvepb.Seen{}
	b := newRig(t)
	b.wantVersion(b.runKeyedJob(put("c/0", "ones")), 1)
	b.wantVersion(b.runKeyedJob(put("c/0", "ones"), claim), 1)
	b.wantCode(b.runKeyedJob(put("c/0", "twos"), claim).Error, errs.Invalid)
	b.wantCode(b.runKeyedJob(put("c/0", "ones"), deletingIfThere("c/1")).Error, errs.Invalid)
}

func TestASiblingsLaterAttemptLetsNoCopyOfTheFirstIn(t *testing.T) {
	b := newRig(t)
	attempt := func(date string) *pb.Result {
		command := b.request(three(), put("a", "same"))
		command.GetCommit().Call, command.GetCommit().Attempt = []byte("shared"), &pb.Attempt{First: true, ResentAs: date}
		return b.apply(command)
	}
	b.wantVersion(attempt("20270109T120000Z"), 1)
	b.wantVersion(attempt("20270109T120001Z"), 2)
	b.commit(put("a", "another's"))
	b.wantVersion(attempt("20270109T120000Z"), 2)
}

func TestAnUploadExpiresWithItsTransaction(t *testing.T) {
	b := newRig(t)
	aborted, open := b.beginWith(&pb.Begin{LifeMs: maxTransactionLifeMs}), b.beginWith(&pb.Begin{LifeMs: maxTransactionLifeMs})
	idle := map[string]bool{b.openUpload("", aborted, 1<<20): true, b.openUpload("", open, 1<<20): false}
	b.wantCode(b.endWithAbort(aborted), "")
	b.must(b.machine.leases.checkTotals())
	b.restart()
	for _, lease := range b.machine.leases.open {
		if Idle(lease, lease.RenewedMs+1) != idle[lease.Transaction.GetRef()] {
			t.Errorf("a millisecond later there is %v", lease)
		}
	}
}

func TestAJobThatRunsAgainSeesNothingThatCameDuringItsFirstRun(t *testing.T) {
	b := newRig(t)
	b.commit(put("inbox/a"))
	begin := func() string { return b.beginWith(&pb.Begin{LifeMs: 60_000, IdempotencyKey: "job"}) }
	first := begin()
	b.commit(put("inbox/b"))
	b.wantCode(b.writeInto(first, cp("inbox/a", "done/a", true)).Error, "")
	b.wantVersion(b.commitUnderKey(first, "job"), 3)
	b.wantCode(b.locate(begin(), "inbox/b").Error, errs.NotFound)
}
