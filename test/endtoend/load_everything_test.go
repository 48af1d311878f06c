package endtoend

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/load"
	"github.com/tidewater-imaging/varve/lab/report"
	"github.com/tidewater-imaging/varve/lab/target"
	"github.com/tidewater-imaging/varve/lab/target/varve"
	"github.com/tidewater-imaging/varve/lab/workload"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestEveryFieldOfAWorkloadRunsAndGetsRightAnswersWhileVersionsExpire(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	store := varve.Target{Config: cluster.Config()}
	for _, c := range []struct {
		name   string
		retain workload.Retain
		parts  int
	}{
		{"by count and age", workload.Retain{Versions: 50, Seconds: 2}, 1},
		{"as soon as they can", workload.Retain{Versions: 1}, 1},
		{"under two generators", workload.Retain{Versions: 4, Seconds: 0.2}, 2},
	} {
		t.Run(c.name, func(t *testing.T) {
			work := workDone{succeeded: map[string]int64{}}
			loadEverything(t, checkedConflicts{store, t}, c.retain, c.parts, func(r *report.Report) []string {
				t.Log(r.Text())
				wantSound(t, r)
				work.add(r)
				first, err := cluster.Client().GetNamespace(t.Context(), work.firstRun+"-0")
				must(t, err)
				return work.groupsBehind(first)
			})
		})
	}
	t.Run("too early, which is wrong", func(t *testing.T) {
		loadEverything(t, forgetful{store}, workload.Retain{Versions: 50, Seconds: 60}, 1, func(r *report.Report) []string {
			if r.Wrong == 0 {
				return slices.Collect(maps.Keys(r.Groups))
			}
			if r.Holds {
				t.Error(r.Text())
			}
			return nil
		})
	})
}

func wantSound(t *testing.T, r *report.Report) {
	t.Helper()
	if !r.Sound() || r.ReadBack.Files < 3*150 || strings.Contains(strings.Join(r.Notes, "\n"), "did not say") {
		t.Error("the run was not sound, or left something out")
	}
	for name, g := range r.Groups {
		if g.Errors > 0 || g.Skipped > 0 {
			t.Errorf("the group %s has %+v", name, g.Figures)
		}
	}
}

// workDone adds up the runs on one set of namespaces, which have the first run's name.
type workDone struct {
	firstRun  string
	succeeded map[string]int64
	abandoned int64
}

func (w *workDone) add(r *report.Report) {
	w.firstRun = cmp.Or(w.firstRun, r.Run)
	w.abandoned += r.Groups["paths"].Abandoned
	for name, g := range r.Groups {
		w.succeeded[name] += g.OK
	}
}

// groupsBehind are those that have yet to succeed, to abandon an upload, or to push versions out of the first namespace.
func (w *workDone) groupsBehind(first client.Namespace) (behind []string) {
	for name, succeeded := range w.succeeded {
		if succeeded == 0 || name == "paths" && w.abandoned == 0 || name == "blind" && first.Oldest < 10 {
			behind = append(behind, name)
		}
	}
	return behind
}

// checkedConflicts wants a commit on the condition of the head to lose only to a later version.
type checkedConflicts struct {
	target.Target
	t *testing.T
}

type checkedConflictsConn struct {
	routedConn
	t *testing.T
}

// routedConn is all that a connection to Varve can do, so that wrapping one hides nothing from the generator.
type routedConn interface {
	target.Conn
	target.Routed
	target.Retrying
}

func (c checkedConflicts) Connect(ctx context.Context, maxIdle int) (target.Conn, error) {
	conn, err := c.Target.Connect(ctx, maxIdle)
	if err != nil {
		return nil, err
	}
	return checkedConflictsConn{conn.(routedConn), c.t}, nil
}

func (c checkedConflictsConn) Commit(ctx context.Context, commit *target.Commit) (target.Outcome, error) {
	outcome, err := c.routedConn.Commit(ctx, commit)
	if e, _ := errors.AsType[*client.Error](err); commit.IfHead != nil && e.GetCode() == client.Conflict && e.GetHead() <= *commit.IfHead {
		c.t.Errorf("a commit on version %d lost to version %d: %v", *commit.IfHead, e.GetHead(), err)
	}
	return outcome, err
}

// forgetful has its namespaces keep only the head, whatever the workload asks for.
type forgetful struct{ target.Target }

type forgetfulConn struct{ target.Conn }

func (f forgetful) Connect(ctx context.Context, maxIdle int) (target.Conn, error) {
	conn, err := f.Target.Connect(ctx, maxIdle)
	return forgetfulConn{conn}, err
}

func (c forgetfulConn) Create(ctx context.Context, namespace string, settings target.Settings) error {
	settings.Retain = workload.Retain{Versions: 1}
	return c.Conn.Create(ctx, namespace, settings)
}

// loadEverything runs every group for 6 s. No pace is promised, and a commit on the condition of the head can lose to every
// rival on a slow disk. So the groups that `judge` finds behind go on in the same namespaces, and are judged again.
func loadEverything(t *testing.T, store target.Target, retain workload.Retain, parts int, judge func(*report.Report) (behind []string)) {
	t.Helper()
	config := load.Config{Workload: everything(t, retain), Target: store, Keep: t.Name(), Duration: 6 * time.Second}
	harness.Eventually(t, "every group to do its work", func() error {
		behind := judge(loadInParts(t, config, parts))
		for i, g := range config.Workload.Groups {
			if !slices.Contains(behind, g.Name) {
				config.Workload.Groups[i].Rate = idleRate
			}
		}
		return unless(len(behind) == 0, "%v are behind", behind)
	})
}

// idleRate keeps a group from doing anything, where 0 would make it a closed loop.
const idleRate = 1e-9

func everything(t *testing.T, retain workload.Retain) *workload.Workload {
	text, err := os.ReadFile("../../lab/load/testdata/everything.json")
	if err != nil {
		t.Fatal(err)
	}
	w, err := workload.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	w.Retain = retain
	return w
}

func loadInParts(t *testing.T, config load.Config, parts int) *report.Report {
	reports := make([]*report.Report, parts)
	var generators sync.WaitGroup
	for part := range parts {
		generators.Go(func() {
			var err error
			config := config
			config.Part, config.Parts, config.MeetTimeout = part, parts, harness.Patience
			if reports[part], err = load.Run(t.Context(), config); err != nil {
				t.Error(err)
			}
		})
	}
	if generators.Wait(); t.Failed() {
		t.FailNow()
	}
	sum, err := report.Merge(reports)
	if err != nil {
		t.Fatal(err)
	}
	return sum
}
