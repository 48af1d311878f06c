package namespace

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// reviewed returns the paths of all pages of a review, in order.
func reviewed(rows *tables.Reader, header *pb.Header, ref string, work int) (paths []string) {
	for next := (&pb.Review{}); next != nil; {
		page, err := query{rows: rows, header: header, scratch: &QueryScratch{}}.review(ref, next, work)
		mustHold(err)
		for _, each := range page.Contested {
			if !each.Doubted {
				paths = append(paths, each.Path)
			}
		}
		next = page.Next
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// wantContested holds both the review of the branch and its merge to some paths.
func (b *rig) wantContested(want ...string) {
	b.t.Helper()
	rows := b.db.View(b.group)
	defer rows.Close()
	for _, work := range []int{1, reviewWork} {
		if got := reviewed(rows, schema.ReadHeader(rows), "work", work); !slices.Equal(got, want) {
			b.t.Fatalf("the review marks %q, want %q", got, want)
		}
	}
	b.wantConflicts(b.merge(), want...)
}

func deletingIfThere(path string) *pb.Change {
	change := del(path)
	change.Change.GetDelete().MissingOk = true
	return change
}

func TestAConflictListsThePathsBeyondADegradedPack(t *testing.T) {
	b := newRig(t).withArrays(put("a", "mine"), put("c", "mine"), removing("g/b/"))
	degraded := b.request([]uint32{4, 5, 6}, put("b", "degraded"))
	degraded.GetCommit().Transaction = "work"
	b.wantVersion(b.apply(degraded), 0)
	b.commit(puts("a", "b", "c", "g/b/new")...)
	b.tell(4, 1, true)
	b.wantContested("a", "b", "c", "g/b/new")
}

func TestToDeleteAnAbsentPathIsAWriteThatCanConflict(t *testing.T) {
	b := newRig(t).withArrays(deletingIfThere("g/a/c/1/0"), put("g/a/c/2/0"))
	b.commit(put("g/a/c/1/0"))
	b.wantContested("g/a/c/1/0")
	if b.wantVersion(b.mergeWith(ours), 3); b.locate("", "g/a/c/1/0").Error == nil {
		t.Fatal(`"ours" has left the other side's chunk`)
	}
}

func TestAReviewMarksWhatNoDiffShows(t *testing.T) {
	b := newRig(t).withArrays(put("g/zarr.json"), put("came-and-went"), put("g/a/zarr.json"), put("g/b/1.0"))
	b.commit(puts("g/zarr.json", "came-and-went", "g/a/c/5/5", "g/b/.zarray")...)
	b.commit(del("came-and-went"))
	b.wantContested("came-and-went", "g/a/zarr.json", "g/b/.zarray", "g/zarr.json")
	b.writeToBranch(puts("came-and-went", "g/zarr.json", "g/b/.zarray")...)
	b.wantContested("g/a/zarr.json")
}

func TestToTakeBackOnesOwnFileLeavesTheOtherSides(t *testing.T) {
	const draft, old = "g/b/0.0", "g/a/c/0/0"
	for i, c := range []struct{ write, takeBack *pb.Change }{
		{cp(draft, "result", true), del("result")},
		{cp(draft, "result", true), cp("result", "result-2", true)},
		{cp(draft, old, true), del(old)},
		{put("result"), del("result")},
		{put(old), cp(old, "mine", true)},
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			b, path := newRig(t).withArrays(c.write), c.write.Change.Path
			b.commit(put(path, "theirs"))
			b.wantContested(path)
			b.wantVersion(b.writeToBranch(c.takeBack), 0)
			b.wantVersion(b.writeToBranch(deletingIfThere(path)), 0)
			b.wantVersion(b.mergeWith(theirs), 3)
			if got := b.locate("", path); got.Located.GetFile().GetVersion() != 2 {
				t.Fatalf("the other side's file is %v", got)
			}
		})
	}
}

func TestAnAnsweredConflictOnAnArrayCoversNoLaterChunk(t *testing.T) {
	b := newRig(t).withArrays(puts("g/a/zarr.json", "g/a/c/0/0")...)
	for _, other := range []string{"g/a/zarr.json", "g/a/c/1/0", "g/a/c/2/0"} {
		b.commit(put(other))
		b.wantContested("g/a/zarr.json")
		b.writeToBranch(put("g/a/zarr.json"))
	}
	b.wantContested()
}

func TestAChangeToAGroupsMetadataEndsSoonThoughItsArraysAreLargeAndMoreKeepComing(t *testing.T) {
	b := newRig(t).withArrays(put("g/zarr.json"))
	for i := range 500 {
		b.commit(put(fmt.Sprint("g/a/c/", i, "/0")))
	}
	merge := b.committing("work")
	b.machine.pieceWork, merge.GetCommitTransaction().AskAgain = 1, true
	b.wantInProgress(b.apply(merge))
	b.machine.pieceWork = 40
	for pieces := 0; !b.machine.Progress().Asking; pieces++ {
		b.commit(puts(fmt.Sprint("g/", pieces, "/c/0"), fmt.Sprint("g/", pieces, "/zarr.json"))...)
		if b.apply(advancing()); pieces > 10 {
			t.Fatal("the check does not end")
		}
	}
	b.leadToRest(nil)
	b.wantConflicts(b.apply(merge))
}

func TestAFeedTellsNoShallowGuard(t *testing.T) {
	b := newRig(t).withArrays(puts("g/zarr.json", "x")...)
	b.commit(put("x"))
	b.wantContested("x")
	feed := b.ask(&pb.Query{Op: &pb.Query_Feed{Feed: &varvepb.FeedRequest{After: 1, SkipTo: "work"}}}).Feed
	if change := feed.Versions[0].Changes[0]; change.File.Path != "g/zarr.json" || change.Merge.Claimed {
		t.Fatalf("it tells %v", change)
	}
}

func TestTheirsKeepsNoChunkInAnArrayThatItRemovesAtAnyLevelThatKnowsArrays(t *testing.T) {
	for _, atLevel := range []uint32{level.One, level.Two} {
		b := newRigAt(t, atLevel).withArrays(removing("g/b/"))
		b.commit(put("g/b/1.0"))
		b.wantConflicts(b.mergeWith(theirs), "g/b/.zarray")
	}
}
