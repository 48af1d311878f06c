package node

import "github.com/prometheus/client_golang/prometheus"

// refusals exports why this node has turned work away (docs/design/commit.md#admission).
type refusals struct {
	desc    *prometheus.Desc
	current func() *running
}

func newRefusals(current func() *running) refusals {
	return refusals{prometheus.NewDesc("varve_refusals_total", "Work that this node has turned away, by reason.", []string{"reason"}, nil), current}
}

func (m refusals) Describe(to chan<- *prometheus.Desc) { to <- m.desc }

func (m refusals) Collect(to chan<- prometheus.Metric) {
	for reason, count := range m.current().refusals() {
		to <- prometheus.MustNewConstMetric(m.desc, prometheus.CounterValue, float64(count), reason)
	}
}

// refusals counts by reason. A node that is not running has none.
func (r *running) refusals() map[string]uint64 {
	counts := map[string]uint64{}
	if r != nil && r.gateway != nil {
		counts = r.gateway.Limits.Refusals()
		counts["connections"] = r.connections.refused.Load()
	}
	if r != nil && r.server != nil {
		counts["leader_queue"] = r.server.RefusedBatches()
	}
	return counts
}
