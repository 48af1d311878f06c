package endtoend

import (
	"context"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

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
			r := loadEverything(t, store, c.retain, c.parts)
			t.Log(r.Text())
			notes := strings.Join(r.Notes, "\n")
			if !r.Sound() || r.ReadBack.Files < 3*150 || r.Groups["paths"].Abandoned == 0 || strings.Contains(notes, "did not say") {
				t.Error("the run was not sound, or left something out")
			}
			for name, g := range r.Groups {
				if g.OK == 0 || g.Errors > 0 || g.Skipped > 0 {
					t.Errorf("the group %s has %+v", name, g.Figures)
				}
			}
			if ns, err := cluster.Client().GetNamespace(t.Context(), r.Run+"-0"); err != nil || ns.Oldest < 10 {
				t.Errorf("little has expired in %+v (%v)", ns, err)
			}
		})
	}
	t.Run("too early, which is wrong", func(t *testing.T) {
		if r := loadEverything(t, forgetful{store}, workload.Retain{Versions: 50, Seconds: 60}, 1); r.Wrong == 0 || r.Holds {
			t.Error(r.Text())
		}
	})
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

func loadEverything(t *testing.T, store target.Target, retain workload.Retain, parts int) *report.Report {
	return loadInParts(t, load.Config{Workload: everything(t, retain), Target: store, Duration: 6 * time.Second}, parts)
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
