package namespace

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// awaitedWrite is a write to a transaction as a gateway sends it.
func (b *rig) awaitedWrite(ref string, changes ...*pb.Change) *pb.Command {
	command := b.request(three(), changes...)
	command.GetCommit().Transaction, command.GetCommit().Awaited = ref, true
	return command
}

func (b *rig) wantInProgress(result *pb.Result) {
	b.t.Helper()
	if e := result.Error; e.GetCode() != errs.Unknown || !e.InProgress || e.Settled {
		b.t.Fatalf("got %v, want unknown and in progress", result)
	}
}

// outcome applies a command before and after the large work that it makes.
func (b *rig) outcome(command *pb.Command) *pb.Result {
	b.apply(command)
	b.finishLargeWork()
	return b.apply(command)
}

func (b *rig) committing(ref string) *pb.Command {
	return &pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: &pb.CommitTransaction{Transaction: ref}}}
}

func folderCopy(to string, move bool) *pb.Change {
	change := cp("d/", to, move)
	change.Change.Recursive = true
	return change
}

// overLargeFolder runs a test for a transaction and for a branch, whose base has a large folder d/ with one more file at its end.
func overLargeFolder(t *testing.T, last func() *pb.Change, test func(b *rig, ref string)) {
	overLargeFolderAt(t, level.Newest, last, test)
}

func overLargeFolderAt(t *testing.T, atLevel uint32, last func() *pb.Change, test func(b *rig, ref string)) {
	for name, begin := range map[string]*pb.Begin{"transaction": {LifeMs: 3600_000}, "branch": {Branch: "work"}} {
		t.Run(name, func(t *testing.T) {
			b, changes := newRigAt(t, atLevel), []*pb.Change{last()}
			for i := range 50 {
				changes = append(changes, put(fmt.Sprintf("d/%04d", i)))
			}
			b.wantVersion(b.commit(changes...), 1)
			b.machine.pieceWork = 16
			test(b, b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: begin}}).Outcome.Transaction)
		})
	}
}

func lastFile() *pb.Change { return put("d/last", "bytes") }

func TestALargeChangeThatIsRefusedSaysSoAndLeavesNoTrace(t *testing.T) {
	tooLong := func() *pb.Change { return put("d/" + strings.Repeat("z", names.MaxPathBytes-2)) }
	overLargeFolder(t, tooLong, func(b *rig, ref string) {
		b.wantVersion(b.apply(b.awaitedWrite(ref, put("before"))), 0)
		move := b.awaitedWrite(ref, folderCopy("longer/", true))
		if refusal := b.outcome(move).Error; refusal.GetCode() != errs.Invalid || !refusal.Settled {
			b.t.Fatalf("the move gave %v", refusal)
		}
		// A move that had been made would contest this.
		b.wantVersion(b.commit(put("d/new")), 2)
		b.wantVersion(b.outcome(b.committing(ref)), 3)
		if b.locate("", "before").Error != nil || b.locate("", "d/0000").Error != nil || b.locate("", "longer/0000").Error == nil {
			b.t.Fatalf("the commit is not just the write that succeeded")
		}
	})
}

func TestALargeChangeThatMeetsALostFileSaysSo(t *testing.T) {
	overLargeFolder(t, lastFile, func(b *rig, ref string) {
		for _, node := range three() {
			b.tell(node, 2, false)
		}
		b.wantCode(b.outcome(b.awaitedWrite(ref, folderCopy("e/", false))).Error, errs.Damaged)
	})
}

func TestALargeChangeIsNeitherCancelledNorRepeatedAndItsOutcomeOutlastsTheFloor(t *testing.T) {
	overLargeFolder(t, lastFile, func(b *rig, ref string) {
		move := b.awaitedWrite(ref, folderCopy("e/", true))
		settle := &pb.Command{Request: move.Request, Op: &pb.Command_Settle{Settle: &pb.Settle{}}}
		b.wantInProgress(b.apply(move))
		b.nowMs += 2 * requests.OutcomeLifeMs
		b.restart()
		b.wantInProgress(b.apply(settle))
		b.wantInProgress(b.apply(move))
		b.finishLargeWork()
		b.wantVersion(b.apply(settle), 0)
		b.wantVersion(b.apply(move), 0)
		b.wantVersion(b.commit(put("d/new")), 2)
		b.wantCode(b.outcome(b.committing(ref)).Error, errs.Conflict)
	})
}

func TestALargeChangeHearsThatItsTransactionWasAborted(t *testing.T) {
	overLargeFolder(t, lastFile, func(b *rig, ref string) {
		move := b.awaitedWrite(ref, folderCopy("e/", true))
		b.wantInProgress(b.apply(move))
		b.wantVersion(b.apply(aborting(ref)), 0)
		// The name of a branch may be given again, and the move must not go into that one.
		b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: &pb.Begin{Branch: "work"}}})
		b.wantCode(b.outcome(move).Error, errs.NotFound)
	})
}
