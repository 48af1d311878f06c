package node

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-imaging/varve/internal/fleet/replicas"
)

func replicaMetrics(current *atomic.Pointer[running]) []prometheus.Collector {
	figures := func() replicas.Figures {
		if r := current.Load(); r != nil && r.manager != nil {
			return r.manager.Figures()
		}
		return replicas.Figures{}
	}
	return []prometheus.Collector{
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "varve_namespaces_led", Help: "Namespaces that this node leads.",
		}, func() float64 { return float64(figures().Leads) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "varve_groups_moving", Help: "Groups that this node leads whose members are changing.",
		}, func() float64 { return float64(figures().Moving) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "varve_replicas_promoted_total", Help: "New replicas that a leader on this node has given the vote.",
		}, func() float64 { return float64(figures().Promoted) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "varve_hand_overs_total", Help: "How often a replica on this node became leader because the last one asked it to.",
		}, func() float64 { return float64(figures().HandOvers) }),
	}
}
