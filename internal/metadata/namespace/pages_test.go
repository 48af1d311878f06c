package namespace

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// pager reads d/ on the branch "work", two paths at a time.
type pager func() (paths []string, more bool, err *errs.Error)

func pagers() map[string]func(*rig) pager {
	return map[string]func(*rig) pager{
		"list": func(b *rig) pager {
			list := &pb.List{Prefix: "d/", Limit: 2}
			return func() (paths []string, more bool, err *errs.Error) {
				answer := b.ask(&pb.Query{Ref: "work", Op: &pb.Query_List{List: list}})
				for _, file := range answer.Listing.GetFiles() {
					paths = append(paths, file.Path)
				}
				list.From = answer.Listing.GetNext()
				return paths, len(list.From) > 0, answer.Error
			}
		},
		"diff": func(b *rig) pager {
			diff := &pb.Diff{FromRef: "v0", Prefix: "d/", Limit: 2}
			return func() (paths []string, more bool, err *errs.Error) {
				answer := b.ask(&pb.Query{Ref: "work", Op: &pb.Query_Diff{Diff: diff}})
				for _, difference := range answer.Diff.GetDifferences() {
					paths = append(paths, difference.Path)
				}
				diff.From = answer.Diff.GetNext()
				return paths, len(diff.From) > 0, answer.Error
			}
		},
		"objects": func(b *rig) pager {
			list := &pb.ListObjects{Prefix: "d/", Limit: 2}
			return func() (paths []string, more bool, err *errs.Error) {
				answer := b.ask(&pb.Query{Ref: "work", Op: &pb.Query_ListObjects{ListObjects: list}})
				for _, entry := range answer.Objects.GetEntries() {
					paths = append(paths, entry.File.Path)
				}
				list.After, list.Began = answer.Objects.GetAfter(), answer.Objects.GetBegan()
				return paths, answer.Objects.GetMore(), answer.Error
			}
		},
	}
}

func TestAllPagesOfABranchAreOfOneState(t *testing.T) {
	for name, c := range map[string]struct {
		between func(*rig)
		code    string
	}{
		"a listed file moves ahead": {func(b *rig) { b.wantVersion(b.writeToBranch(cp("d/0000", "d/9", true)), 0) }, errs.Conflict},
		"a file moves behind":       {func(b *rig) { b.wantVersion(b.writeToBranch(cp("d/0005", "d/0", true)), 0) }, errs.Conflict},
		"the name is used again": {func(b *rig) {
			b.wantVersion(b.merge(), 1)
			b.wantVersion(b.commit(del("d/0005")), 2)
			b.wantVersion(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: &pb.Begin{Branch: "work"}}}), 2)
		}, errs.Conflict},
		"listed files move away": {func(b *rig) { b.wantVersion(b.writeToBranch(cp("d/0000", "e/0", true), del("d/0001")), 0) }, ""},
		"the head moves":         {func(b *rig) { b.wantVersion(b.commit(put("d/9")), 1) }, ""},
	} {
		for kind, newPager := range pagers() {
			t.Run(name+"/"+kind, func(t *testing.T) {
				b, written := branched(t, 6)
				next := newPager(b)
				got, more, err := next()
				for c.between(b); more; {
					var paths []string
					paths, more, err = next()
					got = append(got, paths...)
				}
				if err == nil && !slices.EqualFunc(got, written, func(path string, c *pb.Change) bool { return path == c.Change.Path }) {
					t.Fatalf("the pages show %v, which the branch never had", got)
				}
				b.wantCode(err, c.code)
			})
		}
	}
}

func TestAFolderIsNotCalledEmptyIfItsFileMovesBehindTheSearch(t *testing.T) {
	b, written := branched(t, 50)
	for _, change := range written[:49] {
		b.wantVersion(b.writeToBranch(del(change.Change.Path)), 0)
	}
	remove := del("d/")
	remove.Change.Recursive, b.machine.pieceWork = true, 4
	command := b.request(three(), remove)
	command.GetCommit().Transaction = "work"
	result := b.apply(command)
	if result.SeekFrom == "" {
		t.Fatalf("the search took one entry: %v", result)
	}
	for b.wantVersion(b.writeToBranch(cp("d/0049", "d/0", true)), 0); result.SeekFrom != ""; result = b.apply(command) {
		command.GetCommit().SeekFrom = result.SeekFrom
	}
	b.wantCode(result.Error, errs.Unavailable)
	b.wantVersion(b.writeToBranch(remove), 0)
}

func TestTheSearchOfALargeFolderDoesNotPlanItsChangeAgainAtEachStep(t *testing.T) {
	b, written := branched(t, 300)
	for _, change := range written {
		b.wantVersion(b.writeToBranch(del(change.Change.Path)), 0)
	}
	remove := del("d/")
	remove.Change.Recursive, b.machine.pieceWork = true, 50
	command := b.request(three(), remove)
	command.GetCommit().Transaction = "work"
	for step := 0; ; step++ {
		result := b.apply(command)
		// The first step and the last plan the change.
		pieces := 1
		if step == 0 || result.SeekFrom == "" {
			pieces += piecesPerEntry
		}
		if b.work > (pieces+1)*b.machine.pieceWork {
			t.Fatalf("step %d did %d of work, in pieces of %d", step, b.work, b.machine.pieceWork)
		}
		if result.SeekFrom == "" {
			b.wantCode(result.Error, errs.NotFound)
			return
		}
		command.GetCommit().SeekFrom = result.SeekFrom
	}
}
