package packs

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A store that lost a shard to its substitute gets no new ones for this long. Otherwise one slow disk,
	// which nobody would mark down, would delay every write that drew it.
	laggardRest = time.Second

	// A fetch is late after this long, and a few times what such a fetch has lately taken.
	minHedgeDelay = 20 * time.Millisecond
	hedgeFactor   = 4
	// A fetch costs one round trip, and as much again for each time that it holds this many bytes.
	bytesPerRoundTrip = 256 << 10
	assumedRoundTrip  = time.Millisecond
	paceSamples       = 16
)

// laggards remembers which stores were lately too slow for a write. It has one entry for a node at most.
type laggards struct {
	until sync.Map // node to time.Time
}

func (l *laggards) add(node uint32) { l.until.Store(node, time.Now().Add(laggardRest)) }

func (l *laggards) has(node uint32) bool {
	until, ok := l.until.Load(node)
	return ok && time.Now().Before(until.(time.Time))
}

// traffic tells a busy writer from a quiet one. Only a busy one passes over a store early: a quiet one's receipts
// are often late for no fault of the store, since links and disks have gone cold, and it would only make garbage.
type traffic struct {
	mu     sync.Mutex
	latest [32]time.Time
	next   int
}

// note counts a write, and reports whether all the latest came within a second.
func (t *traffic) note() (busy bool) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	busy = now.Sub(t.latest[t.next]) < time.Second
	t.latest[t.next], t.next = now, (t.next+1)%len(t.latest)
	return busy
}

// pace follows how long fetches take. With a fixed delay, a busy cluster would see every read hedged, and
// so get several times the work just when it has the least room for it.
type pace struct {
	roundTrip atomic.Int64 // a moving average; an update lost to a race does no harm
}

func roundTrips(bytes int) time.Duration { return time.Duration(1 + bytes/bytesPerRoundTrip) }

func (p *pace) typical() time.Duration {
	if average := p.roundTrip.Load(); average != 0 {
		return time.Duration(average)
	}
	return assumedRoundTrip
}

// observe notes a fetch that was one of several with that many bytes in all.
func (p *pace) observe(bytes int, took time.Duration) {
	typical := p.typical()
	// Clipped, so that one pause of this process does not turn hedging off.
	sample := min(took/roundTrips(bytes), minHedgeDelay+hedgeFactor*typical)
	p.roundTrip.Store(int64(typical + (sample-typical)/paceSamples))
}

func (p *pace) hedgeDelay(bytes int) time.Duration {
	return minHedgeDelay + hedgeFactor*p.typical()*roundTrips(bytes)
}
