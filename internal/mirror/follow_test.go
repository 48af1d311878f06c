package mirror_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/mirror"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// program is one run of a mirror that follows.
type program struct {
	kill func()
	// end waits for its error.
	end func() error
}

func (s site) follow(from site) program { return s.startProgram(from, false) }

// followForced is for a source that has no version numbers to hand on.
func (s site) followForced(from site) program { return s.startProgram(from, true) }

func (s site) startProgram(from site, force bool) program {
	ctx, cancel := context.WithCancel(s.t.Context())
	ended := make(chan error, 1)
	go func() {
		ended <- mirror.Follow(ctx, mirror.Options{
			From: from.Client, To: s.Client, Source: "tiles", Name: "tiles", Where: from.address, SnapshotGrace: time.Millisecond, Force: force,
		})
	}()
	end := sync.OnceValue(func() error { return <-ended })
	p := program{end: end, kill: func() { cancel(); _ = end() }}
	s.t.Cleanup(p.kill)
	return p
}

func (s site) await(what string, holds func(client.Namespace) bool) {
	s.t.Helper()
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		ns, err := s.GetNamespace(s.t.Context(), "tiles")
		if err == nil && holds(ns) {
			return
		} else if time.Since(began) > 50*time.Second {
			s.t.Fatalf("%s has not come about: %v, %+v, %+v", what, err, ns, ns.Mirror.Following)
		}
	}
}

// awaitLevel returns once the mirror has all that its source has now.
func (s site) awaitLevel() {
	s.t.Helper()
	now := time.Now()
	s.await("a whole round", func(ns client.Namespace) bool {
		return ns.Mirror != nil && ns.Mirror.Following != nil && ns.Mirror.Following.LevelAt.After(now)
	})
}

func (s site) promote(force bool) (mirror.Report, error) {
	return mirror.Promote(s.t.Context(), mirror.PromoteOptions{To: s.Client, Name: "tiles", Force: force})
}

func (s site) keyed(key, path string) client.Outcome {
	s.t.Helper()
	outcome, err := s.Publish(s.t.Context(), "tiles", []client.Change{put(path, key)}, client.PublishOptions{Key: key})
	must(s.t, err)
	return outcome
}

func (s site) paths(ref string) (paths []string) {
	for _, file := range s.files(ref) {
		paths = append(paths, file.Path)
	}
	return paths
}

func TestAMirrorFollowsThroughKillsAndLostAnswersAndIsPromoted(t *testing.T) {
	from, to := newPair(t)
	flaky := func(_ string, send func() (*http.Response, error)) (*http.Response, error) {
		response, err := send()
		if err == nil && rand.N(30) == 0 {
			return nil, lose(response)
		}
		return response, err
	}
	from.branch("merged", put("m", "1"))
	from.branch("open", put("o/1", "1"), put("o/2", "2"))
	p := to.through(flaky).follow(from.through(flaky))
	for i := range 4 {
		from.commit(folder(fmt.Sprint("run", i), 1+i*i*i*40)...)
		from.keyed(fmt.Sprint("job-", i), "keyed")
		from.snapshot(fmt.Sprint("paper-", i))
		from.write("open", put("o/1", fmt.Sprint(i)))
		if i%2 == 0 {
			to.awaitLevel()
		}
		p.kill()
		p = to.through(flaky).follow(from.through(flaky))
	}
	from.must(from.Transaction("tiles", "merged").Commit(t.Context(), client.PublishOptions{}))
	_, err := to.Publish(t.Context(), "tiles", []client.Change{put("a", "1")}, client.PublishOptions{})
	wantError(t, err, client.Conflict, "mirror promote")
	to.awaitLevel()

	report, err := to.promote(false)
	must(t, err)
	must(t, p.end())
	if report.Head != from.describe().Head || report.Snapshots != 4 || report.Branches != 1 || strings.Contains(fmt.Sprint(report.Notes), "lacks") {
		t.Errorf("the report is %+v", report)
	}
	to.wantSame(from)
	wantEqual(t, "the branch", from, to, func(s site) []string { return s.paths("open") })
	if !to.keyed("job-1", "keyed").Replayed {
		t.Error("a job that is repeated commits again")
	}
	to.must(to.promote(false))
}

func TestAForcedPromotionKeepsAllThatHasComeAndGivesNoNumberTwice(t *testing.T) {
	from, to := newPair(t)
	from.commit(put("base", "1"))
	from.snapshot("removed-there")
	for _, name := range []string{"open", "deleted", "merged"} {
		from.branch(name, put(name+"/1", "1"), put(name+"/2", "2"))
	}
	p := to.follow(from)
	to.awaitLevel()
	from.keyed("job", "keyed")
	from.write("open", client.Delete("open/1"), client.Delete("base"), put("open/3", "3"))
	must(t, from.DeleteSnapshot(t.Context(), "tiles", "removed-there"))
	must(t, from.Transaction("tiles", "deleted").Abort(t.Context()))
	from.must(from.Transaction("tiles", "merged").Commit(t.Context(), client.PublishOptions{}))
	to.awaitLevel()
	p.kill()
	last, unseen := to.describe().Head, from.commit(put("late", "the old site runs on"))

	report, err := to.promote(true)
	must(t, err)
	if report.Head != last || report.Snapshots != 1 || report.Branches != 1 || !strings.Contains(fmt.Sprint(report.Notes), "may be missing") {
		t.Errorf("the report is %+v", report)
	}
	wantEqual(t, "the branch", from, to, func(s site) []string { return s.paths("open") })
	wantEqual(t, "the last version", from, to, func(s site) []client.File { return s.files(client.VersionRef(last)) })
	if !to.keyed("job", "keyed").Replayed || !slices.Equal(to.paths("removed-there"), []string{"base"}) {
		t.Error("an idempotency key or a snapshot is missing")
	}
	if merge, err := to.Transaction("tiles", "merged").Commit(t.Context(), client.PublishOptions{}); err != nil || !merge.Replayed || merge.Version != last {
		t.Errorf("a merge that is repeated gives %+v and %v", merge, err)
	}
	own := to.commit(put("new", "here"))
	if _, err := to.List(t.Context(), at(client.VersionRef(unseen), ""), client.ListOptions{}); own < 1e13 || !errs.From(err, "").GetLostVersion() {
		t.Errorf("the mirror goes on with %d, and its source's version %d gives %v", own, unseen, err)
	}
	for _, err := range to.Watch(t.Context(), at("", ""), client.WatchOptions{After: &unseen}) {
		wantError(t, err, client.Damaged, "promoted without its source")
	}
	for version, err := range to.Watch(t.Context(), at("", "elsewhere/"), client.WatchOptions{After: &last}) {
		if err != nil || version.Version != own || version.RecoveredFrom == nil || *version.RecoveredFrom != last {
			t.Errorf("a watcher is told %+v and %v", version, err)
		}
		break
	}
	wantError(t, to.follow(from).end(), client.Conflict, "promoted")
	to.wantClean()
}

func TestAMirrorKeepsTheVersionsThatItsSourceLetsGo(t *testing.T) {
	from, to := newPair(t)
	from.keep(1)
	p := to.follow(from)
	to.awaitLevel()
	p.kill()
	for i := range 30 {
		from.commit(put("a", fmt.Sprint(i)))
	}
	p = to.follow(from)
	from.await("expiry at the source", func(ns client.Namespace) bool { return ns.Oldest == 30 })
	if got := len(to.log("", "")); got != 30 {
		t.Fatalf("the mirror has %d versions", got)
	}

	// The hold has ended, as it does after an hour.
	p.kill()
	holds, err := from.ListTransactions(t.Context(), "tiles")
	must(t, err)
	for _, hold := range holds {
		must(t, from.Transaction("tiles", hold.Ref).Abort(t.Context()))
	}
	from.commit(put("a", "missed"))
	from.commit(put("a", "last"))
	from.keep(1)
	to.catchUp(from)
	if got := len(to.log("", "")); got != 31 {
		t.Errorf("the mirror has %d versions, and should lack only one", got)
	}
	wantEqual(t, "the newest version", from, to, func(s site) []client.File { return s.files("v32") })
}

func TestAMirrorsOwnRetentionSparesSnapshotsOnTheirWayAndOutlastsItsPromotion(t *testing.T) {
	from, to := newPair(t)
	p := to.follow(from)
	to.awaitLevel()
	to.must(to.UpdateNamespace(t.Context(), "tiles", client.Settings{KeepVersions: new(uint64(2))}))
	p.kill()
	for i := range 10 {
		from.commit(put("a", fmt.Sprint(i)))
		if i == 2 {
			from.snapshot("early")
		}
	}
	p = to.follow(from)
	to.await("expiry in the mirror", func(ns client.Namespace) bool { return ns.Oldest == 9 })
	from.must(from.CreateSnapshot(t.Context(), "tiles", "v5", "too-late"))
	from.must(from.Begin(t.Context(), "tiles", client.BeginOptions{Branch: "too-old", Ref: "v5"}))
	to.await("word of what is lacking", func(ns client.Namespace) bool {
		return slices.Equal(ns.Mirror.Following.Lacking, []string{"too-late", "too-old"})
	})
	report, err := to.promote(false)
	must(t, err)
	must(t, p.end())
	notes := fmt.Sprint(report.Notes)
	if !strings.Contains(notes, "too-late") || !strings.Contains(notes, "too-old") || *to.describe().Settings.KeepVersions != 2 {
		t.Errorf("the notes are %s, and the settings %+v", notes, to.describe().Settings)
	}
	wantEqual(t, "the snapshot", from, to, func(s site) []client.File { return s.files("early") })
	_, err = to.CreateSnapshot(t.Context(), "tiles", "", "too-late")
	wantError(t, err, client.Conflict, "never used again")
}

func TestAPromotionWithoutItsSourceChangesNothingAndADeletedSourceLeavesTheMirror(t *testing.T) {
	from, to := newPair(t)
	from.commit(put("a", "1"))
	var cut atomic.Bool
	p := to.follow(from.through(func(_ string, send func() (*http.Response, error)) (*http.Response, error) {
		if cut.Load() {
			return nil, io.ErrUnexpectedEOF
		}
		return send()
	}))
	to.awaitLevel()
	cut.Store(true)
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := mirror.Promote(brief, mirror.PromoteOptions{To: to.Client, Name: "tiles"}); err == nil {
		t.Fatal("it is promoted without its source")
	}
	cut.Store(false)
	from.commit(put("a", "2"))
	to.awaitLevel()
	must(t, from.DeleteNamespace(t.Context(), "tiles"))
	from.create()
	wantError(t, p.end(), client.NotFound, "source has been deleted")
	status := &varvepb.StatusResponse{}
	must(t, to.Query(t.Context(), "tiles", "Status", &varvepb.StatusRequest{}, status))
	if !strings.Contains(fmt.Sprint(status.Problems), "MIRROR_STOPPED") || len(status.Mirrors) != 1 {
		t.Errorf("the status has %v and %v", status.Problems, status.Mirrors)
	}
	wantError(t, to.follow(from).end(), client.Conflict, "another source")
	_, err := to.promote(false)
	wantError(t, err, client.Conflict, "--force")
	if ns := to.describe(); ns.Head != 2 || ns.Mirror == nil {
		t.Errorf("the mirror is %+v", ns)
	}
}
