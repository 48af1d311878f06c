package admission

import (
	"cmp"
	"math/rand/v2"
	"time"
)

const (
	// A window is adjusted once a round, by the delays of the work that ended in it.
	round = 100 * time.Millisecond
	// A round is slow if its mean is late by more than three times the target, and a queue stands once slow rounds lead the
	// others by this many. A hiccup or an election makes one or two, however long it is.
	standingRounds = 5
	// One round changes the window by at most this factor, since its delays still show the window before.
	maxStep   = 1.25
	minWindow = 2
	// A window that has held nobody back for this long is lifted.
	calm = time.Second
	// The fastest answer is remembered for one to two of these.
	epoch = 5 * time.Second

	// Work that finds the window full waits its turn, which costs nothing and keeps the servers busy. The line is long
	// once a round's worth is waiting, and at least this many.
	minLine = 128
	// A refusal costs nearly as much as a small commit, so those refused are told to come back one at a time,
	// with this many answers between them.
	answersPerRetry    = 8
	minRetry, maxRetry = 10 * time.Millisecond, 1500 * time.Millisecond
)

// window is the limit on one flow's work in flight. It has no clock and no lock of its own.
type window struct {
	inFlight int
	// size is 0 while there is no limit.
	size float64
	// line has those who wait, oldest first.
	line []chan int

	roundBegan time.Time
	answers    int
	delays     time.Duration
	slowRounds int
	// pace is the time between two answers, in the last round.
	pace time.Duration

	epochBegan             time.Time
	fastest, fastestBefore time.Duration
	floor                  floor

	// lastHeld is when work last had to wait, and lastRetry when the last of those refused is due back.
	lastHeld, lastRetry time.Time
}

func (w *window) full() bool { return w.size > 0 && float64(w.inFlight) >= w.size }

// refuses draws lots, with odds that rise as the line grows from long to three times that. Under a sharp limit the jobs that have just been
// served would take every free place, and those that come back from a refusal would never get one.
func (w *window) refuses() bool {
	if w.size == 0 {
		return false
	}
	// Work that went ahead without waiting counts too.
	waiting, long := w.inFlight+len(w.line)-max(int(w.size), freePerFlow), max(int(round/w.pace), minLine)
	return waiting > long+rand.N(2*long)
}

// idle reports whether all that the window has learned is out of date.
func (w *window) idle(now time.Time) bool { return w.inFlight == 0 && now.Sub(w.roundBegan) > calm }

// refuse returns the time to retry.
func (w *window) refuse(now time.Time) time.Duration {
	retry := min(max(w.lastRetry.Sub(now), 0)+max(answersPerRetry*w.pace, time.Millisecond), maxRetry)
	w.lastHeld, w.lastRetry = now, now.Add(retry)
	return max(retry, minRetry)
}

// observe takes in the delay that one piece of work has met. The window aims no lower than `least`.
func (w *window) observe(now time.Time, delay, target, least time.Duration) {
	if now.Sub(w.epochBegan) > epoch {
		w.epochBegan, w.fastestBefore, w.fastest = now, cmp.Or(w.fastest, delay), delay
	}
	w.fastest = min(w.fastest, delay)
	w.answers, w.delays = w.answers+1, w.delays+delay
	if length := now.Sub(w.roundBegan); length >= round {
		w.pace = length / time.Duration(w.answers)
		w.adjust(now, target, least)
		w.roundBegan, w.answers, w.delays = now, 0, 0
	}
}

func (w *window) adjust(now time.Time, target, least time.Duration) {
	mean := w.delays / time.Duration(w.answers)
	w.watchFloor(now, mean, max(target, least))
	aim := max(target, least, w.leastAim())
	if mean > aim+3*target {
		w.slowRounds = min(w.slowRounds+1, standingRounds)
	} else {
		w.slowRounds = max(w.slowRounds-1, 0)
	}
	switch {
	case w.size == 0 && w.slowRounds >= standingRounds:
		w.size, w.lastHeld = max(float64(aim)/float64(w.pace), minWindow), now
	case w.size == 0:
	case w.slowRounds == 0 && now.Sub(w.lastHeld) > calm:
		w.size = 0
	default:
		// Adding a little makes flows that meet the same delay end up with the same window. One that is half unused does not grow.
		step := min(max(float64(aim)/float64(mean), 1/maxStep), maxStep)
		if next := max(w.size*step+0.5, minWindow); next < w.size || w.size < 2*float64(mean)/float64(w.pace) {
			w.size = next
		}
	}
}
