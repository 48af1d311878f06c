package consensus

import (
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus/backing"
)

// A voter or notary is late after one to two waits, and all the notaries are then asked in its place. On a busy machine a sound voter is often that
// slow, and still answers before the notaries do. So such notes lengthen the wait for a few seconds. Only time depends on this.
const (
	// These are in hundredths of a tick.
	shortestWait, longestWait, waitStep = 20, 50, 10
	// The wait shrinks by one hundredth in so many ticks.
	shrinkTicks = 4
)

// late holds the replicas that wait for their last holders. One timer serves them all, and only while there are any.
type late struct {
	waiting []lateReplica
	armed   bool
	longer  int // than shortestWait
}

type lateReplica struct {
	*replica
	// seen is what it waited for when the timer last ran out.
	seen backing.Extent
}

func (l *loop) awaitLate(r *replica) {
	if !r.isListedLate {
		r.isListedLate, l.late.waiting = true, append(l.late.waiting, lateReplica{replica: r})
	}
	if !l.late.armed {
		l.late.armed = true
		time.AfterFunc(l.host.config.Tick*time.Duration(shortestWait+l.late.longer)/100, func() { l.host.inbox.post(l.findLate) })
	}
}

func (l *loop) findLate() {
	waiting := l.late.waiting
	l.late.waiting, l.late.armed = waiting[:0], false
	for _, w := range waiting {
		w.isListedLate = false
		due, waits := w.backing.Due()
		switch {
		case !waits || w.stopped() != nil:
		case due == w.seen:
			w.do(w.backing.MarkOverdue)
		default:
			l.awaitLate(w.replica)
			l.late.waiting[len(l.late.waiting)-1].seen = due
		}
	}
}

// tick takes the notes of this tick that the voter has overtaken, less those that it has not.
func (t *late) tick(ticks uint64, needless int) {
	if needless > 0 {
		t.longer = min(t.longer+waitStep, longestWait-shortestWait)
	} else if ticks%shrinkTicks == 0 {
		t.longer = max(t.longer-1, 0)
	}
}
