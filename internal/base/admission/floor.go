package admission

import (
	"cmp"
	"time"
)

const (
	// At its floor a window lets the delays of its wider days pass, and then takes the mean of so many rounds.
	floorRounds = 3
	// It then has so many rounds to treble.
	trialRounds = 20
	// All gateways measure anew at the same moments of the wall clock. Else each would take the others' queue for distance,
	// and they would outbid each other without end. A clock that is wrong costs only delay.
	floorPeriod = 20 * time.Second
	// A window that stays at its floor loses little by measuring, and noise may have misled it.
	shutPeriod = floorPeriod / 8
)

// floor finds the delay that a window cannot shorten, by what is left when it has shrunk all the way. On slow disks that is above
// any aim, so the window would stay there, and the backlog would keep it from being lifted (journal, bug-a-short-cut-shuts-the-windows-for-good).
type floor struct {
	// delay is 0 unless it is known. It is measured once in a period, and is `fixed` unless it has proved to be a queue.
	delay time.Duration
	fixed bool
	at    time.Time
	// load is the work that was in flight then, and resume the size that the window had given up for the measure.
	load, resume float64
	// rounds counts those since.
	rounds int

	measure measure
}

// measure is made at the floor, and then with half as much in flight. A queue of the flow's own making shrinks by that.
type measure struct {
	began  time.Time
	rounds int
	delays time.Duration
	// These are set for the second part.
	atFloor time.Duration
	half    int
}

// halved reports whether work must wait for that second part.
func (w *window) halved() bool { return w.floor.measure.half > 0 && w.inFlight >= w.floor.measure.half }

// leastAim leaves room to work a backlog off. What even the fastest answer takes is distance or a slow disk, unless a queue has always stood.
func (w *window) leastAim() time.Duration {
	if w.floor.fixed {
		return 2 * w.floor.delay
	}
	return min(w.fastest, w.fastestBefore, cmp.Or(w.floor.delay, w.fastest)) * 5 / 4
}

// watchFloor ends each round.
func (w *window) watchFloor(now time.Time, mean, target time.Duration) {
	f, holds := &w.floor, w.size > 0 && (len(w.line) > 0 || !w.lastHeld.Before(w.roundBegan))
	unproved := !f.fixed && w.leastAim() > target
	shut := (unproved || w.size <= freePerFlow && mean > max(target, w.leastAim())) && w.roundBegan.Before(now.Truncate(shutPeriod))
	outdated := f.fixed && f.at.Before(now.Truncate(floorPeriod))
	switch {
	case !holds && mean <= target:
		*f = floor{}
	case !holds:
		f.measure = measure{}
	case !f.measure.began.IsZero():
		if w.size = minWindow; now.Sub(f.measure.began) >= 2*mean {
			w.measureRound(now, mean)
		}
	case shut || outdated:
		f.measure.began, f.resume, w.size = now, w.size, minWindow
	default:
		// If the delay has risen with the window, it was a queue after all.
		if f.rounds++; f.rounds == trialRounds && w.size < 3*f.load {
			f.fixed = false
		}
	}
}

func (w *window) measureRound(now time.Time, mean time.Duration) {
	f, m := &w.floor, &w.floor.measure
	if m.rounds, m.delays = m.rounds+1, m.delays+mean; m.rounds < floorRounds {
		return
	}
	switch delay, load := m.delays/floorRounds, float64(2*m.half); {
	case f.fixed:
		w.size, *f = f.resume, floor{delay: delay, fixed: true, at: now, load: f.load}
	case m.half == 0:
		*m = measure{began: now, atFloor: delay, half: w.inFlight/2 + 1}
	// The gateways' rounds drift apart, so one may see little of the others' halving. What has been a queue needs more to be cleared.
	case delay < m.atFloor*3/4, f.delay != 0 && delay < m.atFloor*9/10:
		*f = floor{delay: delay, at: now}
	default:
		w.size, *f = max(load, f.resume), floor{delay: m.atFloor, fixed: true, at: now, load: load}
	}
}
