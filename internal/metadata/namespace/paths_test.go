package namespace

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func (b *rig) list(ref string, list *pb.List) (paths []string, answer *pb.Answer) {
	answer = b.ask(&pb.Query{Ref: ref, Op: &pb.Query_List{List: list}})
	for _, file := range answer.Listing.GetFiles() {
		paths = append(paths, file.Path)
	}
	return paths, answer
}

func TestSeveralPathsAreLookedUpAtOnce(t *testing.T) {
	b, _ := branched(t, 2)
	paths, answer := b.list("work", &pb.List{Paths: []string{"d/0001", "absent", "d", "d/0000"}})
	if !slices.Equal(paths, []string{"d/0001", "d/0000"}) || answer.Listing.Files[0].Etag != b.locate("work", "d/0001").Located.File.Etag {
		t.Errorf("got %v", answer)
	}
	for _, refused := range [][]string{{"d/"}, {""}, slices.Repeat([]string{"a"}, maxPathsLookedUp+1)} {
		_, answer = b.list("work", &pb.List{Paths: refused})
		b.wantCode(answer.Error, errs.Invalid)
	}
}

func TestAFileThatCameAndWentSinceAStateIsAConflict(t *testing.T) {
	b, _ := branched(t, 2)
	_, first := b.list("work", &pb.List{Paths: []string{"d/0000"}})
	state := first.Listing.State
	b.wantVersion(b.writeToBranch(cp("d/0000", "e/a", true)), 0)
	b.wantVersion(b.writeToBranch(cp("e/a", "d/0000", true)), 0)
	for code, lists := range map[string][]*pb.List{
		errs.Conflict: {{Paths: []string{"e/a"}, From: state}, {Prefix: "e/", From: state}},
		"":            {{Paths: []string{"d/0001", "f"}, From: state}, {Prefix: "f/", From: state}, {Paths: []string{"e/a"}}},
	} {
		for _, list := range lists {
			_, answer := b.list("work", list)
			b.wantCode(answer.Error, code)
		}
	}
}

func TestAFolderThatHoldsOnlyMarkersIsNotListed(t *testing.T) {
	b := newRig(t)
	for _, marker := range []string{"a/", "b/", "b/c/", "d/", "d/e/", "f/"} {
		b.wantCode(b.commit(asObject(put(marker))).Error, "")
	}
	b.wantCode(b.commit(put("0"), put("d/z")).Error, "")
	for prefix, want := range map[string][]string{"": {"0", "d/"}, "b/": nil, "d/": {"d/z"}} {
		var got []string
		for list, more := (&pb.List{Prefix: prefix, Limit: 1}), true; more; more = len(list.From) > 0 {
			paths, answer := b.list("", list)
			got, list.From = append(got, paths...), answer.Listing.Next
		}
		if !slices.Equal(got, want) {
			t.Errorf("%q holds %q, want %q", prefix, got, want)
		}
	}
}
