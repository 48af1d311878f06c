package namespace

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestARepeatedRequestGetsItsFirstAnswerEvenAfterItsLeaseHasEnded(t *testing.T) {
	b := newRig(t)
	request := b.request(three(), ifVersion(0, put("a", "bytes")))
	b.wantVersion(b.apply(request), 1)
	b.endLease(b.lease, nil)
	b.restart()
	b.wantVersion(b.apply(request), 1)
	if head := b.describe().Head; head != 1 {
		t.Fatalf("the head is %d", head)
	}
}

func TestALateCopyOfARequestThatConflictedCannotWin(t *testing.T) {
	b := newRig(t)
	b.commit(put("a", "first"))
	loser := b.request(three(), ifVersion(0, put("a", "second")))
	b.wantCode(b.apply(loser).Error, errs.Conflict)
	b.commit(del("a"))
	if late := b.apply(loser).Error; late.GetCode() != errs.Conflict || !late.Settled || late.Paths[0].Version != 1 {
		t.Fatalf("got %v, want the conflict as it was recorded", late)
	}
}

func TestSettlingCancelsARequestThatHasNotArrivedAndReportsOneThatHas(t *testing.T) {
	b := newRig(t)
	settle := func(request *pb.Command) *pb.Result {
		return b.apply(&pb.Command{Request: request.Request, Op: &pb.Command_Settle{Settle: &pb.Settle{}}})
	}
	early, late := b.request(three(), put("a", "bytes")), b.request(three(), put("b", "other"))
	b.apply(early)
	b.wantVersion(settle(early), 1)
	b.wantCode(settle(late).Error, errs.Unavailable)
	b.wantCode(b.apply(late).Error, errs.Unavailable)
	b.wantCode(b.locate("", "b").Error, errs.NotFound)
}

func TestARequestIsNeverAppliedAgainOnceItsOutcomeIsDropped(t *testing.T) {
	b := newRig(t)
	b.nowMs = 5
	request := b.request(nil, put("empty"))
	b.apply(request)
	b.nowMs += requests.OutcomeLifeMs
	b.wantVersion(b.apply(request), 1)
	b.nowMs += requests.FloorStepMs
	b.wantCode(b.apply(request).Error, errs.Unknown)

	// A leader whose count is behind does not bring the floor back down.
	b.nowMs = 0
	b.restart()
	b.wantCode(b.apply(request).Error, errs.Unknown)
}

func TestARequestFromTheFarFutureIsRefused(t *testing.T) {
	b := newRig(t)
	request := b.request(nil, put("empty"))
	request.Request.BirthMs += requests.FarFutureMs + 1
	if err := b.apply(request).Error; err.GetCode() != errs.Invalid || !err.StaleRequest {
		t.Fatalf("got %v", err)
	}
}

func TestAnIdempotencyKeyComesBeforeConditionsAndLastsForEver(t *testing.T) {
	b := newRig(t)
	keyed := func(changes ...*pb.Change) *pb.Result {
		request := b.request(three(), changes...)
		request.GetCommit().Options = &varvepb.CommitOptions{IdempotencyKey: "job-1"}
		return b.apply(request)
	}
	b.wantCode(keyed(ifVersion(9, put("a", "x"))).Error, errs.Conflict) // A failure does not use the key up.
	b.wantVersion(keyed(ifVersion(0, put("a", "x")), put("b", "y")), 1)
	b.nowMs += 1000 * requests.OutcomeLifeMs
	again := keyed(put("b", "y"), ifVersion(0, put("a", "x")))
	if b.wantVersion(again, 1); !again.Outcome.Replayed {
		t.Fatal("the answer does not say that it is a replay")
	}
	b.wantCode(keyed(put("a", "x"), put("b", "z")).Error, errs.Invalid)
	b.wantCode(keyed(put("a", "x"), put("c", "y")).Error, errs.Invalid)
}

func TestAConditionThatItsOwnCommitWouldLeaveTrueIsRefused(t *testing.T) {
	b := newRig(t)
	b.wantCode(b.commit(ifVersion(0, del("lock")), put("a")).Error, errs.Invalid)
	idle := ifVersion(0, cp("nothing", "lock", false))
	idle.Change.GetCopy().MissingOk = true
	b.wantCode(b.commit(idle, put("a")).Error, errs.Invalid)
}

func TestASnapshotsNameIsNeverUsedAgainAndBarsTheSeal(t *testing.T) {
	b := newRig(t)
	seal := &pb.Command{Op: &pb.Command_Seal{Seal: &pb.Seal{}}}
	b.commit(put("a", "cited"))
	b.wantVersion(b.snapshot("paper", ""), 1)
	b.commit(del("a"))
	b.wantCode(b.locate("paper", "a").Error, "")
	b.wantCode(b.apply(seal).Error, errs.Conflict)

	b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_DeleteSnapshot{DeleteSnapshot: &pb.DeleteSnapshot{Name: "paper"}}})
	b.wantCode(b.locate("paper", "a").Error, errs.NotFound)
	b.wantCode(b.snapshot("paper", "").Error, errs.Conflict)
	if sealed := b.apply(seal).Header; sealed.GetSealIndex() == 0 || !sealed.HadSnapshot {
		t.Fatalf("the seal gave %v", sealed)
	}
	b.wantCode(b.snapshot("late", "").Error, errs.NotFound)
	b.wantCode(b.commit(put("b")).Error, errs.NotFound)
	b.wantCode(b.reserve(&pb.Reserve{}).Error, errs.NotFound)
}

func TestEveryOutcomeOfABatchIsFoundLongAfterItsIndexAndItsVersionHaveGone(t *testing.T) {
	b, batch := newRig(t), &pb.Batch{}
	b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: &varvepb.Settings{KeepVersions: new(uint64(1))}}})
	for i := range 6 {
		b.nowMs += requests.BirthSpanMs / 2
		batch.Commands = append(batch.Commands, b.request(nil, ifVersion(0, put(fmt.Sprint(i/2)))))
	}
	first := resultsOf(b.apply(&pb.Command{Op: &pb.Command_Batch{Batch: batch}}))
	wantFirstAnswers := func() (work int) {
		for i, command := range batch.Commands {
			again := b.apply(&pb.Command{Request: command.Request, Op: &pb.Command_Settle{Settle: &pb.Settle{}}})
			if work += b.work; endingOf(again) != endingOf(first[i]) || (i%2 == 1) != (again.Error.GetCode() == errs.Conflict) {
				t.Fatalf("request %d got %v, and at first %v", i, again, first[i])
			}
		}
		return work
	}
	b.nowMs += requests.IndexLifeMs
	b.apply(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}})
	if spans := b.machine.outcomes.Indexed(); spans > 0 || b.describe().Oldest != 3 {
		t.Fatalf("%d spans are still indexed, and the oldest version is %d", spans, b.describe().Oldest)
	}
	if unindexed, indexed := wantFirstAnswers(), wantFirstAnswers(); unindexed != indexed {
		t.Fatalf("the work was %d without the index, and %d with it", unindexed, indexed)
	}
	b.restart()
	wantFirstAnswers()
}
