package bind

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
)

// isWronglyEntombed reports whether the rows of two of the root's replicas still have a namespace of that name, whose tombstone no two have.
// A map may be one node's word.
func (n *Namespaces) isWronglyEntombed(ctx context.Context, name string) bool {
	for _, ns := range n.maps.Map().Namespaces() {
		if ns.Name != name || ns.Tombstone == nil {
			continue
		}
		if _, known := n.deleted.Load(ns.Id); known || n.meta.DeletionIsSeconded(ctx, ns.Id) {
			n.deleted.Store(ns.Id, nil)
		} else if n.meta.RootSeconds(ctx, ns.Id, func(m *cluster.Map) bool { return m.Namespace(name).GetId() == ns.Id }) {
			return true
		}
	}
	return false
}
