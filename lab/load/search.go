package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/tidewater-imaging/varve/lab/report"
)

const (
	// A search ends when a load that failed is within this factor of one that held.
	searchPrecision = 1.07
	// It gives up below this share of the load that it started from.
	lowestShare = 1.0 / 256

	shortestTrial = 5 * time.Second
)

// search looks for the highest load that holds.
type search struct {
	start       float64
	short, full time.Duration
	// try runs one trial, and says whether it held.
	try func(load float64, duration time.Duration) (bool, error)
}

// run finds the neighbourhood by short trials, and believes only full ones: a long run meets stalls that a
// short one misses, and forgives one that would fail a short one.
func (s search) run() error {
	load, step := s.start, 2.0
	if s.short < s.full {
		var err error
		if load, err = s.narrow(load, step, s.short); err != nil {
			return err
		}
		// A little less than the precision, which rounding could otherwise overstep.
		step = searchPrecision - 0.01
	}
	_, err := s.narrow(load, step, s.full)
	return err
}

// narrow moves away from a load in growing steps until the verdict changes, and then halves the gap.
// It returns the highest load that held, or else the lowest that it tried.
func (s search) narrow(load, step float64, duration time.Duration) (float64, error) {
	held, failed := 0.0, math.Inf(1)
	for ; failed > held*searchPrecision && load >= s.start*lowestShare; step = min(step*step, 2) {
		ok, err := s.try(load, duration)
		if err != nil {
			return 0, err
		}
		if ok {
			held = load
		} else {
			failed = load
		}
		switch {
		case held == 0:
			load = tidy(failed / step)
		case math.IsInf(failed, 1):
			load = tidy(held * step)
		default:
			load = tidy(math.Sqrt(held * failed))
		}
	}
	return cmp.Or(held, failed), nil
}

// climb tries loads in turn, until one does not hold.
func (s search) climb(ladder []float64) error {
	for _, load := range ladder {
		if ok, err := s.try(load, s.full); !ok {
			return err
		}
	}
	return nil
}

// tidy rounds a load to three digits.
func tidy(load float64) float64 {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(load, 'g', 3, 64), 64)
	return rounded
}

// errUnsound ends a search: after a wrong answer no load holds.
var errUnsound = errors.New("an answer was wrong")

// findMax reports the full trial with the highest load that held; or, if none did or an answer was wrong, the last.
// All generators see the same verdicts, so they take the same steps.
func (r *run) findMax(ctx context.Context) (*report.Report, error) {
	var last, best *report.Report
	var trials []report.Trial
	var notes []string
	s := search{start: r.Load, short: min(max(r.Duration/6, shortestTrial), r.Duration), full: r.Duration}
	s.try = func(load float64, duration time.Duration) (bool, error) {
		_, err := r.idleConnections(load)
		fits, err := exchange(ctx, r.meeting, err == nil)
		if err != nil || slices.Contains(fits, false) {
			notes = []string{fmt.Sprintf("load %g was not tried: %v", load, errTooManyJobs)}
			return false, err
		}
		if last, err = r.trial(ctx, load, duration); err != nil {
			return false, err
		}
		all, err := r.verdict(ctx, *last)
		if err != nil {
			return false, err
		}
		r.Log.Info("trial ended", "load", load, "duration", duration, "holds", all.Holds, "commits_per_s", all.CommitsPerS)
		if trials = append(trials, all.Trial()); r.OnTrial != nil {
			r.OnTrial(all)
		}
		if !all.Sound() {
			best = nil
			return false, errUnsound
		}
		if all.Holds && duration == r.Duration {
			best = last
		}
		return all.Holds, nil
	}
	run := s.run
	if len(r.Ladder) > 0 {
		run = func() error { return s.climb(r.Ladder) }
	}
	if err := run(); err != nil && !errors.Is(err, errUnsound) {
		return nil, err
	}
	if best = cmp.Or(best, last); best == nil {
		return nil, errTooManyJobs
	}
	best.Trials, best.Notes = trials, append(best.Notes, notes...)
	return best, nil
}

// verdict merges the totals of all generators.
func (r *run) verdict(ctx context.Context, own report.Report) (*report.Report, error) {
	own.Seconds = nil
	all, err := exchange(ctx, r.meeting, &own)
	if err != nil {
		return nil, err
	}
	return report.Merge(all)
}
