package namespace

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// implicitCommit is a large commit that waits for Advances.
type implicitCommit struct {
	*rig
	commit *pb.Command
}

// implicit stages changes as a gateway would, and commits them.
func (b *rig) implicit(changes ...*pb.Change) implicitCommit {
	ref := b.apply(&pb.Command{Op: &pb.Command_Begin{Begin: &pb.Begin{Kind: pb.Transaction_KIND_IMPLICIT, LifeMs: 1000, ExactConditions: true}}}).Outcome.Transaction
	for piece := range slices.Chunk(changes, schema.MaxPieceChanges) {
		b.wantVersion(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Commit{Commit: &pb.Commit{Transaction: ref, Changes: piece}}}), 0)
	}
	s := implicitCommit{b, &pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: &pb.CommitTransaction{Transaction: ref}}}}
	b.wantCode(b.apply(s.commit).Error, errs.Unknown)
	return s
}

func (s implicitCommit) advance() {
	s.t.Helper()
	if s.apply(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}}); s.work > 2*piecesPerEntry*pieceWork {
		s.t.Fatalf("one entry did %d of work", s.work)
	}
	s.restart()
}

// finish calls `between` before each piece of the work, and returns the commit's answer.
func (s implicitCommit) finish(between func(round int)) *pb.Result {
	s.t.Helper()
	for round := range 500 {
		between(round)
		s.advance()
		if result := s.apply(s.commit); !result.Error.GetInProgress() {
			return result
		}
	}
	s.t.Fatalf("the commit never catches up, and has %d stale paths", len(s.machine.header.StagedCommit.GetStale()))
	return nil
}

func thousandPuts(folder, content string) (changes []*pb.Change) {
	for i := range 1000 {
		changes = append(changes, put(fmt.Sprint(folder, i), content))
	}
	return changes
}

func wholeFolder(change *pb.Change) *pb.Change {
	change.Change.Recursive = true
	return change
}

func TestALargeCommitHoldsUpOnlyThoseWhoOutrunIt(t *testing.T) {
	b, held := newRig(t), 0
	b.reserve(&pb.Reserve{Lease: b.lease, NeedBytes: 1 << 30})
	b.commit(thousandPuts("a/", "first")...)
	result := b.implicit(wholeFolder(cp("a/", "b/", false))).finish(func(round int) {
		content := fmt.Sprint(round)
		for _, changes := range [][]*pb.Change{{put("a/small", content)}, thousandPuts("elsewhere/", content), {put("b/0", content)}} {
			b.wantCode(b.commit(changes...).Error, "")
		}
		if refusal := b.commit(thousandPuts("a/", content)...).Error; refusal != nil {
			if held++; refusal.Code != errs.Overloaded || !refusal.InProgress || refusal.Settled {
				t.Fatalf("the rival is not told to ask again: %v", refusal)
			}
		}
	})
	if result.Error != nil || held == 0 {
		t.Fatalf("got %v, with the rival held up %d times", result, held)
	}
}

func TestThousandsOfCopiesOfAFileThatKeepsChangingAreAllOfItsLastVersion(t *testing.T) {
	b, last, admitted := newRig(t), "", 0
	copies, others := []*pb.Change{wholeFolder(cp("a/", "b/", false))}, thousandPuts("a/", "other")[:10]
	for i := range 3000 {
		copies = append(copies, cp("hot", fmt.Sprint("copies/", i), false))
	}
	rewrite := func(changes ...*pb.Change) bool {
		if b.commit(append(changes, put("hot", last+"x"))...).Error != nil {
			return false
		}
		last += "x"
		return true
	}
	rewrite(others...)
	// The others are planned again first, which makes room for "hot" to change when only some of its copies are done.
	result := b.implicit(copies...).finish(func(int) {
		if halfDone := len(b.machine.header.StagedCommit.GetReplannedTo()) > 0; !rewrite(others...) && rewrite() && halfDone {
			admitted++
		}
	})
	b.wantCode(result.Error, "")
	files := b.ask(&pb.Query{Op: &pb.Query_List{List: &pb.List{Prefix: "copies/", Limit: 10_000}}}).Listing.Files
	if len(files) != 3000 || admitted == 0 {
		t.Fatalf("there are %d copies, and their source changed %d times while they were half done", len(files), admitted)
	}
	for _, file := range files {
		if file.Size != uint64(len(last)) {
			t.Fatalf("%s has %d bytes, and its source had %d", file.Path, file.Size, len(last))
		}
	}
}

func TestAConditionCoversAFileThatJoinsALargeCopyAfterItsCheck(t *testing.T) {
	b, joined := newRig(t), false
	for i := range 5 {
		b.commit(thousandPuts(fmt.Sprint("a/", i, "/"), "first")...)
	}
	b.commit(put("b/ late", "taken"))
	result := b.implicit(ifVersion(0, wholeFolder(cp("a/", "b/", false)))).finish(func(int) {
		if l := b.machine.header.StagedCommit; l != nil && checked(l, "b/ late") {
			joined = b.commit(put("a/ late", "new")).Error == nil
		}
	})
	if !joined {
		t.Fatal("the check was never seen half done")
	}
	b.wantCode(result.Error, errs.Conflict)
}

// Its client knows of no transaction, and would take not_found for news of its paths.
func TestALargeCommitWhosePiecesHaveExpiredIsUnavailable(t *testing.T) {
	b := newRig(t)
	ref := b.apply(&pb.Command{Op: &pb.Command_Begin{Begin: &pb.Begin{Kind: pb.Transaction_KIND_IMPLICIT, LifeMs: 1000}}}).Outcome.Transaction
	b.nowMs += 2000
	result := b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: &pb.CommitTransaction{Transaction: ref}}})
	if e := result.Error; e.GetCode() != errs.Unavailable || !e.Settled {
		t.Fatalf("got %v", result)
	}
}
