// Package load runs a workload against a target and reports what happened: it preloads, drives the timed part,
// reads the result back, and can search for the highest load that holds.
//
// Its figures err against the store. Every operation that was due is counted, from when it was due, and
// every answer is judged by package ledger. lab/load/README.md has the whole account.
package load

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/lab/ledger"
	"github.com/tidewater-imaging/varve/lab/report"
	"github.com/tidewater-imaging/varve/lab/target"
	"github.com/tidewater-imaging/varve/lab/workload"
)

// The defaults of Config.
const (
	DefaultTimeout       = 30 * time.Second
	DefaultRetryFor      = 2 * time.Minute
	DefaultMeetTimeout   = time.Hour
	DefaultSetUpJobs     = 32
	DefaultReadBackFiles = 50_000
	DefaultReadBackTime  = 30 * time.Second
)

// Config describes a run. Only Workload and Target are needed.
type Config struct {
	Workload *workload.Workload
	Target   target.Target
	// Load multiplies rates and jobs, and Data the preload and the paths.
	Load, Data float64
	// Duration replaces the workload's own.
	Duration time.Duration
	FindMax  bool
	// Ladder, if set, replaces Load: a run is made at each of its loads in turn, until one does not hold.
	Ladder []float64
	// Keep names the preload, so that later runs with that name use it, and what was written since, and make none.
	Keep string
	// Rest is the pause after the preload, in which the store can finish what that has left it to do.
	Rest time.Duration
	// This generator is number Part, from 0, of Parts. Those with the same settings and the same Meeting find
	// each other through the store, and wait up to MeetTimeout for each other at every step.
	Part, Parts int
	Meeting     string
	MeetTimeout time.Duration
	// Timeout ends an operation that has been sent. A large one gets more, in proportion to its bytes.
	Timeout time.Duration
	// RetryFor is how long a step outside the timed part is tried again.
	RetryFor time.Duration
	// SetUpJobs is the number of jobs that preload, warm up and read back.
	SetUpJobs int
	// The read-back stops after this many files or this long.
	ReadBackFiles int
	ReadBackTime  time.Duration
	// MetricsURLs replace the pages that the target names.
	MetricsURLs []string
	// OnTrial is given the totals of all generators after each trial of a search or a ladder.
	OnTrial func(*report.Report)
	Log     *slog.Logger
}

func (c *Config) fillIn() {
	c.Load, c.Data, c.Parts = cmp.Or(c.Load, 1), cmp.Or(c.Data, 1), cmp.Or(c.Parts, 1)
	c.Duration = cmp.Or(c.Duration, time.Duration(c.Workload.DurationS*float64(time.Second)))
	c.MeetTimeout = cmp.Or(c.MeetTimeout, DefaultMeetTimeout)
	c.Timeout = cmp.Or(c.Timeout, DefaultTimeout)
	c.RetryFor = cmp.Or(c.RetryFor, DefaultRetryFor)
	c.SetUpJobs = cmp.Or(c.SetUpJobs, DefaultSetUpJobs)
	c.ReadBackFiles = cmp.Or(c.ReadBackFiles, DefaultReadBackFiles)
	c.ReadBackTime = cmp.Or(c.ReadBackTime, DefaultReadBackTime)
	c.Log = cmp.Or(c.Log, slog.New(slog.DiscardHandler))
}

// run is what lasts from the preload to the last trial.
type run struct {
	Config
	// workload has been scaled by Data, and not yet by a load.
	workload   *workload.Workload
	abilities  target.Abilities
	meeting    *meeting
	ledger     *ledger.Ledger
	dataset    dataset
	duplicates *duplicates
	snapshots  snapshots
	// largestFile is in bytes.
	largestFile int64
	// scratch holds the buffers in which reads are checked.
	scratch sync.Pool
	// trials counts the timed parts so far, so that none repeats the draws of another.
	trials uint64
	// Where earlier runs have used the namespaces, tag sets this one's keys and snapshots apart, and earlier its draws.
	tag     string
	earlier uint64
	// These tell how the steps outside the timed part are going.
	progressedUnixNs, retries atomic.Int64
	lastFailure               atomic.Pointer[string]
}

// Run performs the workload. A wrong answer is no error: it is in the report.
func Run(ctx context.Context, config Config) (*report.Report, error) {
	config.fillIn()
	w, err := config.Workload.WithData(config.Data)
	if err != nil {
		return nil, err
	}
	r := &run{Config: config, workload: w, abilities: config.Target.Abilities(), duplicates: newDuplicates(w), largestFile: largestFile(w)}
	if r.FindMax && !r.hasJudgedGroup() {
		return nil, errors.New("no group publishes under 256 KiB, so every load holds and there is no highest")
	}
	if r.Keep != "" && !r.abilities.Adoptable {
		return nil, errors.New("a preload cannot be kept in " + r.abilities.Name)
	}
	if _, err := r.idleConnections(r.Load); err != nil {
		return nil, err
	}
	r.meeting, err = r.meet(ctx)
	if err != nil {
		return nil, err
	}
	defer r.meeting.conn.Close()
	result, err := r.perform(ctx)
	if err != nil {
		r.meeting.leave(ctx, err)
	}
	return result, err
}

func (r *run) perform(ctx context.Context) (*report.Report, error) {
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	sleep(ctx, r.Rest)
	if r.FindMax || len(r.Ladder) > 0 {
		return r.findMax(ctx)
	}
	return r.trial(ctx, r.Load, r.Duration)
}

// prepare fills the namespaces, or finds them filled.
func (r *run) prepare(ctx context.Context) (err error) {
	r.dataset, err = r.findDataset(ctx)
	if err != nil {
		return err
	}
	r.ledger = ledger.New(ledger.Config{
		Workload: r.workload, Abilities: r.abilities, Run: r.dataset.Run, Secret: r.dataset.Secret, Part: r.Part, Parts: r.Parts,
	})
	if !r.dataset.Preloaded {
		return r.preload(ctx)
	}
	r.tag, r.earlier = r.meeting.run+"-", r.meeting.secret
	return r.adopt(ctx)
}

func (r *run) hasJudgedGroup() bool {
	for _, g := range r.workload.Groups {
		if g.Judged() && (g.Abandon < 1 || r.abilities.Transactions) {
			return true
		}
	}
	return false
}
