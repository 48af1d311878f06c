// Package beat decides how long work waits for company. Sharing a message or a sync saves cores and disks, but the wait is worth
// something only while those are short. So a beat follows what shows that, and never how long a round trip takes: distance is no
// overload. Only time depends on this (journal 380).
//
// Nothing here has a lock. Each type is guarded by its user's.
package beat

import (
	"cmp"
	"time"
)

const (
	// A Rate and a Queue look back over one or two periods.
	period = 100 * time.Millisecond
	// A Queue remembers its least for one or two of these, so a leader that has moved further away soon stops looking busy.
	memory = 30 * time.Second
)

// step returns the longest of usual's halves and doubles that fits in a time, or 0 if that would be under a quarter of it. Beats of such
// lengths fall together, whichever each node has chosen.
func step(usual, worth time.Duration) time.Duration {
	length := usual / 4
	if worth < length || length == 0 {
		return 0
	}
	for 2*length <= worth {
		length *= 2
	}
	return length
}

// Next returns the end of the beat that holds a moment. That is a multiple of its length by the time of day, so that all nodes beat together.
func Next(after time.Time, length time.Duration) time.Time {
	if length == 0 {
		return after
	}
	return after.Add(length - after.Sub(after.Truncate(length)))
}

// Rate counts arrivals. The zero value is ready.
type Rate struct{ counts window[int] }

// Note counts one.
func (r *Rate) Note(now time.Time) { r.counts.turn(now, period).current++ }

// PerSecond is that of the last whole period, or of this one if it has had more already.
func (r *Rate) PerSecond(now time.Time) int {
	counts := r.counts.turn(now, period)
	return max(counts.current, counts.last) * int(time.Second/period)
}

// Queue tells how much of a round's time is spent behind other work. The zero value is ready.
//
// It goes by the quickest recent round. A mean would let one slow or leaderless namespace lengthen the beat of all its neighbours.
type Queue struct{ recent, ever window[time.Duration] }

// Note takes a round that has just ended.
func (q *Queue) Note(now time.Time, took time.Duration) {
	recent, ever := q.recent.turn(now, period), q.ever.turn(now, memory)
	recent.current, ever.current = lesser(recent.current, took), lesser(ever.current, took)
}

// Delay is how much longer the quickest recent round took than the least. It is 0 if there has been none.
func (q *Queue) Delay(now time.Time) time.Duration {
	recent, ever := q.recent.turn(now, period), q.ever.turn(now, memory)
	return max(lesser(recent.current, recent.last)-lesser(ever.current, ever.last), 0)
}

// lesser takes 0 for none.
func lesser(a, b time.Duration) time.Duration { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// window has a figure for the period that is running, and for the one before.
type window[T any] struct {
	began         time.Time
	current, last T
}

func (w *window[T]) turn(now time.Time, length time.Duration) *window[T] {
	switch passed := now.Sub(w.began); {
	case passed >= 2*length:
		*w = window[T]{began: now}
	case passed >= length:
		*w = window[T]{began: w.began.Add(length), last: w.current}
	}
	return w
}
