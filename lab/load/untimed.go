package load

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/lab/ledger"
	"github.com/tidewater-imaging/varve/lab/target"
)

const (
	retryPause = 200 * time.Millisecond
	// slowestBytesPerS is the pace below which a large transfer times out.
	slowestBytesPerS = 2 << 20
	// setUpConnections is how many connections a job keeps outside the timed part.
	setUpConnections = 64
)

// timeout returns the time allowed for an operation that moves that many bytes.
func (r *run) timeout(bytes int64) time.Duration {
	return r.Timeout + time.Duration(float64(bytes)/slowestBytesPerS*float64(time.Second))
}

// persist repeats a step that is safe to repeat, while it fails in a way that may pass and RetryFor lasts.
func (r *run) persist(ctx context.Context, bytes int64, step func(context.Context) error) error {
	start := time.Now()
	return r.repeat(ctx, r.timeout(bytes), func() bool { return time.Since(start) <= r.RetryFor }, step)
}

// insist is persist for the long steps before the first trial, of which a store under overload finishes only some
// at a time. It gives none up while others are being finished.
func (r *run) insist(ctx context.Context, step func(context.Context) error) error {
	start := time.Now()
	err := r.repeat(ctx, max(r.RetryFor, r.timeout(r.abilities.BatchBytes+r.largestFile)), func() bool {
		return time.Since(time.Unix(0, max(start.UnixNano(), r.progressedUnixNs.Load()))) <= r.RetryFor
	}, step)
	if err == nil {
		r.progressedUnixNs.Store(time.Now().UnixNano())
	}
	return err
}

func (r *run) repeat(ctx context.Context, timeout time.Duration, patient func() bool, step func(context.Context) error) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, timeout)
		err := step(attempt)
		cancel()
		mayPass := slices.Contains([]string{"", errs.Unavailable, errs.Overloaded, errs.Unknown}, errs.Code(err))
		if err == nil || !mayPass || errors.Is(err, target.ErrCannot) || errors.Is(err, ledger.ErrWrong) || !patient() {
			return err
		}
		r.retries.Add(1)
		r.lastFailure.Store(new(err.Error()))
		if !sleep(ctx, retryPause) {
			return err
		}
	}
}

// sleep reports whether the time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// share deals tasks out to so many jobs, and stops at the first error.
func share[Task any](ctx context.Context, r *run, count int, tasks iter.Seq[Task], do func(context.Context, target.Conn, Task) error) error {
	jobs, running := errgroup.WithContext(ctx)
	queue := make(chan Task)
	for range count {
		jobs.Go(func() error {
			conn, err := r.Target.Connect(running, setUpConnections)
			if err != nil {
				return err
			}
			defer conn.Close()
			for task := range queue {
				if err := do(running, conn, task); err != nil {
					return err
				}
			}
			return nil
		})
	}
	for task := range tasks {
		select {
		case queue <- task:
			continue
		case <-running.Done():
		}
		break
	}
	close(queue)
	return cmp.Or(jobs.Wait(), ctx.Err())
}
