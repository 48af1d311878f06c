package admin

import (
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
)

// failedStores says of disks whether their own nodes call them failed. The map lags behind that while the root is down, and just after.
type failedStores map[transport.Peer]bool

func (reports nodeReports) failedStores() failedStores {
	failed := failedStores{}
	for _, said := range reports {
		failed[cluster.Peer(said.node)] = said.GetStoreDead()
	}
	return failed
}

// markIn returns the map as it will be once the root has heard of them, or m itself if that is no news. All parts of an answer then
// go by one map, and so agree. It keeps m's epoch, so it must never be cached or sent.
func (failed failedStores) markIn(m *cluster.Map) *cluster.Map {
	whole, news := m.Since(0), false
	for i, node := range whole.Nodes {
		if failed[cluster.Peer(node)] && !node.StoreDead {
			whole.Nodes[i], news = node.CloneVT(), true
			whole.Nodes[i].StoreDead = true
		}
	}
	if !news {
		return m
	}
	return cluster.NewMap(whole)
}
