package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/lab/content"
	"github.com/tidewater-imaging/varve/lab/report"
	"github.com/tidewater-imaging/varve/lab/target"
)

func checkEverythingRanAndWasRight(t *testing.T, r *report.Report) {
	t.Helper()
	if !r.Sound() || r.ReadBack.Files < 3*150 || r.ReadBack.Files != r.ReadBack.Of || r.ServerCPUS == 0 {
		t.Fatal(r.Text())
	}
	for name, g := range r.Groups {
		if g.OK+g.Conflicts+g.Replays+g.Abandoned+g.Absent+g.Refused+g.Unknown+g.Errors+g.Unsent != g.Due || g.Errors != 0 || (g.OK == 0) != (name == "diffs") {
			t.Errorf("group %s: %+v", name, g.Figures)
		}
	}
	if notes := strings.Join(r.Notes, "\n"); r.Groups["diffs"].Skipped == 0 || !strings.Contains(notes, "upkeep") ||
		!strings.Contains(notes, "abandoned") || !strings.Contains(notes, "diffs is skipped") {
		t.Errorf("the report hides what it left out:\n%s", r.Text())
	}
}

func TestAnHonestStoreIsNeverCalledWrong(t *testing.T) {
	t.Parallel()
	checkEverythingRanAndWasRight(t, runParts(t, Config{Workload: everything(t), Target: startEtcd(t)}))
}

func TestPartsMeetThroughTheStoreAndShareTheWorkRunAfterRun(t *testing.T) {
	t.Parallel()
	config := Config{Workload: everything(t), Target: startEtcd(t), Parts: 3}
	// The second run finds the cards of the first.
	first, second := runParts(t, config), runParts(t, config)
	checkEverythingRanAndWasRight(t, first)
	checkEverythingRanAndWasRight(t, second)
	if first.Run == second.Run {
		t.Errorf("both runs are called %s", first.Run)
	}
	for _, want := range config.Workload.Groups {
		if got := first.Groups[want.Name]; got.Jobs != want.Jobs || got.Rate < want.Rate-0.01 || got.Rate > want.Rate+0.01 {
			t.Errorf("the parts of group %s add up to %d jobs at %v a second", want.Name, got.Jobs, got.Rate)
		}
	}
}

func TestWritesInDoubtRaiseNoFalseAlarm(t *testing.T) {
	t.Parallel()
	var stragglers sync.WaitGroup
	store := startEtcd(t)
	defer stragglers.Wait()
	doubt := func(ctx context.Context, conn target.Conn, c *target.Commit) (target.Outcome, error) {
		switch rand.N(10) {
		case 0: // the request is lost
		case 1: // the reply is lost
			_, _ = conn.Commit(ctx, c)
		case 2: // the request arrives after its sender has given up
			stragglers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				sleep(ctx, rand.N(50*time.Millisecond))
				_, _ = conn.Commit(ctx, c)
			})
		default:
			return conn.Commit(ctx, c)
		}
		return target.Outcome{}, errs.New(errs.Unknown, "no answer")
	}
	r := runParts(t, Config{Workload: everything(t), Target: tampered{Target: store, commit: doubt}})
	if !r.Sound() || r.Groups["paths"].Unknown == 0 || r.Holds {
		t.Fatal(r.Text())
	}
}

func TestAStoreThatNeverAnswersMissesEverythingThatWasDue(t *testing.T) {
	t.Parallel()
	stall := func(ctx context.Context, _ target.Conn, _ *target.Commit) (target.Outcome, error) {
		<-ctx.Done()
		return target.Outcome{}, ctx.Err()
	}
	r := runParts(t, Config{
		Workload: small(t, writers+`, "rate": 1000}`), Target: tampered{Target: startEtcd(t), commit: stall}, Timeout: 3 * time.Second,
	})
	g := r.Groups["w"]
	if r.Holds || !r.Sound() || g.Due < 1850 || g.Due > 2150 || g.Missed != g.Due || g.Unknown != 4 || g.Unsent != g.Due-4 || g.P50Ms < 900 {
		t.Fatal(r.Text())
	}
}

func TestPublishesHaveTheShapeThatTheGroupAsksFor(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var files, newPaths, repeats float64
	var deleted []string
	seen := map[uint64]bool{}
	watch := func(ctx context.Context, conn target.Conn, c *target.Commit) (target.Outcome, error) {
		mu.Lock()
		for _, change := range c.Changes {
			label, _ := content.ParseLabel(change.Label)
			if files++; strings.Contains(change.Path, ".") {
				newPaths++
			}
			if seen[label.Seed] {
				repeats++
			}
			seen[label.Seed] = true
		}
		mu.Unlock()
		if c.Protection != "erasure" || len(c.Changes) != 100 || c.Bytes() != 1000 || strings.Count(c.Changes[0].Path, "/") != 5 {
			t.Errorf("a commit has %d files of %d bytes, such as %s, under %q", len(c.Changes), c.Bytes(), c.Changes[0].Path, c.Protection)
		}
		return conn.Commit(ctx, c)
	}
	w := small(t, `{"name": "w", "op": "publish", "jobs": 1, "rate": 20, "files": {"fixed": 100}, "size": {"fixed": 10},
			"path": {"count": 200, "depth": 5}, "new_paths": 0.25, "duplicate_content": 0.5, "protection": "erasure"},
		{"name": "s", "op": "snapshot", "jobs": 1, "rate": 20, "keep": 3}`)
	r := runParts(t, Config{Workload: w, Target: tampered{Target: startEtcd(t), commit: watch, deleted: func(name string) { deleted = append(deleted, name) }}})
	// The first commit has nothing to repeat.
	if newShare, repeatShare := newPaths/files, repeats/(files-100); !r.Sound() || newShare < 0.18 || newShare > 0.32 || repeatShare < 0.4 || repeatShare > 0.6 {
		t.Errorf("of %v files, %v had new paths and %v old content\n%s", files, newPaths, repeats, r.Text())
	}
	if int64(len(deleted)) != r.Groups["s"].OK-3 || deleted[0] != "g1-1" {
		t.Errorf("of %d snapshots, %v were deleted", r.Groups["s"].OK, deleted)
	}
}

func TestWhatEtcdCannotHoldIsSkippedAndNotCounted(t *testing.T) {
	t.Parallel()
	w := parse(t, `{"duration_s": 1, "namespaces": 1, "preload": {"files_per_namespace": 2, "size": {"fixed": 2000000}}, "groups": [
		{"name": "large", "op": "publish", "jobs": 1, "size": {"fixed": 1800000}},
		{"name": "larger", "op": "publish", "jobs": 1, "size": {"fixed": 5000000}},
		{"name": "many", "op": "publish", "jobs": 1, "size": {"fixed": 1}, "files": {"fixed": 200}, "new_paths": 1},
		{"name": "readers", "op": "read", "jobs": 1}]}`)
	r := runParts(t, Config{Workload: w, Target: startEtcd(t)})
	for name, g := range r.Groups {
		if g.Skipped == 0 || g.Due != 0 || !r.Sound() {
			t.Fatalf("group %s was not skipped:\n%s", name, r.Text())
		}
	}
}

func TestTheSearchEndsBetweenAFullRunThatHeldAndOneJustAboveThatDidNot(t *testing.T) {
	for _, limits := range [][2]float64{{0.3, 0.3}, {5, 2}, {2, 5}, {1, 1}, {0, 0}} {
		best, lowestFailure, trials := 0.0, 1e9, 0
		s := search{start: 1, short: time.Second, full: time.Minute}
		s.try = func(load float64, duration time.Duration) (bool, error) {
			if trials++; trials > 30 {
				return false, errors.New("it does not end")
			}
			if duration == s.short {
				return load <= limits[0], nil
			}
			if load <= limits[1] {
				best = load
			} else {
				lowestFailure = min(lowestFailure, load)
			}
			return load <= limits[1], nil
		}
		if err := s.run(); err != nil || lowestFailure == 1e9 || (limits[1] > 0 && lowestFailure > best*searchPrecision) {
			t.Errorf("with short and full limits of %v, %v held and %v failed (%v)", limits, best, lowestFailure, err)
		}
	}
}

func TestPartsSearchInStepAndStopAtAWrongAnswer(t *testing.T) {
	t.Parallel()
	store := startEtcd(t)
	refuse := func(context.Context, target.Conn, *target.Commit) (target.Outcome, error) {
		return target.Outcome{}, errs.New(errs.Overloaded, "no")
	}
	w := small(t, `{"name": "w", "op": "publish", "jobs": 4, "size": {"fixed": 300}}`)
	config := Config{Workload: w, Target: tampered{Target: store, commit: refuse}, Parts: 2, FindMax: true, Duration: 300 * time.Millisecond}
	r := runParts(t, config)
	if r.Holds || len(r.Trials) < 8 || r.Load != r.Trials[len(r.Trials)-1].Load || slices.ContainsFunc(r.Trials, func(t report.Trial) bool { return t.Holds }) {
		t.Errorf("after %v:\n%s", r.Trials, r.Text())
	}
	config.Target = tampered{Target: store, commit: applyAndRefuse}
	if r := runParts(t, config); r.Wrong == 0 || len(r.Trials) != 1 {
		t.Errorf("after %v:\n%s", r.Trials, r.Text())
	}
}
