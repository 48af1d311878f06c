package namespace

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func (b *rig) mergeWith(how string) *pb.Result {
	commit := &pb.CommitTransaction{Transaction: "work", OnConflict: how}
	command := &pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: commit}}
	b.apply(command)
	b.finishLargeWork()
	return b.apply(command)
}

// contestedMove has the branch "work" make some writes over the file d/a, and another commit then write e/a.
func contestedMove(t *testing.T, pieceWork int, writes ...*pb.Change) *rig {
	b := newRig(t)
	b.wantVersion(b.commit(put("d/a", "the only copy")), 1)
	b.wantVersion(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: &pb.Begin{Branch: "work"}}}), 1)
	for _, change := range writes {
		b.wantVersion(b.writeToBranch(change.CloneVT()), 0)
	}
	b.wantVersion(b.commit(put("e/a", "theirs")), 2)
	b.machine.pieceWork = pieceWork
	return b
}

func TestTheirsDoesNotDeleteAFileWhoseMoveItLeavesOut(t *testing.T) {
	folder := cp("d/", "e/", true)
	folder.Change.Recursive = true
	for name, writes := range map[string][]*pb.Change{
		"a file":            {cp("d/a", "e/a", true)},
		"a folder":          {folder},
		"if absent":         {ifVersion(0, cp("d/a", "e/a", true))},
		"in two steps":      {cp("d/a", "c", true), cp("c", "e/a", true)},
		"edited, and moved": {put("d/a", "edited"), cp("d/a", "e/a", true)},
		"moved, and edited": {cp("d/a", "e/a", true), put("e/a", "edited")},
	} {
		t.Run(name, func(t *testing.T) {
			for _, work := range []int{pieceWork, 1} {
				b := contestedMove(t, work, writes...)
				lost := b.mergeWith(theirs).Error
				if b.locate("", "d/a").Error != nil {
					t.Fatal("the file is neither where it was nor where it was moved to")
				}
				if b.wantCode(lost, errs.Conflict); len(lost.Paths) != 1 || lost.Paths[0].Path != "e/a" {
					t.Fatalf("it lists %v", lost.Paths)
				}
				b.wantVersion(b.writeToBranch(cp("e/a", "elsewhere", true)), 0)
				b.wantVersion(b.mergeWith(theirs), 3)
			}
		})
	}
}

func TestTheirsLeavesOutAFileThatWasOnlyWrittenUnderAnotherName(t *testing.T) {
	b := contestedMove(t, pieceWork, put("partial", "ours"), cp("partial", "e/a", true))
	if b.wantVersion(b.mergeWith(theirs), 3); b.locate("", "e/a").Located.File.Version != 2 {
		t.Fatal("the other commit's file is gone")
	}
}

func TestALargeMoveOnABranchIsDoneWholeOrNotAtAll(t *testing.T) {
	b, _ := branched(t, 50)
	b.wantVersion(b.writeToBranch(put("d/"+strings.Repeat("z", names.MaxPathBytes-2))), 0)
	move := cp("d/", "longer/", true)
	move.Change.Recursive, b.machine.pieceWork = true, 16
	command := b.awaitedWrite("work", move)
	b.wantInProgress(b.apply(command))
	b.finishLargeWork()
	if b.locate("work", "d/0000").Error != nil || b.locate("work", "longer/0000").Error == nil {
		t.Fatal("some of the files have moved, and the last cannot")
	}
	b.wantCode(b.apply(command).Error, errs.Invalid)
	b.wantVersion(b.writeToBranch(put("more")), 0)
}

func TestALargeMoveOnABranchGoesOnIfAFileIsLostHalfWay(t *testing.T) {
	b, _ := branched(t, 50)
	b.wantVersion(b.writeToBranch(put("d/last", "bytes")), 0)
	move := cp("d/", "e/", true)
	move.Change.Recursive, b.machine.pieceWork = true, 16
	b.wantVersion(b.writeToBranch(move), 0)
	for branch := b.machine.leases.Open[b.machine.header.Working[0]].Transaction; branch.Intents == 51; {
		b.apply(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}})
	}
	for _, node := range three() {
		b.tell(node, 2, false)
	}
	if b.finishLargeWork(); b.locate("work", "d/last").Error == nil || b.locate("work", "e/last").Error != nil {
		t.Fatal("the move has stopped half-way")
	}
}
