package mirror_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/mirror"
)

// stock makes a history with every kind of commit.
func (s site) stock() {
	s.snapshot("empty")
	s.commit(put("a", "one").WithMetadata(map[string]string{"lab": "7", "unit": "m"}).WithContentType("text/x-tile"), put("b", ""))
	s.commit(put("blocks", strings.Repeat("x", blockBytes)+strings.Repeat("y", blockBytes)+"z"))
	s.snapshot("paper")
	s.commit(put("a", "two"), put("c", "two"))
	s.commit(put("a", "two"))
	s.branch("draft", put("a", "drafted"), client.Delete("b"))
	s.commit(client.Move("blocks", "d/blocks"), client.Delete("b"))
	s.commit(client.Restore("", "v5"))
	s.snapshot("gone")
	must(s.t, s.DeleteSnapshot(s.t.Context(), "tiles", "gone"))
	s.commit(folder("e", 1100)...)
	s.snapshot("wide")
	s.commit(client.Move("e/", "f/").Recursive())
	s.commit(client.Restore("", "paper"))
	s.commit(folder("g", 20)...)
}

func (s site) wantDraft(from site) {
	s.t.Helper()
	wantEqual(s.t, "the branch", from, s, func(s site) []any {
		branches, err := s.ListBranches(s.t.Context(), "tiles")
		must(s.t, err)
		data, _, err := s.Read(s.t.Context(), at("draft", "a"), client.ReadOptions{})
		must(s.t, err)
		changes := collect(s.t, s.Diff(s.t.Context(), "tiles", client.DiffOptions{FromRef: "v4", ToRef: "draft"}))
		return []any{branches[0].Ref, branches[0].Base, branches[0].Author, branches[0].Began, data, changes}
	})
	s.must(s.Transaction("tiles", "draft").Commit(s.t.Context(), client.PublishOptions{OnConflict: client.Ours}))
}

func TestAMirrorHasAllThatItsSourceHasAndEachBlockIsSentOnce(t *testing.T) {
	from, to := newPair(t)
	from.stock()
	// Each of these would stop the import, or lose some of it, if it held from the start.
	limits := client.Settings{QuotaBytes: new(uint64(1000)), MaxStagedBytes: 1 << 20, HardCap: new(true), KeepFor: new(time.Hour), KeepKeysFor: new(time.Hour)}
	from.must(from.UpdateNamespace(t.Context(), "tiles", limits))
	report := to.bring(from)
	if stored := from.describe().StoredBytes; uint64(report.SentBytes) != stored {
		t.Errorf("%d bytes were sent, and the source stores %d", report.SentBytes, stored)
	}
	to.wantSame(from)
	to.wantDraft(from)
	_, err := to.CreateSnapshot(t.Context(), "tiles", "", "gone")
	wantError(t, err, client.Conflict, "never used again")
}

func TestObjectsKeepTheirCutsTheirETagsAndTheirMarkers(t *testing.T) {
	from, to := newPair(t)
	from.s3("PUT", "/plain", "bytes")
	from.s3("PUT", "/kept/", "")
	from.s3("PUT", "/dropped/", "")
	from.s3("DELETE", "/dropped/", "")
	upload := "/parts?uploadId=" + regexp.MustCompile("<UploadId>(.*)</UploadId>").FindStringSubmatch(from.s3("POST", "/parts?uploads", ""))[1]
	parts := ""
	for i, content := range []string{strings.Repeat("p", 5<<20+7), "tail"} {
		etag := from.s3("PUT", fmt.Sprint(upload, "&partNumber=", i+1), content)
		parts += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", i+1, strings.Fields(etag)[0])
	}
	from.s3("POST", upload, "<CompleteMultipartUpload>"+parts+"</CompleteMultipartUpload>")
	to.bring(from)
	to.wantSame(from)
	for _, key := range []string{"?list-type=2", "?versions", "/plain", "/parts?partNumber=2"} {
		wantEqual(t, key, from, to, func(s site) string { return s.s3("GET", key, "") })
	}
}

func TestWhatSnapshotsAndBranchesHaveKeptOfExpiredVersionsComesToo(t *testing.T) {
	from, to := newPair(t)
	from.stock()
	from.keep(2)
	to.bring(from)
	to.wantSame(from)
	to.wantDraft(from)
	for _, name := range []string{"paper", "empty", "wide"} {
		must(t, to.DeleteSnapshot(t.Context(), "tiles", name))
		to.wantClean()
	}
}

func TestARunThatIsKilledAgainAndAgainShowsOnlyWholeVersionsAndGetsThere(t *testing.T) {
	t.Parallel()
	for _, keep := range []uint64{100, 3} {
		t.Run(fmt.Sprint("keeping ", keep), func(t *testing.T) {
			from, to := newPair(t)
			from.stock()
			from.keep(keep)
			for runs, finished := int64(0), false; !finished; runs++ {
				var imports atomic.Int64
				finished = to.bringUntil(from, func() bool { return imports.Add(1) > 1+runs/2 })
				for version := range to.describe().Head + 1 {
					ref := client.VersionRef(version)
					if _, err := to.List(t.Context(), at(ref, ""), client.ListOptions{Limit: 1}); client.Code(err) != client.NotFound {
						wantEqual(t, "the listing of "+ref, from, to, func(s site) []client.File { return s.files(ref) })
					}
				}
				to.wantClean()
			}
			to.keep(keep)
			to.wantSame(from)
			to.wantDraft(from)
		})
	}
}

func TestALargeVersionGoesOnAtItsNextPart(t *testing.T) {
	from, to := newPair(t)
	from.commit(folder("a", 1200)...)
	to.bringUntil(from, func() bool {
		open, _ := to.ListTransactions(t.Context(), "tiles")
		return slices.ContainsFunc(open, func(each client.TransactionInfo) bool { return each.Changes > 0 })
	})
	var pages atomic.Int64
	to.bring(from.through(func(method string, send func() (*http.Response, error)) (*http.Response, error) {
		response, err := send()
		if method == "Feed" && err == nil && response.StatusCode == http.StatusOK {
			pages.Add(1)
		}
		return response, err
	}))
	if to.wantSame(from); pages.Load() != 1 {
		t.Errorf("%d pages of the feed were read for the last 200 files", pages.Load())
	}
}

func TestAMirrorCatchesUpAfterItsOwnHeadHasExpiredAtTheSource(t *testing.T) {
	from, to := newPair(t)
	from.commit(append(folder("m", 1100), put("a", "first"), put("z", "last"))...)
	to.bringUntil(from, func() bool { return to.describe().Head == 1 })
	from.commit(client.Delete("a"), client.Delete("z"), client.Delete("m/999"), put("m/5", "other"), put("n", "new"))
	from.commit(put("m/6", "m6"))
	from.commit(put("o", "newer"))
	from.keep(2)
	if report := to.bring(from); report.SentBytes != int64(len("othernewnewer")) {
		t.Errorf("%d bytes were sent", report.SentBytes)
	}
	to.wantSame(from)
}

func TestASourceThatExpiresFasterThanItIsReadIsStillMirrored(t *testing.T) {
	from, to := newPair(t)
	from.commit(put("a", "0"))
	from.snapshot("paper")
	from.commit(put("a", "1"))
	began := from.commit(put("a", "2"))
	from.keep(2)
	var commits atomic.Int64
	report := to.bring(from.through(func(method string, send func() (*http.Response, error)) (*http.Response, error) {
		if method == "Feed" {
			from.commit(put("a", fmt.Sprint(2+commits.Add(1))))
			from.keep(2)
		}
		return send()
	}))
	data, _, err := to.Read(t.Context(), at("", "a"), client.ReadOptions{})
	if must(t, err); report.Head < began || string(data) != fmt.Sprint(report.Head-1) || !strings.Contains(fmt.Sprint(report.Notes), "still being written") {
		t.Errorf("the file is %q, and the report %+v", data, report)
	}
	wantEqual(t, "the snapshot", from, to, func(s site) []client.File { return s.files("paper") })
	to.wantClean()
}

func TestLostAnswersOnBothSidesChangeNothing(t *testing.T) {
	from, to := newPair(t)
	from.stock()
	var requests atomic.Int64
	lossy := func(_ string, send func() (*http.Response, error)) (*http.Response, error) {
		response, err := send()
		if err == nil && requests.Add(1)%5 == 0 {
			return nil, lose(response)
		}
		return response, err
	}
	to.through(lossy).bring(from.through(lossy))
	to.wantSame(from)
}

func TestRunsAtOnceMakeOneMirror(t *testing.T) {
	from, to := newPair(t)
	from.stock()
	var runs sync.WaitGroup
	for range 3 {
		runs.Go(func() {
			if _, err := once(t.Context(), from, to); err != nil && client.Code(err) != client.Conflict {
				t.Error(err)
			}
		})
	}
	runs.Wait()
	to.bring(from)
	to.wantSame(from)
	to.wantDraft(from)
}

func TestABranchThatChangesWhileItIsReadComesAsItWasAtOneMoment(t *testing.T) {
	from, to := newPair(t)
	from.branch("draft", append(folder("m", 1100), put("a", "1"), put("z", "1"))...)
	var pages atomic.Int64
	to.bring(from.through(func(method string, send func() (*http.Response, error)) (*http.Response, error) {
		if method == "Feed" && pages.Add(1) == 4 {
			if _, err := from.Transaction("tiles", "draft").Publish(t.Context(), []client.Change{put("b", "2"), put("y", "2")}, client.PublishOptions{}); err != nil {
				t.Error(err)
			}
		}
		return send()
	}))
	wantEqual(t, "the number of files", from, to, func(s site) int { return len(s.files("draft")) })
}

// unfinished has all of its source's versions and snapshots.
func unfinished(t *testing.T) (from, to site) {
	from, to = newPair(t)
	from.commit(put("a", "one"))
	from.snapshot("paper")
	from.branch("draft", put("b", "two"))
	to.bringUntil(from, func() bool { return to.describe().Branches == 1 })
	return from, to
}

func TestAnUnfinishedMirrorIsReadButNotWritten(t *testing.T) {
	from, to := unfinished(t)
	ctx, draft := t.Context(), to.Transaction("tiles", "draft")
	refused := func(_ any, err error) { t.Helper(); wantError(t, err, client.Conflict, "mirror") }
	refused(to.Publish(ctx, "tiles", []client.Change{put("b", "mine")}, client.PublishOptions{}))
	refused(to.Publish(ctx, "tiles", folder("c", 1001), client.PublishOptions{}))
	refused(to.Rollback(ctx, "tiles", "v0", client.PublishOptions{}))
	refused(to.Begin(ctx, "tiles", client.BeginOptions{}))
	refused(to.CreateSnapshot(ctx, "tiles", "", "mine"))
	refused(nil, to.DeleteSnapshot(ctx, "tiles", "paper"))
	refused(to.UpdateNamespace(ctx, "tiles", client.Settings{KeepVersions: new(uint64(1))}))
	refused(draft.Publish(ctx, []client.Change{put("c", "mine")}, client.PublishOptions{}))
	refused(draft.Commit(ctx, client.PublishOptions{}))
	refused(nil, draft.Abort(ctx))
	refused(to.List(ctx, at("draft", ""), client.ListOptions{}))
	to.wantSameAt(from, "paper")
	mirrors, err := to.ListMirrors(ctx)
	if must(t, err); len(mirrors) != 1 || mirrors[0].Mirror.Source != "tiles at "+from.address {
		t.Errorf("the mirrors are %+v", mirrors)
	}
}

func TestAFinishedMirrorGoesOnAtNumbersOfItsOwn(t *testing.T) {
	from, to := newPair(t)
	from.commit(put("a", "one"))
	to.bring(from)
	if again := to.bring(from); again.Head != 1 || again.SentBytes != 0 {
		t.Errorf("a repeat reports %+v", again)
	}
	theirs, ours := from.commit(put("a", "theirs")), to.commit(put("a", "ours"))
	if era.Of(ours) != 1 || era.Offset(ours) < era.Start(1)/2 || to.commit(put("b", "more")) != ours+1 {
		t.Fatalf("the mirror went on at %d", ours)
	}
	_, err := to.List(t.Context(), at(client.VersionRef(theirs), ""), client.ListOptions{})
	wantError(t, err, client.NotFound, "mirrored up to version 1")
	if len(to.log("", "")) != 3 || !reflect.DeepEqual(to.files("~2"), from.files("v1")) || len(to.describe().Recoveries) != 0 {
		t.Errorf("the log is %v", to.log("", ""))
	}
	to.wantClean()
	_, err = once(t.Context(), from, to)
	wantError(t, err, client.Conflict, "is finished")
	wantError(t, to.DeleteMirror(t.Context(), "tiles"), client.Conflict, "no longer one")

	third := newSites(t, 1)[0]
	third.bring(to)
	wantEqual(t, "the log of a mirror's mirror", to, third, func(s site) []client.LogEntry { return s.log("", "") })
	if third.wantClean(); era.Of(third.commit(put("c", "third"))) != 2 {
		t.Error("a mirror's mirror shares its era")
	}
}

func TestARemovedMirrorsNameGoesOnlyToAnotherOfTheSameSource(t *testing.T) {
	from, to := unfinished(t)
	other := newSites(t, 1)[0]
	other.create()
	_, err := once(t.Context(), other, to)
	wantError(t, err, client.Conflict, "another source")

	must(t, to.DeleteMirror(t.Context(), "tiles"))
	_, err = to.CreateNamespace(t.Context(), "tiles", client.CreateOptions{Reuse: true})
	wantError(t, err, client.Conflict, "may be cited")
	_, err = once(t.Context(), other, to)
	wantError(t, err, client.Conflict, "may be cited")
	to.bring(from)
	to.wantSame(from)
}

func TestAMirrorTakesNoNumberThatItsNameHasHad(t *testing.T) {
	from, to := newPair(t)
	from.commit(put("a", "theirs"))
	to.create()
	to.commit(put("a", "ours"))
	options := mirror.Options{From: from.Client, To: to.Client, Source: "tiles", Name: "tiles", Create: client.CreateOptions{Reuse: true}}
	_, err := mirror.Once(t.Context(), options)
	wantError(t, err, client.Conflict, "is no mirror")
	must(t, to.DeleteNamespace(t.Context(), "tiles"))
	_, err = mirror.Once(t.Context(), options)
	wantError(t, err, client.Conflict, "would give again")

	must(t, from.DeleteNamespace(t.Context(), "tiles"))
	from.create()
	from.commit(put("a", "their successor's"))
	to.must(mirror.Once(t.Context(), options))
	to.wantSame(from)
}

func TestASnapshotThatDiffersFromItsSourcesNeverAppears(t *testing.T) {
	t.Parallel()
	t.Run("listed in full", func(t *testing.T) { wantSpoiledFeedNoticed(t, 1) })
	t.Run("compared by its changes", func(t *testing.T) { wantSpoiledFeedNoticed(t, 20) })
}

func wantSpoiledFeedNoticed(t *testing.T, earlierFiles int) {
	from, to := newPair(t)
	from.commit(folder("e", earlierFiles)...)
	from.snapshot("earlier")
	from.commit(put("a", "one").WithContentType("text/right"))
	from.snapshot("paper")
	from.commit(put("a", "two"))
	_, err := once(t.Context(), from.through(func(method string, send func() (*http.Response, error)) (*http.Response, error) {
		response, err := send()
		if method == "Feed" && err == nil {
			var page []byte
			page, err = io.ReadAll(response.Body)
			_ = response.Body.Close()
			response.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(page, []byte("right"), []byte("wrong"))))
		}
		return response, err
	}), to)
	if wantError(t, err, client.Damaged, "differs"); to.describe().Snapshots != 0 {
		t.Error("the snapshot has appeared")
	}
}
