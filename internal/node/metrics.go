package node

import (
	"net/http"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tidewater-imaging/varve/internal/base/build"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/upkeep/collect"
)

// newMetrics serves /metrics. Every figure is there from the start, and is 0 while the node lacks what it measures.
func newMetrics(current *atomic.Pointer[running], sharesProcess bool) http.Handler {
	figure := func(read func(membership.Parts) uint64) func() float64 {
		return func() float64 {
			if r := current.Load(); r != nil {
				return float64(read(r.parts))
			}
			return 0
		}
	}
	upkept := func(read func(collect.Figures) float64) func() float64 {
		return func() float64 {
			if r := current.Load(); r != nil {
				return read(r.upkeep.Figures())
			}
			return 0
		}
	}
	registry := prometheus.NewRegistry()
	if !sharesProcess {
		registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	}
	registry.MustRegister(
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "varve_elections_total", Help: "How often a replica on this node became its group's leader, other than by a hand-over.",
		}, figure(elections)),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "varve_replicas", Help: "Replicas of groups on this node.",
		}, figure(replicaCount)),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "varve_replicas_recovering", Help: "Replicas on this node that take no part in their groups yet, since its disk may be old.",
		}, figure(inRecovery)),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "varve_map_epoch", Help: "The epoch of this node's map of the cluster.",
		}, figure(func(p membership.Parts) uint64 { return p.Maps.Map().Epoch() })),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "varve_log_bytes", Help: "The size of the log that this node's replicas share.",
		}, figure(logBytes)),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "varve_log_kept_bytes", Help: "The part of that which is kept only for replicas that are away or behind.",
		}, figure(func(p membership.Parts) uint64 {
			if p.Host == nil {
				return 0
			}
			return uint64(p.Host.KeptLogBytes())
		})),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "varve_collected_bytes_total", Help: "Bytes of shards that this node has purged from its trash.",
		}, upkept(func(f collect.Figures) float64 { return float64(f.CollectedBytes) })),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "varve_rewritten_bytes_total", Help: "Bytes of blocks that this node has moved to new packs.",
		}, upkept(func(f collect.Figures) float64 { return float64(f.RewrittenBytes) })),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "varve_recoded_bytes_total", Help: "Bytes of blocks that went from copies to stripes in the namespaces that this node leads.",
		}, upkept(func(f collect.Figures) float64 { return float64(f.RecodedBytes) })),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "varve_merged_bytes_total", Help: "Bytes of blocks that went from small stripes to large ones in the namespaces that this node leads.",
		}, upkept(func(f collect.Figures) float64 { return float64(f.MergedBytes) })),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "varve_scrubbed_bytes_total", Help: "Bytes of shards that this node has read and checked by scrubbing.",
		}, upkept(func(f collect.Figures) float64 { return float64(f.ScrubbedBytes) })),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "varve_scrub_passes_total", Help: "Times that scrubbing has reached the last of this node's shards.",
		}, upkept(func(f collect.Figures) float64 { return float64(f.ScrubPasses) })),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "varve_shard_faults_total", Help: "Shards that this node's store has found missing, corrupt or cut short.",
		}, upkept(func(f collect.Figures) float64 { return float64(f.Faults) })),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "varve_upkeep_overdue_seconds", Help: "The age of the oldest upkeep that is due on this node and not done.",
		}, upkept(func(f collect.Figures) float64 { return f.Overdue.Seconds() })),
	)
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "varve_build_info", Help: "Always 1, with the build as its label.", ConstLabels: prometheus.Labels{"version": build.Version()},
	}, func() float64 { return 1 }))
	registry.MustRegister(collectorFunc(func(to chan<- prometheus.Metric) {
		if r := current.Load(); r != nil && r.gateway != nil {
			r.gateway.Records.Collect(to)
		}
	}))
	registry.MustRegister(fleetMetrics(figure)...)
	registry.MustRegister(costMetrics(current.Load)...)
	registry.MustRegister(newRefusals(current.Load))
	registry.MustRegister(tableMetrics(figure)...)
	registry.MustRegister(repairMetrics(current.Load)...)
	registry.MustRegister(backupMetrics(current.Load)...)
	registry.MustRegister(replicaMetrics(current)...)
	registry.MustRegister(notaryMetrics(figure)...)
	registry.MustRegister(witnessMetrics(current.Load)...)
	registry.MustRegister(integrityMetrics(current.Load)...)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8})
}

// collectorFunc describes nothing beforehand, since what it has depends on the moment.
type collectorFunc func(chan<- prometheus.Metric)

func (collectorFunc) Describe(chan<- *prometheus.Desc) {}

func (collect collectorFunc) Collect(to chan<- prometheus.Metric) { collect(to) }

func elections(p membership.Parts) uint64 {
	if p.Host == nil {
		return 0
	}
	return p.Host.Elections()
}

func logBytes(p membership.Parts) uint64 {
	if p.Host == nil {
		return 0
	}
	return uint64(p.Host.LogBytes())
}

func replicaCount(p membership.Parts) uint64 {
	if p.Host == nil {
		return 0
	}
	return uint64(len(p.Host.Groups()))
}

func inRecovery(p membership.Parts) (count uint64) {
	if p.Host == nil {
		return 0
	}
	for _, group := range p.Host.Groups() {
		if status, _ := p.Host.Status(group); status.Recovering {
			count++
		}
	}
	return count
}
