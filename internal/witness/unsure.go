package witness

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/consensus"
)

// Unsure reports whether the node may have had a replica that it is about to make, and have forgotten it. That holds
// for a proven start too: a run from another image may have made it without probation, and so without a record.
func (w *Witness) Unsure(group uint64, id consensus.ReplicaID) bool {
	listedAt := w.Maps.Map().ListedAt(group, id)
	w.mu.Lock()
	defer w.mu.Unlock()
	return !w.Newborn && (w.freshEpoch == 0 || listedAt <= w.freshEpoch)
}

// reachRoot reads the root afresh, however long that takes.
func (w *Witness) reachRoot(ctx context.Context) {
	for ; !w.Newborn && ctx.Err() == nil; pause(ctx, lookEvery) {
		if _, err := w.Meta.Refresh(ctx); err == nil {
			w.mu.Lock()
			w.freshEpoch = w.Maps.Map().Epoch()
			w.mu.Unlock()
			return
		}
	}
}
