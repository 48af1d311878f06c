package collect

import (
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/proto/upkeeppb"
)

// A recovery may go back to a namespace's backup, whose rows must not name what has been erased. So a proof leaves its replica
// only once the state that gave it is backed up (rule 5).

// proofLife ends the wait for a backup that has stalled. The stores' sweeps find that garbage later.
const proofLife = 10 * time.Minute

// proof is what one state of a group has shown.
type proof struct {
	group, index uint64
	since        time.Time
	garbage      []blocks.Shard
	// tallies count that garbage as dealt with, and so go with it.
	tallies []storeTally
}

type storeTally struct {
	store transport.Peer
	*upkeeppb.Tally
}

// releaseProofs moves those that are backed up to the outbox. If too many wait, the oldest are given up.
func (p *pusher) releaseProofs() {
	waiting := 0
	p.proofs = slices.DeleteFunc(p.proofs, func(one *proof) bool {
		if !p.Server.BackedUp(one.group, one.index) {
			waiting += len(one.garbage)
			return false
		}
		p.outbox.addShards(one.garbage, era.Of(one.index))
		for _, tally := range one.tallies {
			p.outbox.addTally(tally.store, tally.Tally)
		}
		return true
	})
	p.proofs = slices.DeleteFunc(p.proofs, func(one *proof) bool {
		tooMany := waiting > maxWaiting
		waiting -= len(one.garbage)
		return tooMany || time.Since(one.since) > proofLife
	})
}
