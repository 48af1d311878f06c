package packs

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	// A store that lost a shard to its substitute gets no new ones for this long. The map soon says if it is slow for all, but not if
	// it is paused, or slow only from here. So the rest doubles until the store gives a receipt in time.
	laggardRest, longestLaggardRest = time.Second, 16 * time.Second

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
	rests sync.Map // node to rest
}

type rest struct {
	until  time.Time
	length time.Duration
}

func (l *laggards) restOf(node uint32) (r rest, resting bool) {
	stored, _ := l.rests.Load(node)
	r, found := stored.(rest)
	return r, found && time.Now().Before(r.until)
}

// add counts writes that lag together as one.
func (l *laggards) add(node uint32) {
	if last, resting := l.restOf(node); !resting {
		length := min(max(2*last.length, laggardRest), longestLaggardRest)
		l.rests.Store(node, rest{time.Now().Add(length), length})
	}
}

func (l *laggards) has(node uint32) bool {
	_, resting := l.restOf(node)
	return resting
}

// acquit is for a store that has answered in time.
func (l *laggards) acquit(node uint32) {
	if last, resting := l.restOf(node); last.length > 0 && !resting {
		l.rests.Delete(node)
	}
}

// markedSlow reports whether to go round a store for what the map says of it. One whose only fault is its syncs still
// has the large shards, beside which a sync is short, and upkeep's. So a few hard disks among flash do fill.
func (p *Packs) markedSlow(store *clusterpb.Node, large bool) bool {
	slowness := cluster.SlownessOf(store)
	if large || p.unhurried {
		slowness &^= cluster.SlowStoreDisk
	}
	return slowness.AsStore()
}

func (p *Packs) seemsPrompt(node uint32) bool {
	return !p.laggards.has(node) && !p.markedSlow(p.maps.Map().Node(node), false)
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
