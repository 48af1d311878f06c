package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// fleetMetrics count the members in each state, by this node's map.
func fleetMetrics(figure func(func(membership.Parts) uint64) func() float64) []prometheus.Collector {
	gauge := func(name, help string, is func(*clusterpb.Node) bool) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, figure(func(p membership.Parts) (count uint64) {
			for _, node := range p.Maps.Map().Members() {
				if is(node) {
					count++
				}
			}
			return count
		}))
	}
	return []prometheus.Collector{
		gauge("varve_nodes_down", "Members that this node's map shows as down.", (*clusterpb.Node).GetDown),
		gauge("varve_nodes_written_off", "Members that have been down for so long that their shards are rebuilt.", (*clusterpb.Node).GetDeclaredDead),
		gauge("varve_nodes_slow", "Members that are far slower than their peers.", func(node *clusterpb.Node) bool { return !node.Down && cluster.SlownessOf(node).Limps() }),
		gauge("varve_nodes_draining", "Members that are draining, or drained and not removed.", (*clusterpb.Node).GetDraining),
	}
}
