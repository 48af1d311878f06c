package mirror_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/mirror"
)

func (s site) write(branch string, changes ...client.Change) {
	s.t.Helper()
	s.must(s.Transaction("tiles", branch).Publish(s.t.Context(), changes, client.PublishOptions{}))
}

func (s site) merge(branch string, options client.PublishOptions) (code string) {
	_, err := s.Transaction("tiles", branch).Commit(s.t.Context(), options)
	return client.Code(err)
}

func TestAMirroredBranchMeetsTheConflictsThatItsSourcesWould(t *testing.T) {
	from, to := newPair(t)
	from.commit(put("raw", "1"), put("old/a", "1"), put("array/zarr.json", "{}"))
	from.branch("moves", client.Move("raw", "final"))
	from.branch("conditional", put("final", "2").IfAbsent())
	from.branch("empties", client.Delete("old/").Recursive())
	from.write("empties", folder("m", 1000)...) // The folder is on the next page.
	from.branch("restores", client.Restore("", "v1"))
	from.branch("replaces", client.Delete("array/zarr.json"))
	from.branch("withdraws", put("final", "2"))
	from.write("withdraws", client.Delete("final"))
	from.branch("answers", put("final", "2"))
	from.commit(put("final", "3"), put("old/b", "3"), put("array/c/0", "3"))
	from.merge("answers", client.PublishOptions{})
	from.write("answers", put("final", "2 and 3"))
	to.bring(from)
	for _, s := range []site{from, to} {
		for branch, options := range map[string]client.PublishOptions{
			"moves": {OnConflict: client.Theirs}, "conditional": {OnConflict: client.Ours}, "empties": {}, "restores": {}, "replaces": {}, "withdraws": {},
		} {
			if code := s.merge(branch, options); code != client.Conflict {
				t.Errorf("the merge of %s gives %q", branch, code)
			}
		}
		if code := s.merge("answers", client.PublishOptions{}); code != "" {
			t.Errorf("a conflict that has been answered gives %q", code)
		}
	}
	to.wantClean()
}

func TestABranchThatIsMadeAnewAfterItWasListedComesWithItsNewBase(t *testing.T) {
	from, to := newPair(t)
	from.commit(put("a", "1"))
	from.branch("draft", put("b", "first"))
	from.commit(put("a", "2"))
	anew := sync.OnceFunc(func() {
		must(t, from.Transaction("tiles", "draft").Abort(t.Context()))
		from.branch("draft", put("c", "second"))
	})
	to.bring(from.through(func(method string, send func() (*http.Response, error)) (*http.Response, error) {
		if method == "Feed" && to.describe().Branches == 1 {
			anew()
		}
		return send()
	}))
	branches, err := to.ListBranches(t.Context(), "tiles")
	if must(t, err); len(branches) != 1 || branches[0].Base != 2 || branches[0].Changes != 1 {
		t.Errorf("the branches are %+v", branches)
	}
}

func TestARepeatSucceedsOnlyIfTheMirrorHasTheSourcesBranchesAsTheyAre(t *testing.T) {
	from, to := newPair(t)
	from.branch("draft", put("a", "1"))
	to.bring(from)
	to.bring(from)
	from.branch("late", put("a", "1"))
	_, err := once(t.Context(), from, to)
	wantError(t, err, client.Conflict, "is finished")
	must(t, from.Transaction("tiles", "late").Abort(t.Context()))
	from.write("draft", put("a", "2"))
	_, err = once(t.Context(), from, to)
	wantError(t, err, client.Conflict, "is finished")
}

func TestAMirrorIsRefusedANameThatLeavesNoRoomForItsSnapshots(t *testing.T) {
	from, to := newPair(t)
	from.snapshot(strings.Repeat("s", 56))
	_, err := mirror.Once(t.Context(), mirror.Options{From: from.Client, To: to.Client, Source: "tiles", Name: "tiles-2"})
	wantError(t, err, client.Invalid, "shorter name")
}
