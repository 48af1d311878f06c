package rollback

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// haveChecked tells the root that the store may lack shards, so that the namespaces check their rows against it.
// That is so after every start, and whenever the store has lost files. An attempt that was in doubt may make it
// count twice, which costs the namespaces one more check. The same report claims the node's new replicas for this process (claim.go).
func (w *Witness) haveChecked(ctx context.Context, shards *store.Store) {
	for owed := !w.Newborn && shards != nil; ctx.Err() == nil; pause(ctx, pulse.Next(lookEvery)) {
		var losses uint64
		if shards != nil {
			losses = shards.Losses()
		}
		if claimDue := w.reviewClaim(); (owed || claimDue || losses > 0) && w.reportCrash(ctx) == nil {
			if owed = false; losses > 0 {
				shards.LossesReported(losses)
			}
			w.startReported.Store(true)
		}
	}
}

// Doubts reports whether a store, which may be nil, may lack shards that neither the root nor their namespaces have been told of.
func (w *Witness) Doubts(shards *store.Store) bool {
	return shards != nil && (!w.Newborn && !w.startReported.Load() || shards.Losses() > 0 || len(shards.Faults()) > 0 || shards.Dead() || shards.ScrubOverdue())
}

func (w *Witness) reportCrash(ctx context.Context) error {
	if _, err := w.Meta.Refresh(ctx); err != nil {
		return err
	}
	node := w.Maps.Map().Current(w.self)
	if node == nil {
		return errs.New(errs.Unavailable, "the map does not list this incarnation")
	}
	update := &clusterpb.UpdateNode{Id: node.Id, Incarnation: node.Incarnation, SeenEpoch: node.Epoch, Crashed: true}
	_, err := w.Meta.Root(ctx, &clusterpb.Command{Op: &clusterpb.Command_UpdateNode{UpdateNode: update}})
	if err == nil {
		w.noteClaim(node.Crashes)
	}
	return err
}
