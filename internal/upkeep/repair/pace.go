package repair

import (
	"context"
	"time"
)

const (
	firstRetry   = 200 * time.Millisecond
	longestRetry = 30 * time.Second
)

// allowance paces work of any size. Work may begin unless earlier work is still being paid for, and what was not
// used is saved up for a short while only.
type allowance struct {
	perSecond float64
	saveFor   time.Duration
	paidAt    time.Time
}

func (a *allowance) spend(now time.Time, amount float64) {
	if earliest := now.Add(-a.saveFor); a.paidAt.Before(earliest) {
		a.paidAt = earliest
	}
	a.paidAt = a.paidAt.Add(time.Duration(amount / a.perSecond * float64(time.Second)))
}

// wait returns how long it is until more may begin.
func (a *allowance) wait(now time.Time) time.Duration { return max(0, a.paidAt.Sub(now)) }

// retry spaces attempts ever wider. The zero retry is due.
type retry struct {
	dueAt time.Time
	gap   time.Duration
}

func (r *retry) putOff(now time.Time) {
	r.gap = min(max(2*r.gap, firstRetry), longestRetry)
	r.dueAt = now.Add(r.gap)
}

func (r *retry) due(now time.Time) bool { return !r.dueAt.After(now) }

// pause reports whether the time passed before ctx ended.
func pause(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	}
	return ctx.Err() == nil
}
