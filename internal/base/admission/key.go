package admission

import (
	"slices"
	"time"
)

const (
	// A key's window opens only if its commits are spread as over this many equal flows, and is lifted at half as many.
	wideFlows = 4
	// Work stops counting against that window after one to two of these, so a namespace that is stuck holds up no other.
	generation = 250 * time.Millisecond
)

// key is the limit on all of one access key's work, of every kind. It is for a key that overloads the cluster through
// many namespaces, whose own windows would each starve their batches while its reads took the rest (journal 203).
//
// Its line is served newest first. Most work then waits for almost nothing, and the rest for longestWait, where in turn all
// would be late, and many more conditions would fail meanwhile.
type key struct {
	window
	// generations counts those that have ended, and young the work in flight that began in the present one.
	generations, young int
	generationBegan    time.Time
	// Of the present round: how many answers were late, and the sum of the squares of each flow's answers.
	late, squares int
}

// share is a flow's answers in one round of its key's.
type share struct {
	round   time.Time
	answers int
}

func (k *key) limits() bool  { return k.size > 0 }
func (k *key) hasRoom() bool { return !k.halved() && (!k.full() || k.inFlight < freePerKey) }

func (k *key) age(now time.Time) {
	if now.Sub(k.generationBegan) >= generation {
		k.generations, k.generationBegan, k.inFlight, k.young = k.generations+1, now, k.young, 0
	}
	if now.Sub(k.roundBegan) > calm { // It has had no commits.
		k.window, k.late, k.squares = window{inFlight: k.inFlight, line: k.line, roundBegan: now}, 0, 0
	}
}

func (k *key) enter() (generation int) {
	k.inFlight, k.young = k.inFlight+1, k.young+1
	return k.generations
}

func (k *key) leave(generation int) {
	if generation == k.generations {
		k.young--
	}
	if generation >= k.generations-1 {
		k.inFlight--
	}
}

func (k *key) serveLine() {
	for last := len(k.line) - 1; last >= 0 && k.hasRoom(); last-- {
		k.line[last] <- k.enter()
		k.line = slices.Delete(k.line, last, last+1)
	}
}

// note takes in a commit's delay since it passed the key's line.
func (k *key) note(now time.Time, delay, target, least time.Duration, of *share) {
	if of.round != k.roundBegan {
		*of = share{round: k.roundBegan}
	}
	k.squares, of.answers = k.squares+2*of.answers+1, of.answers+1
	if delay > 2*target {
		k.late++
	}
	answers, limited := k.answers+1, k.limits()
	if limited {
		// A short queue keeps the batches full. One flow's long one is for its own window.
		longest := max(4*target, 3*k.floor.delay)
		if !k.floor.measure.began.IsZero() {
			longest = max(longest, 2*generation)
		}
		delay, target = min(delay, longest), target*3/2
	}
	if k.observe(now, delay, target, least); k.answers > 0 {
		return
	}
	if flows := answers * answers / k.squares; flows < wideFlows/2 || !limited && (flows < wideFlows || k.late < answers/2) {
		k.size, k.slowRounds = 0, 0
	}
	k.late, k.squares = 0, 0
}
