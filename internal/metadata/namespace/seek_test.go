package namespace

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestAFileThatMovesBehindTheSearchForASourceDoesNotMakeItsFolderAbsent(t *testing.T) {
	t.Parallel()
	b := newRig(t)
	ref := b.beginAs(pb.Transaction_KIND_LONG)
	for i := range 200 {
		b.wantCode(b.commit(put(fmt.Sprint("june/m", i))).Error, "")
	}
	b.wantVersion(b.writeBounded(ref, put("june/z")), 0)
	b.machine.pieceWork = 10

	change := cp("june/", "release/", false)
	change.Change.Recursive = true
	commit := &pb.Commit{Transaction: ref, Changes: []*pb.Change{change}}
	command := &pb.Command{Request: b.newID(), Op: &pb.Command_Commit{Commit: commit}}
	attempt := func() *pb.Result {
		result := b.apply(command)
		commit.SeekFrom, commit.SeekWrites = result.SeekFrom, result.SeekWrites
		return result
	}
	result := attempt()
	if result.SeekFrom == "" {
		t.Fatalf("no search began: %v", result)
	}
	b.wantVersion(b.writeBounded(ref, cp("june/z", "june/a", true)), 0)
	for result.Error.GetInProgress() {
		result = attempt()
	}
	b.wantCode(result.Error, "")

	// With no other writer, the search still comes to an end.
	for b.locate(ref, "release/a").Error.GetInProgress() {
		b.advanceBounded()
	}
	b.wantVersion(b.writeBounded(ref, del("june/a")), 0)
	command.Request = b.newID()
	for result = attempt(); result.SeekFrom != ""; {
		result = attempt()
	}
	b.wantCode(result.Error, errs.NotFound)
}
