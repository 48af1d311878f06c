package packs

import (
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
)

// nearDraws is enough to meet a few of a store's own copysets in a cell of the usual size.
const nearDraws = 24

// placeNear is place, for the copies that a busy gateway writes every beat. There a message costs more than its bytes,
// so it draws several copysets and keeps the cheapest. Each is drawn by its free space, so a full store is still spared.
func (w *write) placeNear(scheme *block.Scheme) error {
	m := w.maps.Map()
	if err := w.place(scheme, w.shardBytes); err != nil || !w.busy || w.unhurried || w.streamed() || scheme.Data > 1 {
		return err
	}
	least := 0
	if cluster.InService(m.Node(w.net.Self().Node)) {
		least = -1
	}
	best, tolerance := w.placement, w.tolerance
	for i := 1; i < nearDraws && tolerance == onlyPrompt && w.cost(m, best) > least; i++ {
		if w.place(scheme, w.shardBytes) == nil && w.tolerance == onlyPrompt && w.cost(m, w.placement) < w.cost(m, best) {
			best = w.placement
		}
	}
	w.placement, w.tolerance = best, tolerance
	return nil
}

// cost counts a copy on this node as a message saved, and one on a home's leader as two, since every commit waits for that.
func (w *write) cost(m *cluster.Map, p *cluster.Placement) (cost int) {
	for _, store := range p.Chosen {
		if store.Id == w.net.Self().Node {
			cost--
		} else if m.LeadsHome(store.Id) {
			cost += 2
		}
	}
	return cost
}
