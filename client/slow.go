package client

import (
	"math/rand/v2"
	"time"
)

const (
	// A gateway whose small answers take slowAnswer on average is compared with another, once that has lasted for one to three
	// times firstTrialAfter. So a stall that passes costs no connection, and a slow namespace's jobs do not all connect at once.
	slowAnswer      = 30 * time.Millisecond
	firstTrialAfter = time.Second
	// In a trial the two take turns, until each has given so many answers. The first is left if it took twice as long.
	trialAnswers = 5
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
	rival         int
	rivalsTurn    bool
	own, standIns answers
}

type answers struct {
	count int
	took  time.Duration
}

func (a *answers) add(took time.Duration) { a.count, a.took = a.count+1, a.took+took }
func (a *answers) mean() time.Duration    { return a.took / time.Duration(a.count) }

// noteAnswer takes in how long a brief attempt took.
func (g *gateways) noteAnswer(i int, took time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.lags) == 0 && took <= slowAnswer {
		return
	}
	now := time.Now()
	for _, l := range g.lags {
		if l.rival == i && !now.Before(l.trialAt) {
			l.standIns.add(took)
			l.judge(now)
		}
	}
	l := g.lags[i]
	if l == nil {
		l = &lag{mean: slowAnswer, trialAt: now.Add(firstTrialAfter + rand.N(2*firstTrialAfter)), pause: minAvoid, rival: -1}
		g.lags[i] = l
	}
	if l.mean += (min(took, 2*l.mean) - l.mean) / 4; l.mean <= slowAnswer {
		delete(g.lags, i)
	} else if !now.Before(l.trialAt) {
		l.own.add(took)
		l.rivalsTurn = took > slowAnswer
	}
}

func (l *lag) judge(now time.Time) {
	if min(l.own.count, l.standIns.count) >= trialAnswers {
		pause := min(2*l.pause, maxAvoid)
		*l = lag{mean: l.mean, trialAt: now.Add(pause + rand.N(pause/2)), pause: pause, left: l.own.mean() > 2*l.standIns.mean(), rival: -1}
	}
}

// unlessSlow returns the gateway that a namespace's operation is meant for, or one that stands in for it in a first attempt.
func (g *gateways) unlessSlow(own int, h *home, tried []int) int {
	l := g.lags[own]
	if l == nil || len(tried) > 0 || !l.rivalsTurn && (!l.left || !time.Now().Before(l.trialAt)) {
		return own
	}
	rival := g.pickOther(h, []int{own})
	if l.rivalsTurn = false; rival < 0 || !g.usable(rival, tried) {
		return own
	}
	l.rival = rival
	return rival
}
