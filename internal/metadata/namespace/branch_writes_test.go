package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func (b *rig) writingTo(branchID uint64) *pb.Command {
	command := b.request(nil, put("late"))
	command.GetCommit().Transaction, command.GetCommit().BranchId = "work", branchID
	return command
}

func TestAWriteThatNamesItsBranchReachesNoLaterOne(t *testing.T) {
	b := newRig(t)
	first := b.branchWith("a")
	b.wantCode(b.deleteBranch(first).Error, "")
	second := b.branchWith("b")
	b.wantCode(b.apply(b.writingTo(first)).Error, errs.NotFound)
	b.wantCode(b.locate("work", "late").Error, errs.NotFound)
	b.wantVersion(b.apply(b.writingTo(second)), 0)
}

func TestAWriteThatNamesItsBranchWaitsForLevelTwo(t *testing.T) {
	b := newRigAt(t, level.One)
	write := b.writingTo(b.branchWith("a"))
	b.wantCode(b.apply(write).Error, errs.Unavailable)
	b.level = level.Two
	b.wantVersion(b.apply(write), 0)
}

func TestAMultipartUploadEndsWithItsBranchThoughTheNameIsGivenAgain(t *testing.T) {
	b := newRig(t)
	first := b.branchWith()
	upload := b.apply(&pb.Command{Op: &pb.Command_Begin{Begin: &pb.Begin{LifeMs: 60_000, Upload: &pb.Upload{Path: "a", Transaction: "work"}}}}).Outcome.Transaction
	b.wantCode(b.deleteBranch(first).Error, "")
	b.branchWith()
	completion := put("a")
	completion.Completes, completion.Object = true, &pb.Object{Upload: upload}
	b.wantCode(b.writeToBranch(completion).Error, errs.NotFound)
}
