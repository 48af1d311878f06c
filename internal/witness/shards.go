package witness

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/cluster"
	"github.com/tidewater-imaging/varve/internal/errs"
	"github.com/tidewater-imaging/varve/internal/transport"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// A store that may have forgotten shards tells the root that it crashed, and the namespaces check their rows against
// it. A proven start is spared that, so it must come to hear of any other run that has taken shards, be it late.
// Hence a run takes none until a neighbour or the root has recorded it, and every run asks all of these.

const neighbourCount = 7

// neighbours returns the members that joined just before a node, and failing those, just after. A member that is one
// by an old map still is by any newer, so images of all ages look in the same place.
func neighbours(m *cluster.Map, self uint32) []transport.Peer {
	var before, after []transport.Peer
	for _, node := range m.Members() {
		if node.Id < self {
			before = append(before, cluster.Peer(node))
		} else if node.Id > self {
			after = append(after, cluster.Peer(node))
		}
	}
	slices.Reverse(before)
	all := slices.Concat(before, after)
	return all[:min(len(all), neighbourCount)]
}

// mayStore needs the lock.
func (w *Witness) mayStore() bool {
	for _, known := range w.witnesses {
		if known.neighbour && known.saved {
			return true
		}
	}
	return w.Newborn || w.confessed
}

// owesCheck needs the lock.
func (w *Witness) owesCheck(m *cluster.Map) bool {
	if w.Newborn || w.confessed {
		return false
	}
	late := time.Since(w.started) > stragglerTime
	return w.standing == Unproven || w.stop.GetUnchecked() || m.Node(w.self.Node).GetCrashes() > w.stop.GetCrashes() ||
		late && (w.standing == Pending || !w.mayStore())
}

// confess tells the root, however long that takes. A store that has lost files owes the same word at any time.
// An attempt that was in doubt may make it count twice, which costs the namespaces one more roll call.
func (w *Witness) confess(ctx context.Context) {
	for ; ctx.Err() == nil; pause(ctx, lookEvery) {
		var losses uint64
		if w.store != nil {
			losses = w.store.Losses()
		}
		w.mu.Lock()
		owed := w.owesCheck(w.Maps.Map())
		w.mu.Unlock()
		if !owed && losses == 0 || w.reportCrash(ctx) != nil {
			continue
		}
		w.mu.Lock()
		w.confessed = true
		w.mu.Unlock()
		if w.nudge(); losses > 0 {
			w.store.LossesReported(losses)
		}
	}
}

func (w *Witness) reportCrash(ctx context.Context) error {
	if _, err := w.Meta.Refresh(ctx); err != nil {
		return err
	}
	node := w.Maps.Map().Current(w.self)
	if node == nil {
		return errs.New(errs.Unavailable, "the map does not list this incarnation")
	} else if !node.Store {
		return nil
	}
	update := &clusterpb.UpdateNode{Id: node.Id, Incarnation: node.Incarnation, SeenEpoch: node.Epoch, Crashed: true}
	_, err := w.Meta.Root(ctx, &clusterpb.Command{Op: &clusterpb.Command_UpdateNode{UpdateNode: update}})
	return err
}
