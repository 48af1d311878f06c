package ordeal

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/lab/report"
	"github.com/tidewater-imaging/varve/test/harness"
)

const (
	workloadFile = "../../workloads/publish.json"
	// A run's length is fixed at its start. If the test outlasts it, further runs follow, each with namespaces of its
	// own and little preload. They begin a little early, so that the load has next to no gap.
	furtherFor  = 15 * time.Second
	furtherData = 0.01
	furtherLead = time.Second
)

// load is `varve-lab load` running beside a test.
type load struct {
	t        *testing.T
	cluster  *harness.Cluster
	workload string
	config   string

	// enough is closed once no further run is wanted.
	enough  chan struct{}
	running sync.WaitGroup
	// runs belongs to play until `running` is done.
	runs []*run
}

// run is one process of the generator.
type run struct {
	// timed is closed when the timed part starts, and ended when the process has.
	timed, ended chan struct{}
	cancel       context.CancelFunc
	// dropped says that it was still preloading when the test was done with it.
	dropped bool
	result  harness.Result

	mu  sync.Mutex
	log []byte
}

// startLoad returns once the workload is in its timed part, and its versions have begun to expire. It goes on until
// finish. `expected` is about how long the test needs it for; a wrong guess costs only time.
func startLoad(t *testing.T, cluster *harness.Cluster, expected time.Duration) *load {
	t.Helper()
	l := &load{t: t, cluster: cluster, config: cluster.ConfigFor(), enough: make(chan struct{})}
	retention := l.writeWorkload()
	t.Cleanup(l.running.Wait) // The test's context has ended by then, and with it the processes.
	duration := retention + stretched(expected)
	first := l.launch(*dataFlag, duration)
	l.running.Go(func() { l.play(first, duration) })
	select {
	case <-first.timed:
	case <-first.ended:
		t.Fatalf("the generator did not get as far as its timed part: %v", first.result)
	}
	c := cluster.Client()
	await(t, "the workload's versions to expire", func() error {
		ns, err := c.GetNamespace(t.Context(), first.name()+"-0")
		return unless(err == nil && ns.Oldest > 1, "its busiest namespace is %+v (%v)", ns, err)
	})
	return l
}

// writeWorkload applies the flags that the generator has none for, and returns how long a version is kept.
func (l *load) writeWorkload() time.Duration {
	text, err := os.ReadFile(workloadFile)
	must(l.t, err)
	var w map[string]any
	must(l.t, json.Unmarshal(text, &w))
	retain := w["retain"].(map[string]any)
	seconds := retain["seconds"].(float64) * *retainFlag
	retain["seconds"], retain["versions"] = seconds, max(1, int(retain["versions"].(float64)**retainFlag))
	w["namespaces"] = *namespacesFlag
	text, err = json.Marshal(w)
	must(l.t, err)
	l.workload = filepath.Join(l.t.TempDir(), "publish.json")
	must(l.t, os.WriteFile(l.workload, text, 0o600))
	return time.Duration(seconds * float64(time.Second))
}

func (l *load) launch(data float64, duration time.Duration) *run {
	ctx, cancel := context.WithCancel(l.t.Context())
	r := &run{timed: make(chan struct{}), ended: make(chan struct{}), cancel: cancel}
	l.runs = append(l.runs, r)
	l.running.Go(func() {
		defer close(r.ended)
		r.result = harness.Run(l.t, harness.Command{Program: "varve-lab", Context: ctx, Stderr: r, Args: []string{
			"load", l.workload, "--json", "--config", l.config,
			"--load", fmt.Sprint(*loadFlag), "--data", fmt.Sprint(data), "--duration", duration.String(),
		}})
	})
	return r
}

func (l *load) play(r *run, duration time.Duration) {
	for {
		select {
		case <-r.timed:
		case <-r.ended:
			return
		case <-l.enough:
			select {
			case <-r.timed:
			default:
				r.dropped = true
				r.cancel()
			}
			return
		}
		select {
		case <-time.After(duration - furtherLead):
		case <-r.ended:
			return
		case <-l.enough:
			return
		}
		// These are stretched too, or a long test would come to have more namespaces than a cluster may.
		duration = stretched(furtherFor)
		r = l.launch(min(furtherData, *dataFlag), duration)
	}
}

// Write takes the generator's log.
func (r *run) Write(text []byte) (int, error) {
	const start = "the timed part starts"
	r.mu.Lock()
	defer r.mu.Unlock()
	before := bytes.Contains(r.log, []byte(start))
	if r.log = append(r.log, text...); !before && bytes.Contains(r.log, []byte(start)) {
		close(r.timed)
	}
	return len(text), nil
}

// name is what the names of the run's namespaces start with.
func (r *run) name() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return string(regexp.MustCompile(`lab-[a-z0-9]+`).Find(r.log))
}

// finish waits for the load to end and read back, and returns the report of each run. The test fails if an answer was
// wrong, a file went unread, or the load did no work. Refusals and delays are the caller's to judge.
func (l *load) finish() (reports []*report.Report) {
	l.t.Helper()
	close(l.enough)
	l.running.Wait()
	for _, r := range l.runs {
		if r.dropped {
			continue
		}
		got := new(report.Report)
		if err := json.Unmarshal([]byte(r.result.Stdout), got); err != nil || got.Run == "" {
			l.t.Fatalf("the generator gave no report: %v", r.result)
		}
		small := got.Groups["small"]
		l.t.Logf("%.0f s at load %v: %.0f commits a second, p99 %.0f ms, %d refused, %d unknown, %d unsent; %d elections; %d files read back; %q",
			got.DurationS, got.Load, got.CommitsPerS, small.P99Ms, small.Refused, small.Unknown, small.Unsent, got.Elections, got.ReadBack.Files, got.FailedWith)
		if got.Wrong > 0 || got.ReadBack.Unread > 0 || r.result.Exit != 0 {
			l.t.Errorf("the generator exited %d, with %d wrong answers and %d files unread: %q", r.result.Exit, got.Wrong, got.ReadBack.Unread, got.WrongExamples)
		}
		reports = append(reports, got)
	}
	// No answer is no wrong answer either.
	if first := reports[0]; first.CommitsPerS == 0 || first.ReadBack.Files == 0 || first.CollectedBytes == 0 {
		l.t.Errorf("the load made %.0f commits a second and read %d files back, and %d bytes were collected", first.CommitsPerS, first.ReadBack.Files, first.CollectedBytes)
	}
	return reports
}
