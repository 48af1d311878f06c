package rollback

import "time"

// Informed reports whether the map has been brought up to the root's, or to those of the watchers that answer, since this start.
// Until then it may be from an old disk, and lack a revocation that this very node once confirmed.
// Beside a single voter it waits only a moment for that, since such a cluster goes on with one node alone.
func (w *Witness) Informed() bool {
	epoch := w.Maps.Map().Epoch()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.Newborn || w.freshEpoch != 0 {
		return true
	}
	heard := w.SingleVoter && time.Since(w.started) > stragglerTime
	for _, known := range w.watchers {
		if known.epoch > epoch {
			return false
		}
		heard = heard || known.answered
	}
	return heard && w.ledger.Behind == ""
}
