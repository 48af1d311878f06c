package namespace

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// branched returns a rig whose branch "work" has written some empty files into d/.
func branched(t *testing.T, files int) (*rig, []*pb.Change) {
	b, changes := newRig(t), []*pb.Change{}
	b.wantVersion(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: &pb.Begin{Branch: "work"}}}), 0)
	for i := range files {
		changes = append(changes, put(fmt.Sprintf("d/%04d", i)))
	}
	b.wantVersion(b.writeToBranch(changes...), 0)
	return b, changes
}

func (b *rig) writeToBranch(changes ...*pb.Change) *pb.Result {
	command := b.request(three(), changes...)
	command.GetCommit().Transaction = "work"
	return b.apply(command)
}

func (b *rig) finishLargeWork() {
	for b.machine.Progress().Urgent {
		b.apply(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}})
	}
}

func (b *rig) merge() *pb.Result {
	command := &pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: &pb.CommitTransaction{Transaction: "work"}}}
	b.apply(command)
	b.finishLargeWork()
	return b.apply(command)
}

func TestABranchCountsTheChangesThatItsMergeLogs(t *testing.T) {
	b, _ := branched(t, 3)
	b.wantVersion(b.writeToBranch(put("passing"), put("returning")), 0)
	b.wantVersion(b.writeToBranch(del("passing"), del("returning")), 0)
	b.wantVersion(b.writeToBranch(put("returning")), 0)
	listed := b.ask(&pb.Query{Op: &pb.Query_ListTransactions{ListTransactions: &pb.ListTransactions{Branches: true}}}).GetTransactions().Transactions[0].Changes
	b.wantVersion(b.merge(), 1)
	logged := b.ask(&pb.Query{Op: &pb.Query_Log{Log: &pb.Log{}}}).GetLog().Entries[0].Changes
	if listed != 4 || logged != 4 {
		t.Errorf("the branch counts %d changes, and the log %d", listed, logged)
	}
}

func TestMoreConflictsThanAnErrorListsAreAnsweredInRounds(t *testing.T) {
	b, changes := branched(t, maxPathsInError+1)
	b.wantVersion(b.commit(changes...), 1)
	b.machine.pieceWork = 16
	for _, listed := range []int{maxPathsInError, 1} {
		lost := b.merge().Error
		if b.wantCode(lost, errs.Conflict); len(lost.Paths) != listed {
			t.Fatalf("%d paths are listed, not %d", len(lost.Paths), listed)
		}
		for _, contested := range lost.Paths {
			b.wantVersion(b.writeToBranch(put(contested.Path)), 0)
		}
	}
	b.wantVersion(b.merge(), 2)
}

func TestALargeChangeThatFailsPartWayCostsABranchNothingAndIsToldOnce(t *testing.T) {
	for _, next := range []func(*rig) *pb.Result{(*rig).merge, func(b *rig) *pb.Result { return b.writeToBranch(put("more")) }} {
		b, _ := branched(t, 50)
		long := "d/" + strings.Repeat("z", names.MaxPathBytes-2)
		b.wantVersion(b.writeToBranch(put(long)), 0)
		move := cp("d/", "longer/", true)
		move.Change.Recursive, b.machine.pieceWork = true, 16
		b.wantVersion(b.writeToBranch(move), 0)
		b.finishLargeWork()
		b.wantCode(next(b).Error, errs.Invalid)
		b.wantVersion(b.merge(), 1)
		if files := b.describe().Files; files != 51 || b.locate("", long).Error != nil {
			t.Fatalf("%d files are left", files)
		}
	}
}
