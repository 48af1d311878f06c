package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-imaging/varve/internal/fleet/membership"
)

func tableMetrics(figure func(func(membership.Parts) uint64) func() float64) []prometheus.Collector {
	operations := func(p membership.Parts) (reads, writes uint64) {
		if p.Host == nil {
			return 0, 0
		}
		return p.Host.TableOperations()
	}
	return []prometheus.Collector{
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "varve_table_reads_total", Help: "Lookups and cursor moves of this node's replicas that have reached Pebble.",
		}, figure(func(p membership.Parts) uint64 { reads, _ := operations(p); return reads })),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "varve_table_seeks_total", Help: "Those of the reads that searched Pebble: all but a cursor's steps to its next row.",
		}, figure(func(p membership.Parts) uint64 {
			if p.Host == nil {
				return 0
			}
			return p.Host.TableSeeks()
		})),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "varve_table_writes_total", Help: "Puts and deletions of rows by this node's replicas that have reached Pebble.",
		}, figure(func(p membership.Parts) uint64 { _, writes := operations(p); return writes })),
	}
}
