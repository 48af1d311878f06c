package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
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
