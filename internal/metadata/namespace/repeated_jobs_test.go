package namespace

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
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

func (b *rig) keepOnlyTheHead() {
	b.wantCode(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: &varvepb.Settings{KeepVersions: new(uint64(1))}}}).Error, "")
	b.expireAll()
}

func (b *rig) beginAgain() *pb.Result {
	return b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: &pb.Begin{LifeMs: 60_000, IdempotencyKey: "job"}}})
}

func (b *rig) wantAlreadyCommitted(version uint64) {
	b.t.Helper()
	leases := len(b.machine.leases.Open)
	err := b.beginAgain().Error
	if err.GetCode() != errs.Invalid || err.CommittedVersion != version || !strings.Contains(err.Message, fmt.Sprint("has made version ", version)) {
		b.t.Fatalf("the beginning of a late repeat gets %v", err)
	}
	if len(b.machine.leases.Open) > leases {
		b.t.Fatalf("the refusal has left a transaction open")
	}
}

func TestALateRepeatIsRefusedAtItsBeginning(t *testing.T) {
	for _, firstRunAt := range []uint32{level.Two, level.Three} {
		b := newRigAt(t, firstRunAt)
		b.commit(put("draft"))
		b.wantVersion(b.runKeyedJob(del("draft")), 2)
		b.level = level.Three
		b.commit(put("other"))
		b.wantReplay(b.runKeyedJob(del("draft")), 2)
		b.keepOnlyTheHead()
		b.wantAlreadyCommitted(2)
	}
}

// There the job would find the file that came during its first run.
func TestARepeatDoesNotBeginBetweenItsExpiredBaseAndItsVersion(t *testing.T) {
	b := newRig(t)
	b.commit(put("inbox/a"))
	first := b.beginWith(&pb.Begin{LifeMs: 60_000, IdempotencyKey: "job"})
	b.commit(put("inbox/b"))
	b.wantCode(b.writeInto(first, del("inbox/a")).Error, "")
	b.wantVersion(b.commitUnderKey(first, "job"), 3)
	b.wantCode(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: &varvepb.Settings{KeepVersions: new(uint64(2))}}}).Error, "")
	b.expireAll()
	b.wantCode(b.locate("v2", "inbox/b").Error, "")
	b.wantAlreadyCommitted(3)
}

func TestARepeatThatIsOpenAtTheRiseToLevelThreeIsStillReplayed(t *testing.T) {
	b := newRigAt(t, level.Two)
	b.commit(put("draft"))
	b.wantVersion(b.runKeyedJob(del("draft")), 2)
	b.keepOnlyTheHead()
	ref := b.beginAgain().Outcome.GetTransaction()
	b.level = level.Three
	b.wantCode(b.writeInto(ref, del("draft")).Error, "")
	b.wantReplay(b.commitUnderKey(ref, "job"), 2)
}

func TestAJobIsReplayedThoughTheVersionThatItBeganAtHasExpired(t *testing.T) {
	b := newRigAt(t, level.Two)
	b.commit(puts("deleted", "d/a", "moved", "rewritten", "kept")...)
	job := func() *pb.Result {
		folder := del("d/")
		folder.Change.Recursive = true
		return b.runKeyedJob(ifVersion(1, del("deleted")), folder, cp("moved", "final", true), ifVersion(0, put("new", "mine")), ifVersion(1, put("rewritten", "mine")))
	}
	b.wantVersion(job(), 2)
	for range 2 {
		b.keepOnlyTheHead()
		b.wantReplay(job(), 2)
		b.commit(put("new", "another's"))
	}
	if err := b.runKeyedJob(del("kept")).Error; err.GetCode() != errs.Invalid || !strings.Contains(err.Message, "If it is the same job, that is done") {
		t.Errorf("a run that cannot be compared gets %v", err)
	}
	b.expireAll()
}

func TestARepeatIsExcusedOnlyWhatItsFirstRunMayHaveCausedAndThenNeverPublishes(t *testing.T) {
	b := newRigAt(t, level.Two)
	b.commit(put("old", "1"))
	b.wantVersion(b.runKeyedJob(put("lock", "mine")), 2)
	b.keepOnlyTheHead()
	// This first run had gone on after not_found.
	b.wantReplay(b.runKeyedJob(del("never there"), put("lock", "mine")), 2)
	ref := b.beginWith(&pb.Begin{LifeMs: 60_000, IdempotencyKey: "job"})
	b.wantCode(b.writeInto(ref, ifVersion(0, put("old", "2"))).Error, errs.Conflict)
	b.wantCode(b.writeInto(ref, ifVersion(0, put("lock", "again"))).Error, "")
	b.wantCode(b.writeInto(ref, ifVersion(0, put("lock", "and again"))).Error, errs.Conflict)
	b.restart()
	b.wantCode(b.commitUnderKey(ref, "another").Error, errs.Invalid)
}

func TestAJobWhoseFirstRunWentOnAfterAConflictIsReplayed(t *testing.T) {
	b := newRigAt(t, level.Two)
	b.commit(put("config", "first"))
	b.wantVersion(b.runKeyedJob(put("lock", "mine")), 2)
	b.commit(put("config", "edited"))
	b.keepOnlyTheHead()
	b.wantReplay(b.runKeyedJob(ifVersion(0, put("config", "default")), ifVersion(0, put("lock", "mine"))), 2)
}

func TestAJobWhoseFirstRunWasRefusedACopyOrSeveralFilesIsReplayed(t *testing.T) {
	b := newRigAt(t, level.One) // Its key has no list of the refusals.
	b.commit(puts("config", "template")...)
	first := b.beginWith(&pb.Begin{LifeMs: 60_000})
	b.wantCode(b.writeInto(first, put("out", "mine")).Error, "")
	b.wantVersion(b.commitUnderKey(first, "job"), 2)
	b.level = level.Two
	b.commit(put("config", "edited"))
	b.keepOnlyTheHead()
	ref := b.beginWith(&pb.Begin{LifeMs: 60_000, IdempotencyKey: "job"})
	b.wantCode(b.writeInto(ref, ifVersion(0, cp("template", "config", false))).Error, errs.Conflict)
	both := b.request(three(), ifVersion(0, put("config", "default")), put("beside", "it"))
	both.GetCommit().Transaction = ref
	b.wantCode(b.apply(both).Error, "")
	b.wantCode(b.writeInto(ref, put("out", "mine")).Error, "")
	b.wantReplay(b.commitUnderKey(ref, "job"), 2)
}

func TestACommitThatNamesNoKeyHasThatOfItsBeginning(t *testing.T) {
	b := newRig(t)
	for range 2 {
		ref := b.beginWith(&pb.Begin{LifeMs: 60_000, IdempotencyKey: "job"})
		b.wantCode(b.writeInto(ref, put("a", "1")).Error, "")
		b.wantVersion(b.commitUnderKey(ref, ""), 1)
	}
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

func TestAJobThatWasOpenDuringTheRiseToLevelTwoIsReplayed(t *testing.T) {
	claim := func(path string) *pb.Change {
		c := deletingIfThere(path)
		c.Change.IfSeen = &varvepb.Seen{}
		return c
	}
	b := newRigAt(t, level.One)
	ref := b.beginWith(&pb.Begin{LifeMs: 60_000})
	b.wantCode(b.writeInto(ref, put("c/0", "ones")).Error, "")
	b.level = level.Two
	b.wantCode(b.writeInto(ref, claim("c/2")).Error, "")
	b.wantVersion(b.commitUnderKey(ref, "job"), 1)
	b.wantReplay(b.runKeyedJob(put("c/0", "ones"), claim("c/1"), claim("c/2")), 1)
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
	b.must(b.machine.leases.CheckTotals())
	b.restart()
	for _, lease := range b.machine.leases.Open {
		if leases.Idle(lease, lease.RenewedMs+1) != idle[lease.Transaction.GetRef()] {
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
