package namespace

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/upkeep/audit"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// cite makes the snapshot "paper", and keeps no other version but the newest.
func (b *rig) cite() {
	b.commit(put("old/a"), put("old/b"))
	b.snapshot("paper", "")
	b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: &varvepb.Settings{KeepVersions: new(uint64(1))}}})
}

func (b *rig) comeAndGo(paths ...string) {
	for _, path := range paths {
		b.commit(put(path))
		b.commit(del(path))
	}
	b.commit(put("latest"))
	b.expireAll()
}

func (b *rig) expireAll() {
	b.t.Helper()
	for b.apply(advancing()).More {
		continue
	}
	rows := b.db.View(b.group)
	defer rows.Close()
	if faults := audit.Recount(b.t.(*testing.T).Context(), rows); len(faults) > 0 {
		b.t.Fatalf("%v", faults)
	}
}

// branchAt makes a branch of a name of its own.
func (b *rig) branchAt(ref string, changes ...*pb.Change) (name string) {
	b.t.Helper()
	name = fmt.Sprint("work-", b.serial)
	b.wantCode(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: &pb.Begin{Branch: name, Ref: ref}}}).Error, "")
	b.writeTo(name, changes...)
	return name
}

func (b *rig) writeTo(branch string, changes ...*pb.Change) {
	b.t.Helper()
	command := b.request(three(), changes...)
	command.GetCommit().Transaction = branch
	b.wantCode(b.apply(command).Error, "")
	b.finishLargeWork()
}

func (b *rig) mergeBranch(branch, how string) *errs.Error {
	command := &pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: &pb.CommitTransaction{Transaction: branch, OnConflict: how}}}
	b.apply(command)
	b.finishLargeWork()
	return b.apply(command).Error
}

func (b *rig) wantLost(err *errs.Error, words string, paths ...string) {
	b.t.Helper()
	same := func(got *varvepb.PathVersion, want string) bool { return got.Path == want }
	if b.wantCode(err, errs.Conflict); !strings.Contains(err.Message, words) || !slices.EqualFunc(err.Paths, paths, same) {
		b.t.Fatalf("got %v on %v, want %q on %q", err, err.Paths, words, paths)
	}
}

func emptying(folder string) *pb.Change {
	change := del(folder)
	change.Change.Recursive = true
	return change
}

const cameFirst, inDoubt = "came first", "may have come and gone"

func TestABranchOfAnOldSnapshotConflictsWithAFileThatCameAndWentInExpiredVersions(t *testing.T) {
	b := newRig(t)
	b.cite()
	b.comeAndGo("d/a", "old/c")
	b.wantLost(b.mergeBranch(b.branchAt("paper", put("d/a"), put("d/b")), ""), cameFirst, "d/a")
	b.wantLost(b.mergeBranch(b.branchAt("paper", emptying("old/")), ""), cameFirst, "old/c")
	b.wantCode(b.mergeBranch(b.branchAt("paper", put("d/b"), put("old/a")), ""), "")
}

func TestBeyondTheBoundOnTombstonesOnlyWhatRestsOnAForgottenFolderIsInDoubt(t *testing.T) {
	for _, work := range []int{pieceWork, 8} {
		b := newRig(t)
		b.machine.maxTombstones, b.machine.pieceWork = 50, work
		b.cite()
		b.comeAndGo(slices.Repeat([]string{"lock"}, 50)...)
		b.comeAndGo("old/tmp/a", "old/tmp/b", "jobs/1/a", "jobs/2/a")
		if noted := b.machine.header.NotedDeletions; noted != 52 {
			t.Fatalf("%d rows stand for the deletions", noted)
		}
		b.wantCode(b.mergeBranch(b.branchAt("paper", put("new"), put("old/c"), put("old/tmp/deeper/a")), ""), "")
		doubted := b.branchAt("paper", put("old/tmp/c"), put("jobs/3/a"), put("fine"))
		b.wantLost(b.mergeBranch(doubted, ""), inDoubt, "jobs/3/a", "old/tmp/c")
		b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Abort{Abort: &pb.Abort{Transaction: doubted}}})

		b.comeAndGo("other/a")
		b.wantLost(b.mergeBranch(b.branchAt("paper", put("fine")), ""), inDoubt, "fine")
		b.wantLost(b.mergeBranch(b.branchAt("paper", put("fine"), put("lock")), ""), cameFirst, "lock")
		b.wantCode(b.mergeBranch(b.branchAt("paper", put("old/a"), del("old/b")), ""), "")
		b.snapshot("later", "")
		b.comeAndGo()
		b.wantCode(b.mergeBranch(b.branchAt("later", put("fine")), ""), "")
	}
}

func TestAFolderThatIsEmptiedIsInDoubtIfAnyInItHasForgottenDeletions(t *testing.T) {
	b := newRig(t)
	b.machine.maxTombstones = 50
	b.cite()
	b.comeAndGo(append(slices.Repeat([]string{"lock"}, 50), "old/tmp/a")...)
	branch := b.branchAt("paper", emptying("old/"))
	b.wantLost(b.mergeBranch(branch, ""), inDoubt, "old/")
	b.wantCode(b.mergeBranch(branch, theirs), "")
}

func TestDeletionsThatLevel0HasForgottenAreInDoubtUntilTheOwnerDecides(t *testing.T) {
	b := newRigAt(t, level.Zero)
	b.cite()
	b.comeAndGo("a", "b", "c")
	b.wantCode(b.mergeBranch(b.branchAt("paper", put("a")), ""), "")
	b.level = level.Newest
	branch := b.branchAt("paper", put("b"), ifVersion(0, put("c")))
	b.wantLost(b.mergeBranch(branch, ""), inDoubt, "b", "c")
	b.wantLost(b.mergeBranch(branch, theirs), inDoubt, "b", "c")
	b.wantLost(b.mergeBranch(branch, ours), inDoubt, "c")
	b.writeTo(branch, put("c"))
	b.wantLost(b.mergeBranch(branch, ""), inDoubt, "b")
	b.wantCode(b.mergeBranch(branch, ours), "")
}

func TestNotedDeletionsGoWithTheLastPinThatIsOlder(t *testing.T) {
	b := newRig(t)
	b.machine.maxTombstones = 50
	b.cite()
	b.comeAndGo(slices.Repeat([]string{"lock"}, 49)...)
	b.snapshot("later", "")
	b.comeAndGo("d/a", "d/b")
	for _, removal := range []struct {
		name string
		left uint64
	}{{"paper", 2}, {"later", 0}} {
		b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_DeleteSnapshot{DeleteSnapshot: &pb.DeleteSnapshot{Name: removal.name}}})
		if b.expireAll(); b.machine.header.NotedDeletions != removal.left {
			t.Errorf("without %s, %d deletions are noted", removal.name, b.machine.header.NotedDeletions)
		}
	}
}

// True conflicts are not reported under "theirs", so "ours" would overwrite just what the owner has asked to keep.
func TestADoubtUnderTheirsIsAnsweredWithoutOverridingAnotherCommit(t *testing.T) {
	b := newRig(t)
	b.machine.maxTombstones = 0
	b.cite()
	b.commit(put("old/a"))
	b.comeAndGo("gone")
	branch := b.branchAt("paper", put("old/a"), put("new"), put("unwanted"))
	err := b.mergeBranch(branch, theirs)
	if b.wantLost(err, inDoubt, "new", "unwanted"); strings.Contains(err.Message, `"ours"`) {
		t.Errorf("the advice is: %v", err)
	}
	b.writeTo(branch, put("new"), del("unwanted"))
	b.wantCode(b.mergeBranch(branch, theirs), "")
}
