package endtoend

import (
	"context"
	"errors"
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

const everythingFor = 6 * time.Second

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
			config := load.Config{Workload: everything(t, c.retain), Target: checkedConflicts{store, t}, Keep: c.name, Duration: everythingFor}
			r := soundLoad(t, config, c.parts)
			for name, g := range r.Groups {
				if g.OK == 0 && name != "head" {
					t.Errorf("the group %s has %+v", name, g.Figures)
				}
			}
			// No pace is promised, and on a slow disk a commit on the condition of the head loses to every rival.
			// So a group that is behind goes on alone, in the same namespaces.
			goOn := func(group string) *report.Group {
				config.Workload = only(everything(t, c.retain), group)
				return soundLoad(t, config, c.parts).Groups[group]
			}
			if r.Groups["head"].OK == 0 && goOn("head").OK == 0 {
				t.Error("without rivals, no commit on the condition of the head succeeded")
			}
			if r.Groups["paths"].Abandoned == 0 {
				harness.Eventually(t, "an upload to be abandoned", func() error { return unless(goOn("paths").Abandoned > 0, "none was") })
			}
			harness.Eventually(t, "versions to expire", func() error {
				ns, err := cluster.Client().GetNamespace(t.Context(), r.Run+"-0")
				if must(t, err); ns.Head < c.retain.Versions+10 {
					goOn("blind")
				}
				return unless(ns.Oldest >= 10, "little has expired in %+v", ns)
			})
		})
	}
	t.Run("too early, which is wrong", func(t *testing.T) {
		config := load.Config{Workload: everything(t, workload.Retain{Versions: 50, Seconds: 60}), Target: forgetful{store}, Duration: everythingFor}
		if r := loadInParts(t, config, 1); r.Wrong == 0 || r.Holds {
			t.Error(r.Text())
		}
	})
}

func soundLoad(t *testing.T, config load.Config, parts int) *report.Report {
	t.Helper()
	r := loadInParts(t, config, parts)
	t.Log(r.Text())
	if !r.Sound() || r.ReadBack.Files < 3*150 || strings.Contains(strings.Join(r.Notes, "\n"), "did not say") {
		t.Error("the run was not sound, or left something out")
	}
	for name, g := range r.Groups {
		if g.Errors > 0 || g.Skipped > 0 {
			t.Errorf("the group %s has %+v", name, g.Figures)
		}
	}
	return r
}

// only leaves all other groups with nothing to do. A rate of 0 would make each a closed loop.
func only(w *workload.Workload, groups ...string) *workload.Workload {
	for i, g := range w.Groups {
		if !slices.Contains(groups, g.Name) {
			w.Groups[i].Rate = 1e-9
		}
	}
	return w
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
			config.Part, config.Parts, config.MeetTimeout = part, parts, harness.Timeout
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
