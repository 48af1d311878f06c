package rollback

import (
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
)

// A new replica needs no recovery if no other process can have made it: no earlier run, and none from a copy of this disk.
// The root counts a node's starts, in Node.Crashes, so each count is claimed by the one process that has raised it. A replica is that
// process's alone if it was listed after the claim, and the count still stands. The node's first run has the count of 0.

// claimAgainAfter keeps two processes from taking turns all the time, since each claim has the node's store checked.
const claimAgainAfter = time.Minute

type claim struct {
	count uint64
	// epoch is that of the map from which on every count was this process's, unless it is pending.
	epoch   uint64
	pending bool
	// unmade says that this process has claimed no count at all.
	unmade bool
	madeAt time.Time
}

// MayHaveHad is that of consensus.Directory.
func (w *Witness) MayHaveHad(group uint64, id consensus.ReplicaID) bool {
	m := w.Maps.Map()
	w.mu.Lock()
	defer w.mu.Unlock()
	c := w.claim
	return c.unmade || c.pending || c.count != m.Current(w.self).GetCrashes() || c.epoch > 0 && m.ListedAt(group, id) <= c.epoch
}

// noteClaim follows a report by which this process has raised the count from `was`.
func (w *Witness) noteClaim(was uint64) {
	w.mu.Lock()
	c := w.claim
	w.claim = claim{count: was + 1, epoch: c.epoch, pending: c.unmade || c.pending || c.count != was, madeAt: time.Now()}
	w.mu.Unlock()
	w.reviewClaim()
}

// reviewClaim dates one that is pending, once the map has it. It reports whether another is due.
func (w *Witness) reviewClaim() (due bool) {
	node := w.Maps.Map().Current(w.self)
	w.mu.Lock()
	defer w.mu.Unlock()
	c := &w.claim
	if c.pending && node.GetCrashes() == c.count {
		c.epoch, c.pending = node.Epoch, false
	}
	return w.host != nil && (c.unmade || node.GetCrashes() != c.count && time.Since(c.madeAt) > claimAgainAfter)
}
