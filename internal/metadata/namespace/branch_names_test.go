package namespace

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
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

// wantKeysVersion expects version 1: as a replay, or in a refusal if the later branch is open, since it may be the one that is meant.
func (b *rig) wantKeysVersion(result *pb.Result) {
	b.t.Helper()
	if b.locate("work", "theirs").Error != nil {
		b.wantReplay(result, 1)
	} else if b.wantCode(result.Error, errs.Invalid); !strings.Contains(result.Error.Message, "version 1,") || strings.Contains(result.Error.Message, "new key") {
		b.t.Fatalf("the refusal is %v", result.Error)
	}
}

// eachLaterBranch runs a test for each thing that can become of the next branch of the name. That must be left
// alone, beside so many files that the test itself has merged.
func eachLaterBranch(t *testing.T, files uint64, test func(b *rig, later func())) {
	for fate, end := range map[string]func(*rig){
		"open": func(*rig) {}, "merged": func(b *rig) { b.wantCode(b.mergeAs("", 0).Error, "") }, "deleted": func(b *rig) { b.deleteBranch(0) },
	} {
		t.Run(fate, func(t *testing.T) {
			b := newRig(t)
			test(b, func() { b.branchWith("theirs"); end(b); b.restart() })
			want := files
			if fate == "merged" {
				want++
			}
			if got, open := b.describe().Files, b.locate("work", "theirs").Error == nil; got != want || open != (fate == "open") {
				t.Fatalf("there are %d files, and the later branch is open: %t", got, open)
			}
		})
	}
}

func TestAKeyedMergeIsRepeatedWhateverHasBecomeOfItsName(t *testing.T) {
	for _, work := range []int{pieceWork, 1} { // The second makes it a large merge.
		eachLaterBranch(t, 2, func(b *rig, later func()) {
			b.branchWith("a", "b")
			b.machine.pieceWork = work
			b.wantVersion(b.mergeAs("job", 0), 1)
			later()
			b.wantKeysVersion(b.mergeAs("job", 0))
		})
	}
}

func TestAKeyKeepsToAVersionThatItsMergeOnlyFound(t *testing.T) {
	eachLaterBranch(t, 1, func(b *rig, later func()) {
		b.branchWith("a")
		b.wantVersion(b.mergeAs("", 0), 1)
		b.wantReplay(b.mergeAs("job", 0), 1)
		later()
		b.wantKeysVersion(b.mergeAs("job", 0))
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

func TestAKeyAloneCannotTellARepeatFromALaterBranchsMerge(t *testing.T) {
	b := newRig(t)
	b.branchWith("a")
	b.wantVersion(b.mergeAs("job", 0), 1)
	b.branchWith("theirs")
	refused := b.mergeAs("job", 0).Error.GetCode() == errs.Invalid
	knownbug.Expect(t, "branch-by-key-alone", refused, "a repeat is refused while a later branch is open")
	b.wantVersion(b.deleteBranch(0), 0)
	knownbug.Expect(t, "branch-by-key-alone", b.mergeAs("job", 0).Outcome.GetVersion() == 1, "a key that is used again for a deleted branch gets its old version")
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
	b.branchWith("a")
	b.wantReplay(b.mergeAs("job", 0), 1)
	other := b.branchWith("other")
	b.wantCode(b.mergeAs("job", other).Error, errs.Invalid)
	b.wantVersion(b.mergeAs("another job", other), 2)
	b.wantCode(b.mergeAs("job", other).Error, errs.Invalid)
}

// A key that was used under format 3.10 knows no branch's name.
func TestAKeyThatKnowsNoBranchGivesNoOtherBranchItsVersion(t *testing.T) {
	b, _ := branched(t, 1)
	old := b.entry(b.merging("job", 0))
	old.TellsBranchesApart = false
	b.wantVersion(b.applyEntry(fuzztest.Encode(old)), 1)
	b.branchWith("theirs")
	b.wantVersion(b.merge(), 2)
	b.wantCode(b.mergeAs("job", 0).Error, errs.Invalid)
}

func TestAMergeOrADeletionByNameAloneIsRepeatedOnALaterBranch(t *testing.T) {
	b := newRig(t)
	b.branchWith("a")
	b.wantVersion(b.mergeAs("", 0), 1)
	b.branchWith("theirs")
	merged := b.mergeAs("", 0).Outcome.GetVersion() == 2
	b.branchWith("a third's")
	b.wantVersion(b.deleteBranch(0), 0)
	knownbug.Expect(t, "branch-by-name-alone", merged && b.locate("work", "a third's").Error != nil, "the repeats merged and deleted later branches")
}
