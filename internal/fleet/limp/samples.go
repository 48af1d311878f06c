package limp

import (
	"slices"
	"sync"
	"time"
)

// sample has a delay for each cause. 0 says that there was nothing to measure.
type sample [causes]time.Duration

func (s *sample) worst() time.Duration { return slices.Max(s[:]) }

type mean struct{ sum, weight float64 }

func (m *mean) add(delay, weight time.Duration) {
	m.sum, m.weight = m.sum+float64(delay)*float64(weight), m.weight+float64(weight)
}

func (m *mean) value() time.Duration { return time.Duration(m.sum / max(m.weight, 1)) }

// Delays gathers those of one kind of call. It is safe for concurrent use.
type Delays struct {
	mu   sync.Mutex
	mean mean
}

// Note takes a call that has ended. A long one holds up more requests than a short one, and so weighs more.
func (d *Delays) Note(took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.mean.add(max(took, 1), max(took, 1))
}

func (d *Delays) take() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	taken := d.mean
	d.mean = mean{}
	return taken.value()
}

const (
	windowPeriods = 8
	// freshFor is how long a measure counts.
	freshFor = windowPeriods * period
)

// window has the latest samples of one cause, the newest first.
type window struct {
	delays [windowPeriods]time.Duration
	at     time.Time
}

// add counts a delay that has filled several periods for up to three of them, so that neither one pause nor two make a limp.
func (w *window) add(delay time.Duration, now time.Time) {
	for range min(max((min(2*delay, now.Sub(w.at))+period/2)/period, 1), 3) {
		copy(w.delays[1:], w.delays[:])
		w.delays[0] = delay
	}
	w.at = now
}

func (w *window) fresh(now time.Time) bool { return now.Sub(w.at) <= freshFor }

func (w *window) worrying() bool { return max(w.delays[0], w.delays[1]) >= leastDelay }

// low is held against this node: all samples but one reach it.
func (w *window) low() time.Duration { return w.sorted()[1] }

// high is what a peer must be far slower than. Only one sample exceeds it, and that is not the newest.
func (w *window) high() time.Duration { return max(w.sorted()[windowPeriods-2], w.delays[0]) }

func (w *window) sorted() [windowPeriods]time.Duration {
	delays := w.delays
	slices.Sort(delays[:])
	return delays
}

const (
	// A process that waits for cores counts as delayed by what it would wait in the course of this much work.
	typicalWork = 8 * time.Millisecond
	// ownQueue is how long a goroutine may wait for its turn in a process that has work for all its cores.
	ownQueue = 50 * time.Millisecond
)

// usage is the last reading of Config.CPUTimes.
type usage struct {
	at          time.Time
	ran, waited time.Duration
}

// correct takes from a sample what the node's own load explains, and returns its wait for cores that other processes have.
// A reading costs a few calls for each thread, so none is made unless it is wanted.
func (u *usage) correct(s *sample, config Config, wanted bool) (wait time.Duration) {
	last := *u
	if *u = (usage{}); !wanted {
		return 0
	}
	u.ran, u.waited = config.CPUTimes()
	if u.at = time.Now(); last.at.IsZero() || u.ran <= last.ran {
		return 0
	}
	ran, waited, room := u.ran-last.ran, u.waited-last.waited, u.at.Sub(last.at)*time.Duration(config.Cores)
	for c, delay := range s {
		if delay > 0 && ran+waited > room*3/4 {
			s[c] = max(delay-ownQueue, min(delay, leastDelay-1))
		}
	}
	if ran < room/2 {
		wait = time.Duration(float64(typicalWork) * float64(waited) / float64(max(ran, typicalWork)))
	}
	return wait
}
