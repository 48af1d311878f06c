// Package pulse makes the periodic work of a process fall due together.
//
// To wake a sleeping process costs many times what a loop does when it finds nothing to do, and a node has dozens of such loops.
// So all count their periods from one moment, and those whose periods divide each other share their wake-ups (journal 260).
// The moment is random, so that nodes which start together do not all work at once. Only speed depends on this.
package pulse

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// idlePeriod is the shortest period that a loop should have while it finds nothing to do.
const idlePeriod = 250 * time.Millisecond

// Period returns a loop's usual one, which is lengthened while the loop is idle.
func Period(usual time.Duration, idle bool) time.Duration {
	if idle {
		return max(usual, idlePeriod)
	}
	return usual
}

// origin is for the process, since that is what sleeps and wakes.
var origin atomic.Pointer[time.Time]

// Begin sets the moment, once. Until then each loop counts from its own start, as suits many nodes in one process.
func Begin() {
	origin.CompareAndSwap(nil, new(time.Now().Add(-rand.N(time.Minute))))
}

// Next returns how long a loop with that period is to wait now. That is at least half of it, so a round that was late is not followed at once.
func Next(period time.Duration) time.Duration {
	if from := origin.Load(); from != nil && period > 0 {
		return next(time.Since(*from), period)
	}
	return period
}

func next(elapsed, period time.Duration) time.Duration {
	return period + period/2 - (elapsed+period/2)%period
}

// Ticker is like time.Ticker, and ticks when Next says.
type Ticker struct {
	C <-chan time.Time

	stop   func()
	period time.Duration
}

// SetPeriod replaces C, unless that is the period already.
func (t *Ticker) SetPeriod(period time.Duration) {
	if period != t.period {
		t.stop()
		*t = *NewTicker(period)
	}
}

// Stop ends the ticks.
func (t *Ticker) Stop() { t.stop() }

// NewTicker returns one that is running.
func NewTicker(period time.Duration) *Ticker {
	if origin.Load() == nil {
		plain := time.NewTicker(period)
		return &Ticker{plain.C, plain.Stop, period}
	}
	ticks := make(chan time.Time, 1)
	var mu sync.Mutex
	var timer *time.Timer
	stopped := false
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(Next(period), func() {
		mu.Lock()
		defer mu.Unlock()
		if stopped {
			return
		}
		timer.Reset(Next(period))
		select {
		case ticks <- time.Now():
		default:
		}
	})
	return &Ticker{ticks, func() {
		mu.Lock()
		defer mu.Unlock()
		stopped = true
		timer.Stop()
	}, period}
}
