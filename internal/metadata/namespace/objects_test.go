package namespace

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func asObject(change *pb.Change) *pb.Change {
	change.Object = &pb.Object{Etag: "etag"}
	return change
}

// objects lists one entry to a page, so that every entry is also a place to go on from.
func (b *rig) objects(list *pb.ListObjects) (entries []string) {
	for list.Limit = 1; ; {
		answer := b.ask(&pb.Query{Op: &pb.Query_ListObjects{ListObjects: list}})
		b.wantCode(answer.Error, "")
		for _, e := range answer.Objects.Entries {
			marks := map[bool]string{true: "-"}[e.Deleted] + map[bool]string{true: "*"}[e.Latest]
			entries = append(entries, fmt.Sprintf("%s@%d%s", e.File.Path, e.File.Version, marks))
		}
		if !answer.Objects.More {
			return entries
		}
		list.After, list.AfterVersion = answer.Objects.After, answer.Objects.AfterVersion
	}
}

func TestObjectsAreListedByAnyDelimiterAndWithTheirVersions(t *testing.T) {
	b := newRig(t)
	b.wantVersion(b.commit(put("a-1", "1"), put("a-2", "2"), put("a/x", "3"), asObject(put("b/")), put("b/y", "4"), put("gone/z", "5")), 1)
	b.wantVersion(b.commit(put("a-1", "6"), del("gone/z"), asObject(del("b/"))), 2)
	b.wantVersion(b.commit(del("a-1")), 3)
	b.wantVersion(b.commit(put("a-1", "7")), 4)
	for want, list := range map[string]*pb.ListObjects{
		"a-1@4 a-2@1 a/x@1 b/y@1": {},
		"a-1@4 a-2@1 a/@0 b/@0":   {Delimiter: "/"},
		"a-@0 a/x@1":              {Prefix: "a", Delimiter: "-"},
		"a/x@1 b/y@1":             {After: "a-2"},
		"a-1@4* a-1@3- a-1@2 a-1@1 a-2@1* a/x@1* b/@2-* b/@1 b/y@1* gone/z@2-* gone/z@1": {Versions: true},
		"a-2@1* a/@0 b/@0 gone/@0": {Versions: true, Delimiter: "/", After: "a-1"},
	} {
		if got := strings.Join(b.objects(list), " "); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestAFolderMarkerIsNoFileToOtherDoorsAndGoesWithItsFolder(t *testing.T) {
	b := newRig(t)
	b.wantCode(b.commit(put("a/")).Error, errs.Invalid)
	b.wantCode(b.commit(asObject(put("a/", "bytes"))).Error, errs.Invalid)
	b.wantVersion(b.commit(asObject(put("a/")), put("a/x", "1")), 1)
	b.wantCode(b.locate("", "a/").Error, errs.Invalid)
	for _, list := range []*pb.List{{Recursive: true}, {Prefix: "a/"}} {
		files := b.ask(&pb.Query{Op: &pb.Query_List{List: list}}).Listing.Files
		if len(files) != 1 || files[0].Path != "a/x" {
			t.Errorf("%v gave %v", list, files)
		}
	}
	move := func(from, to string) *pb.Change {
		change := cp(from, to, true)
		change.Change.Recursive = true
		return change
	}
	b.wantVersion(b.commit(move("a/", "b/")), 2)
	moved := b.objects(&pb.ListObjects{})
	b.wantVersion(b.commit(move("b/", "")), 3)
	if got := slices.Concat(moved, b.objects(&pb.ListObjects{})); !slices.Equal(got, []string{"b/@2", "b/x@2", "x@3"}) {
		t.Errorf("got %v", got)
	}
}

func (b *rig) beginWith(begin *pb.Begin) string {
	result := b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: begin}})
	b.wantCode(result.Error, "")
	return result.Outcome.Transaction
}

func (b *rig) writeInto(ref string, change *pb.Change) *pb.Result {
	command := b.request(three(), change)
	if command.GetCommit().Transaction = ref; change.Reuse != pb.Reuse_REUSE_HINT {
		command.GetCommit().Packs = nil
	}
	return b.apply(command)
}

func reusing(reuse pb.Reuse, change *pb.Change) *pb.Change {
	change.Reuse = reuse
	return change
}

func TestAnUploadHoldsItsPartsAndNeverCommits(t *testing.T) {
	b := newRig(t)
	upload := b.beginWith(&pb.Begin{LifeMs: 1000, Upload: &pb.Upload{Path: "big"}})
	b.wantVersion(b.writeInto(upload, asObject(put("00001", "one"))), 0)
	b.wantCode(b.writeInto(upload, put("native", "x")).Error, errs.Invalid)
	b.wantCode(b.locate(upload, "00001").Error, errs.Invalid)
	commit := &pb.Command_CommitTransaction{CommitTransaction: &pb.CommitTransaction{Transaction: upload}}
	b.wantCode(b.apply(&pb.Command{Request: b.newID(), Op: commit}).Error, errs.Invalid)

	if result := b.writeInto("", reusing(pb.Reuse_REUSE_STAGED, put("big", "one", "never sent"))); !result.Error.GetSendBytes() {
		t.Errorf("a block with no row gave %v", result)
	}
	b.tell(1, 1, true)
	if result := b.writeInto("", reusing(pb.Reuse_REUSE_STAGED, put("big", "one"))); !result.TooLarge {
		t.Errorf("a degraded part did not wait to be mended: %v", result)
	}
	b.tell(1, 1, false)
	b.wantVersion(b.writeInto("", reusing(pb.Reuse_REUSE_STAGED, put("big", "one"))), 1)
	b.tell(1, 1, true)
	b.wantVersion(b.writeInto("", reusing(pb.Reuse_REUSE_COMMITTED, put("copy", "one"))), 2)
	for node := range uint32(3) {
		b.tell(node+1, 2, false)
	}
	b.wantCode(b.writeInto("", reusing(pb.Reuse_REUSE_COMMITTED, put("lost", "one"))).Error, errs.Damaged)
}

func TestPartsKeepTheTransactionOfTheirUploadAlive(t *testing.T) {
	b := newRig(t)
	into := b.beginWith(&pb.Begin{LifeMs: 1000})
	upload := b.beginWith(&pb.Begin{LifeMs: 60_000, Upload: &pb.Upload{Path: "big", Transaction: into}})
	for i := range 3 {
		b.nowMs += 900
		b.wantVersion(b.writeInto(upload, asObject(put(fmt.Sprint(i)))), 0)
	}
	b.wantVersion(b.writeInto(into, put("small")), 0)
	b.apply(&pb.Command{Op: &pb.Command_Abort{Abort: &pb.Abort{Transaction: into}}})
	b.wantCode(b.writeInto(upload, asObject(put("3"))).Error, errs.NotFound)
}

func TestOnlyOneWriteInATransactionWinsOnAnEtag(t *testing.T) {
	b := newRig(t)
	txn := b.beginWith(&pb.Begin{LifeMs: 1000})
	b.wantVersion(b.writeInto(txn, put("a", "first")), 0)
	seen := b.locate(txn, "a").Located.File.Etag
	for i, want := range []string{"", errs.Conflict} {
		change := put("a", fmt.Sprint(i))
		change.IfEtag = seen
		b.wantCode(b.writeInto(txn, change).Error, want)
	}
}

func TestASealThatWantsNoFilesIsDecidedInTheLog(t *testing.T) {
	b := newRig(t)
	seal := func() *varvepb.Error {
		return b.apply(&pb.Command{Op: &pb.Command_Seal{Seal: &pb.Seal{IfEmpty: true}}}).Error
	}
	b.beginWith(&pb.Begin{LifeMs: 1000, Upload: &pb.Upload{Path: "big"}})
	b.commit(put("a", "1"))
	b.wantCode(seal(), errs.Conflict)
	b.commit(del("a"))
	b.wantCode(seal(), "")
}
