package backing

import (
	"maps"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
)

// On crowded hosts a few machines stall for much of the time, and stay so for tens of seconds. That one answers a single note first proves little,
// since even those are prompt at times. So an Outbox keeps a mean of each notary's delay. Only time depends on this (journal 373).

const (
	// A call counts for one part in busySamples, or in rareSamples if it is the first for half of exploreTicks. Either way
	// the mean of a notary that turns slow has risen within a second or two.
	busySamples, rareSamples = 64, 4
	// longestStall is the most that a call counts for beyond twice the mean, so that a node which was paused is not shunned for long.
	longestStall = 50 * time.Millisecond
	// delayMemoryTicks without an answer make a notary unknown again.
	delayMemoryTicks = 60 * exploreTicks
)

// delay is how long a notary has lately taken for a note.
type delay struct {
	mean    time.Duration
	notedAt uint64 // a tick
}

type delays map[transport.Peer]delay

func (d delays) note(peer transport.Peer, took time.Duration, now uint64) {
	last, known := d[peer]
	samples := time.Duration(busySamples)
	if !known {
		samples = 1
	} else if now >= last.notedAt+exploreTicks/2 {
		samples = rareSamples
	}
	d[peer] = delay{mean: last.mean + (min(took, longestStall+2*last.mean)-last.mean)/samples, notedAt: now}
}

// of puts a notary last that has answered no note.
func (d delays) of(peer transport.Peer) time.Duration {
	last, known := d[peer]
	if !known {
		return time.Hour
	}
	return last.mean
}

func (d delays) forgetOld(now uint64) {
	maps.DeleteFunc(d, func(_ transport.Peer, last delay) bool { return now > last.notedAt+delayMemoryTicks })
}
