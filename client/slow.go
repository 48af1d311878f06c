package client

import (
	"math/rand/v2"
	"time"
)

const (
	// A gateway whose small answers take slowAnswer on average is compared with another. That costs a connection, so the trial
	// begins only after trialAfter, when a stall has passed, and at some time within trialSpread, so that not all jobs connect at
	// once. A gateway that says it is busy is seldom alone in that, and the spread is then wider.
	slowAnswer                               = 40 * time.Millisecond
	trialAfter, trialSpread, busyTrialSpread = time.Second, 3 * time.Second, 30 * time.Second
	// A trial has three stages, of so many answers each: from the gateway, from its rival, and from the gateway again.
	stageAnswers, rivalsStage = 4, 1
)

// lag is what is known of a gateway that is slow, but not so slow that its attempts are hedged. Only another gateway's
// answers can tell whether the trouble is its own, or else the namespace's or the distance (journal 150).
type lag struct {
	mean time.Duration
	// The next trial begins at trialAt, and the one after that a pause later. Until then the gateway may be left.
	trialAt time.Time
	pause   time.Duration
	left    bool
	// rival is the gateway that has last stood in for it, or -1.
	rival int

	// These are of the trial: how long each stage's answers have taken in all, and how many there have been.
	took    [3]time.Duration
	answers int
}

// noteAnswer takes in how long a brief attempt took.
func (g *gateways) noteAnswer(i int, took time.Duration, busy bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.lags) == 0 && took <= slowAnswer {
		return
	}
	now := time.Now()
	for _, l := range g.lags {
		if l.rival == i && l.rivalsTurn() {
			l.count(took, now)
		}
	}
	l := g.lags[i]
	if l == nil {
		l = &lag{mean: slowAnswer, trialAt: now.Add(trialAfter + rand.N(trialSpread)), pause: minAvoid, rival: -1}
		g.lags.set(i, l)
	}
	switch l.mean += (min(took, 2*l.mean) - l.mean) / 4; {
	case l.mean <= slowAnswer:
		g.lags.remove(i)
	case now.Before(l.trialAt) || l.rivalsTurn():
	case l.answers == 0 && busy && rand.N(busyTrialSpread) > trialSpread:
		l.trialAt = now.Add(trialSpread)
	default:
		l.count(took, now)
	}
}

func (l *lag) rivalsTurn() bool { return l.answers/stageAnswers == rivalsStage }

// count leaves a gateway that took twice as long as its rival, both before and after.
func (l *lag) count(took time.Duration, now time.Time) {
	l.took[l.answers/stageAnswers] += took
	if l.answers++; l.answers == len(l.took)*stageAnswers {
		pause, left := min(2*l.pause, maxAvoid), min(l.took[0], l.took[2]) > 2*l.took[rivalsStage]
		*l = lag{mean: l.mean, trialAt: now.Add(pause + rand.N(pause/2)), pause: pause, left: left, rival: -1}
	}
}

// unlessSlow returns the gateway that a namespace's operation is meant for, or one that stands in for it in a first attempt.
func (g *gateways) unlessSlow(own int, h *home, tried []int) int {
	l := g.lags[own]
	if l == nil || len(tried) > 0 || !l.rivalsTurn() && (!l.left || !time.Now().Before(l.trialAt)) {
		return own
	}
	rival := g.pickOther(h, []int{own})
	if rival < 0 || !g.usable(rival, tried) {
		return own
	}
	l.rival = rival
	return rival
}
