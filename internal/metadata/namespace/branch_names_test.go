package namespace

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// branchWith begins the branch "work" with empty files, and returns its ID.
func (b *rig) branchWith(paths ...string) uint64 {
	begun := b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: &pb.Begin{Branch: "work"}}})
	b.wantCode(begun.Error, "")
	for _, path := range paths {
		b.wantVersion(b.writeToBranch(put(path)), 0)
	}
	return begun.Outcome.GetBranchId()
}

func (b *rig) merging(key string, id uint64) *pb.Command {
	commit := &pb.CommitTransaction{Transaction: "work", BranchId: id, Options: &varvepb.CommitOptions{IdempotencyKey: key}}
	return &pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: commit}}
}

func (b *rig) mergeAs(key string, id uint64) *pb.Result {
	command := b.merging(key, id)
	b.apply(command.CloneVT())
	for b.machine.Progress().Urgent {
		b.apply(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}})
	}
	return b.apply(command)
}

func (b *rig) deleteBranch(id uint64) *pb.Result {
	return b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Abort{Abort: &pb.Abort{Transaction: "work", BranchId: id}}})
}

func (b *rig) wantReplay(result *pb.Result, version uint64) {
	b.t.Helper()
	if b.wantVersion(result, version); !result.Outcome.Replayed {
		b.t.Fatalf("%v is not a replay", result)
	}
}

// wantKeysVersion repeats a keyed merge that got version 1. By the key alone it may mean the later branch, and is refused with that version.
func (b *rig) wantKeysVersion(key string, id uint64) {
	b.t.Helper()
	for range 2 {
		refusal := b.mergeAs(key, 0).Error
		if b.wantCode(refusal, errs.Invalid); !regexp.MustCompile(`version 1[,;]`).MatchString(refusal.Message) || strings.Contains(refusal.Message, "new key") {
			b.t.Fatalf("the refusal is %v", refusal)
		}
		b.wantReplay(b.mergeAs(key, id), 1)
		b.nowMs += branchRestMs
	}
}

// eachLaterBranch runs a test for each thing that can become of the next branch of the name. That must be left
// alone, beside so many files that the test itself has merged.
func eachLaterBranch(t *testing.T, files uint64, test func(b *rig, later func())) {
	for outcome, end := range map[string]func(b *rig, id uint64){
		"open":    func(*rig, uint64) {},
		"merged":  func(b *rig, id uint64) { b.wantCode(b.mergeAs("", id).Error, "") },
		"deleted": func(b *rig, id uint64) { b.wantCode(b.deleteBranch(id).Error, "") },
	} {
		t.Run(outcome, func(t *testing.T) {
			b := newRig(t)
			test(b, func() { end(b, b.branchWith("theirs")); b.restart() })
			want := files
			if outcome == "merged" {
				want++
			}
			if got, open := b.describe().Files, b.locate("work", "theirs").Error == nil; got != want || open != (outcome == "open") {
				t.Fatalf("there are %d files, and the later branch is open: %t", got, open)
			}
		})
	}
}

func TestAKeyedMergeIsRepeatedWhateverHasBecomeOfItsName(t *testing.T) {
	for _, work := range []int{pieceWork, 1} { // The second makes it a large merge.
		eachLaterBranch(t, 2, func(b *rig, later func()) {
			id := b.branchWith("a", "b")
			b.machine.pieceWork = work
			b.wantVersion(b.mergeAs("job", 0), 1)
			later()
			b.wantKeysVersion("job", id)
		})
	}
}

func TestAKeyKeepsToAVersionThatItsMergeOnlyFound(t *testing.T) {
	eachLaterBranch(t, 1, func(b *rig, later func()) {
		id := b.branchWith("a")
		b.wantVersion(b.mergeAs("", 0), 1)
		b.wantReplay(b.mergeAs("job", 0), 1)
		later()
		b.wantKeysVersion("job", id)
	})
}

func TestAKeyedMergeDoesNotSucceedAndLeaveItsNamesBranchOpen(t *testing.T) {
	for name, c := range map[string]struct{ firstKey, path string }{
		"a key that is used again":       {"job", "theirs"},
		"a key that came too early":      {"", "theirs"},
		"the same changes after the key": {"", "a"},
	} {
		t.Run(name, func(t *testing.T) {
			b := newRig(t)
			b.branchWith("a")
			b.wantVersion(b.mergeAs(c.firstKey, 0), 1)
			b.wantReplay(b.mergeAs("job", 0), 1)
			id := b.branchWith(c.path)
			b.wantCode(b.mergeAs("job", 0).Error, errs.Invalid)
			b.wantVersion(b.mergeAs("its own", id), 2)
		})
	}
}

func TestAMergeOrADeletionWithAnIDKeepsToItsBranch(t *testing.T) {
	eachLaterBranch(t, 1, func(b *rig, later func()) {
		merged := b.branchWith("a")
		b.wantVersion(b.mergeAs("", merged), 1)
		deleted := b.branchWith("b")
		b.wantVersion(b.deleteBranch(deleted), 0)
		later()
		b.wantReplay(b.mergeAs("", merged), 1)
		b.wantCode(b.deleteBranch(merged).Error, errs.Conflict)
		b.wantCode(b.mergeAs("", deleted).Error, errs.NotFound)
		b.wantVersion(b.deleteBranch(deleted), 0)
		b.wantCode(b.mergeAs("", 1<<40).Error, errs.NotFound)
		b.wantCode(b.deleteBranch(1<<40).Error, errs.NotFound)
	})
}

func TestAJobThatRunsAgainEndsItsBranchOnlyIfThatHoldsTheSame(t *testing.T) {
	b := newRig(t)
	b.branchWith("a")
	b.wantVersion(b.mergeAs("job", 0), 1)
	b.wantReplay(b.mergeAs("job", b.branchWith("a")), 1)
	b.wantReplay(b.mergeAs("job", 0), 1)
	other := b.branchWith("other")
	b.wantCode(b.mergeAs("job", other).Error, errs.Invalid)
	b.wantVersion(b.mergeAs("another job", other), 2)
	b.wantCode(b.mergeAs("job", other).Error, errs.Invalid)
}

// A key that was used under format 3.10 knows no branch's name.
func TestAKeyThatKnowsNoBranchGivesNoOtherBranchItsVersion(t *testing.T) {
	b, _ := branched(t, 1)
	b.wantVersion(b.applyBy(apply.Format3, b.merging("job", 0)), 1)
	b.wantVersion(b.mergeAs("", b.branchWith("theirs")), 2)
	b.nowMs += branchRestMs
	b.wantCode(b.mergeAs("job", 0).Error, errs.Invalid)
}

func TestAMergeOrADeletionByNameAloneLeavesALaterBranchAlone(t *testing.T) {
	eachLaterBranch(t, 1, func(b *rig, later func()) {
		mine := b.branchWith("a")
		b.wantVersion(b.mergeAs("", 0), 1)
		b.wantReplay(b.mergeAs("", 0), 1)
		later()
		b.nowMs += branchRestMs - 1
		for _, refusal := range []*errs.Error{b.mergeAs("", 0).Error, b.mergeAs("a new key", 0).Error, b.deleteBranch(0).Error} {
			if b.wantCode(refusal, errs.Invalid); !strings.Contains(refusal.Message, fmt.Sprintf("ID %d, merged as version 1", mine)) {
				t.Fatalf("the refusal is %v", refusal)
			}
		}
	})
}

func TestALaterBranchNeedsItsIDUntilADayAfterTheEarlierHasEnded(t *testing.T) {
	b := newRig(t)
	b.branchWith("a")
	b.nowMs += 2 * branchRestMs
	b.wantVersion(b.deleteBranch(0), 0)
	b.nowMs += branchRestMs - 1
	id := b.branchWith("b")
	if refusal := b.mergeAs("", 0).Error; !strings.Contains(refusal.GetMessage(), fmt.Sprintf("ID %d, which is open", id)) {
		t.Fatalf("the refusal is %v", refusal)
	}
	b.nowMs++
	b.wantVersion(b.mergeAs("", 0), 1)
}

func TestABranchThatEndedAtLevelZeroRestsOnceItsNameIsGivenAgain(t *testing.T) {
	b := newRigAt(t, level.Zero)
	for range 2 {
		b.branchWith("a")
		b.wantVersion(b.deleteBranch(0), 0)
	}
	b.level, b.nowMs = level.One, 2*branchRestMs
	id := b.branchWith("theirs")
	b.wantCode(b.deleteBranch(0).Error, errs.Invalid)
	b.wantVersion(b.mergeAs("", id), 1)
}
