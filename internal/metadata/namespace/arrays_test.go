package namespace

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func puts(paths ...string) (changes []*pb.Change) {
	for _, path := range paths {
		changes = append(changes, put(path))
	}
	return changes
}

func removing(folder string) *pb.Change {
	change := del(folder)
	change.Change.Recursive = true
	return change
}

// withArrays has a group with an array of each format, and the branch "work", to which it makes some writes.
func (b *rig) withArrays(writes ...*pb.Change) *rig {
	b.commit(puts("g/zarr.json", "g/a/zarr.json", "g/a/c/0/0", "g/b/.zarray", "g/b/0.0")...)
	b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: &pb.Begin{Branch: "work"}}})
	for _, change := range writes {
		b.wantVersion(b.writeToBranch(change.CloneVT()), 0)
	}
	return b
}

func (b *rig) wantConflicts(result *pb.Result, want ...string) {
	b.t.Helper()
	var got []string
	for _, listed := range result.Error.GetPaths() {
		got = append(got, listed.Path)
	}
	if !slices.Equal(got, want) || len(want) == 0 && result.Error != nil {
		b.t.Fatalf("got %v, want conflicts on %q", result, want)
	}
}

// The other commit comes before the merge, or after any number of its pieces.
func TestChunksAreNeverCommittedUnderMetadataThatTheyWereNotWrittenFor(t *testing.T) {
	const array, chunk = "g/a/zarr.json", "g/a/c/1/0"
	type changes = []*pb.Change
	for name, c := range map[string]struct {
		mine, others changes
		how          string
		want         []string
	}{
		"a replaced array":          {puts(chunk), puts(array), "", []string{array}},
		"one of format 2":           {puts("g/b/1.0"), puts("g/b/.zarray"), "", []string{"g/b/.zarray"}},
		"one of another format":     {puts("g/b/1.0"), puts("g/b/zarr.json"), "", []string{"g/b/zarr.json"}},
		"a removed array":           {puts(chunk), changes{del(array), del("g/a/c/0/0")}, "", []string{array}},
		"a new array":               {puts("new/c/0"), puts("new/zarr.json"), "", []string{"new/zarr.json"}},
		"a deleted chunk":           {changes{del("g/a/c/0/0")}, puts(array), "", []string{array}},
		"ours":                      {puts(chunk), puts(array), ours, []string{array}},
		"theirs":                    {puts(chunk), puts(array), theirs, []string{array}},
		"theirs, and both replace":  {puts(array, chunk), puts(array), theirs, []string{array}},
		"chunks first, folder gone": {changes{removing("g/a/"), put(array)}, puts(chunk), "", []string{chunk}},
		"chunks first, files gone":  {changes{del(array), put(array)}, puts(chunk), "", []string{array}},
		"chunks first, overwritten": {puts(array, "g/a/c/0/0"), puts(chunk), "", []string{array}},
		"chunks first, ours":        {puts(array, "g/a/c/0/0"), puts(chunk), ours, []string{array}},
		"chunks first, theirs":      {puts(array, "g/a/c/0/0"), puts(chunk), theirs, []string{array}},
		"the same chunk, theirs":    {puts(array, chunk), puts(chunk), theirs, []string{array}},
		"the same chunk, ours":      {puts(array, chunk), puts(chunk), ours, nil},
		"folder gone, theirs":       {changes{removing("g/a/"), put(array)}, puts(chunk), theirs, []string{array}},
		"ours, and both append":     {puts(array, chunk), puts(array, "g/a/c/2/0"), ours, []string{array}},
		"ours, beside a group":      {puts("g/zarr.json", "g/notes.txt"), puts(chunk), ours, []string{"g/zarr.json"}},
		"ours, a removed group":     {changes{del("g/zarr.json")}, puts(chunk), ours, []string{"g/zarr.json"}},
		"chunks first, then a grid": {puts(array), puts(chunk), "", []string{array}},
		"a grid, ours":              {puts(array), puts(chunk), ours, []string{array}},
		"only the group":            {puts("g/zarr.json"), puts(chunk, "g/new/c/0", "g/new/zarr.json"), "", nil},
		"two regions":               {puts(chunk), puts("g/a/c/2/0"), "", nil},
		"another array":             {puts(chunk), puts("g/b/.zarray", "g/ab/zarr.json", "g/a/notzarr.json"), "", nil},
		"the group":                 {puts(chunk, "g/b/1.0", "g/new/zarr.json", "g/new/c/0"), puts("g/zarr.json", "zarr.json"), "", nil},
		"the group, by both":        {puts("g/zarr.json", chunk), puts("g/zarr.json", "g/b/1.0"), ours, nil},
	} {
		t.Run(name, func(t *testing.T) {
			for pieces := -1; ; pieces++ {
				b := newRig(t).withArrays(c.mine...)
				merge := &pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: &pb.CommitTransaction{Transaction: "work", OnConflict: c.how}}}
				if pieces >= 0 {
					// The stores are asked last, so it still waits when all has been checked.
					b.machine.pieceWork, merge.GetCommitTransaction().AskAgain = 1, true
					b.wantInProgress(b.apply(merge))
				}
				for range pieces {
					b.apply(advancing())
				}
				checked := b.machine.Progress().Asking
				other := b.request(three(), c.others...).CloneVT() // Applying may change it.
				b.wantVersion(b.apply(other), 2)
				b.leadToRest(nil)
				if b.wantConflicts(b.apply(merge), c.want...); checked {
					return
				}
			}
		})
	}
}

func TestAnAppendKeepsTheChunksThatCameFirstOnceItsMetadataIsWrittenAgain(t *testing.T) {
	b := newRig(t).withArrays(puts("g/a/zarr.json", "g/a/c/1/0")...)
	b.commit(put("g/a/c/0/1"))
	b.wantConflicts(b.mergeWith(ours), "g/a/zarr.json")
	b.wantVersion(b.writeToBranch(put("g/a/zarr.json")), 0)
	b.wantVersion(b.mergeWith(ours), 3)
	b.wantCode(b.locate("", "g/a/c/0/1").Error, "")
}

func TestOursReplacesAnArrayWhoseFolderWasDeleted(t *testing.T) {
	b := newRig(t).withArrays(removing("g/a/"), put("g/a/zarr.json"), put("g/a/c/1/0"))
	b.wantVersion(b.commit(put("g/a/zarr.json"), del("g/a/c/0/0"), put("g/a/c/0/1")), 2)
	b.wantVersion(b.mergeWith(ours), 3)
	for path, want := range map[string]string{"g/a/c/0/0": errs.NotFound, "g/a/c/1/0": "", "g/a/c/0/1": errs.NotFound} {
		b.wantCode(b.locate("", path).Error, want)
	}
}

func TestToWriteAnArraysMetadataAgainAnswersItsConflict(t *testing.T) {
	b := newRig(t).withArrays(put("g/a/c/1/0"))
	for range 2 {
		b.commit(puts("g/a/zarr.json", "g/a/c/2/0")...)
		b.wantConflicts(b.merge(), "g/a/zarr.json")
		b.wantVersion(b.writeToBranch(put("g/a/zarr.json")), 0)
	}
	b.wantVersion(b.merge(), 4)
}

func TestALargeCommitToArraysEndsThoughTheirGroupChangesAtEveryPiece(t *testing.T) {
	b := newRig(t).withArrays()
	for i := range 50 {
		b.writeToBranch(puts(fmt.Sprintf("g/%d/zarr.json", i), fmt.Sprintf("g/%d/c/0", i))...)
	}
	b.machine.pieceWork = 40
	merge := b.committing("work")
	for pieces := 0; b.apply(merge).Error.GetInProgress(); pieces++ {
		if b.apply(advancing()); pieces > 200 {
			t.Fatal("the check does not end")
		}
		b.commit(put("g/zarr.json"))
	}
	b.wantConflicts(b.apply(merge))
}

func TestAtLevelZeroConflictsGoByPathAlone(t *testing.T) {
	b := newRigAt(t, level.Zero).withArrays(put("g/a/c/1/0"), del("g/b/.zarray"))
	b.commit(puts("g/a/zarr.json", "g/b/1.0")...)
	b.wantConflicts(b.merge())
}
