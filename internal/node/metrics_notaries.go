package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-imaging/varve/internal/fleet/membership"
)

func notaryMetrics(figure func(read func(membership.Parts) uint64) func() float64) []prometheus.Collector {
	return []prometheus.Collector{
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "varve_replicas_without_notaries", Help: "Replicas on this node that would wait for a silent voter after a restart, since their groups have no notaries.",
		}, figure(withoutNotaries)),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "varve_notary_calls_total", Help: "Calls that this node's replicas have made to notaries.",
		}, figure(notaryCalls)),
	}
}

func withoutNotaries(p membership.Parts) (count uint64) {
	if p.Host == nil {
		return 0
	}
	for _, group := range p.Host.Groups() {
		if status, _ := p.Host.Status(group); len(status.Notaries) == 0 {
			count++
		}
	}
	return count
}

func notaryCalls(p membership.Parts) uint64 {
	if p.Host == nil {
		return 0
	}
	return p.Host.NotesSent()
}
