package node

import "github.com/prometheus/client_golang/prometheus"

// costMetrics count what costs the same on every machine.
func costMetrics(current func() *running) []prometheus.Collector {
	counter := func(name, help string, read func(*running) uint64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 {
			if r := current(); r != nil {
				return float64(read(r))
			}
			return 0
		})
	}
	return []prometheus.Collector{
		collectorFunc(func(to chan<- prometheus.Metric) {
			if r := current(); r != nil {
				r.times.Collect(to)
			}
		}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "varve_links", Help: "Open links that this node has dialled."}, func() float64 {
			if r := current(); r != nil {
				return float64(r.parts.Net.Links())
			}
			return 0
		}),
		counter("varve_messages_total", "Writes to the links between nodes, each of any number of requests or answers.",
			func(r *running) uint64 { return r.parts.Net.Messages() }),
		counter("varve_syncs_total", "Syncs of the store, the log, the tables, the notary and the map.", func(r *running) (syncs uint64) {
			for _, disk := range r.disks {
				syncs += disk.syncs.Load()
			}
			return syncs
		}),
	}
}
