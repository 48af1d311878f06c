package backing

import (
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
)

// On crowded hosts a few machines stall for much of the time, and stay so for tens of seconds. One that answers a single note first proves little,
// since even those are prompt at times. So an Outbox keeps a mean for each node. Only time depends on this (journal 373).

const (
	// A sample counts for one part in busySamples, or in rareSamples if it is the first for half of exploreTicks. Either way
	// the mean of a node that turns slow has risen within a second or two.
	busySamples, rareSamples = 64, 4
	// longestDelay is the most that a call counts for, so that a node which was paused is not shunned for long.
	longestDelay = 200 * time.Millisecond
	// A voter that is late for more than one note in tolerableLateness is not counted on.
	tolerableLateness = 10
	// delayMemoryTicks without a sample make a node unknown again.
	delayMemoryTicks = 60 * exploreTicks
)

// runningMean forgets slowly.
type runningMean struct {
	value   float64
	notedAt uint64 // a tick
}

type means map[transport.Peer]runningMean

func (m means) note(peer transport.Peer, sample float64, now uint64) {
	mean, known := m[peer]
	switch {
	case !known:
		mean.value = sample
	case now >= mean.notedAt+exploreTicks/2:
		mean.value += (sample - mean.value) / rareSamples
	default:
		mean.value += (sample - mean.value) / busySamples
	}
	m[peer] = runningMean{mean.value, now}
}

func (m means) forgetOld(now uint64) {
	for peer, mean := range m {
		if now > mean.notedAt+delayMemoryTicks {
			delete(m, peer)
		}
	}
}

// delayOf returns how long a notary takes for a note. One that has answered none comes last.
func (o *Outbox) delayOf(peer transport.Peer) time.Duration {
	mean, known := o.delays[peer]
	if !known {
		return longestDelay
	}
	return time.Duration(mean.value)
}

// noteLateVoters follows a note's first answer. A voter had the entry a round trip before any notary had the note, so it is late if it has not answered by now.
func (b *Backing) noteLateVoters(noted Extent) {
	for _, id := range b.voters() {
		if voter := quorum.ReplicaID(id); voter != b.replica.ID() {
			late := 0.0
			if b.Promised(voter).Index < noted.Index {
				late = 1
			}
			b.outbox.lateness.note(voter.Peer(), late, b.outbox.ticks)
		}
	}
}

func (o *Outbox) isOftenLate(voter transport.Peer) bool {
	return o.lateness[voter].value*tolerableLateness > 1
}
