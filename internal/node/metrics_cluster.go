package node

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tidewater-imaging/varve/internal/fleet/admin"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// statusLife bounds what scrapers can cost, since a status asks every node and every namespace.
const statusLife = 15 * time.Second

// newClusterMetrics serves the status as metrics, which name no namespace and no node.
func newClusterMetrics(fleet *admin.Fleet) http.Handler {
	var mu sync.Mutex
	var status *varvepb.StatusResponse
	var taken time.Time
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectorFunc(func(to chan<- prometheus.Metric) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(taken) > statusLife {
			status, _ = fleet.Status(context.Background(), &varvepb.StatusRequest{}) // It ends by itself, and says what it could not find out.
			taken = time.Now()
		}
		collectStatus(to, status)
	}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8})
}

func collectStatus(to chan<- prometheus.Metric, s *varvepb.StatusResponse) {
	gauge := func(name, help string, value float64, labels prometheus.Labels) {
		to <- prometheus.MustNewConstMetric(prometheus.NewDesc("varve_cluster_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	problems := map[string]float64{}
	for _, problem := range s.Problems {
		problems[problem.Code] = map[string]float64{"warn": 1, "error": 2}[problem.Severity]
	}
	for _, remedy := range admin.Remedies() {
		gauge("problem", "For each health code: 0 if it is clear, 1 for a warning and 2 for an error.", problems[remedy.Code], prometheus.Labels{"code": remedy.Code})
	}
	for what, margin := range map[string]*varvepb.Margin{"pack": s.WeakestPack, "group": s.WeakestGroup} {
		if margin != nil {
			gauge("margin", "How many more losses the weakest pack or group can take.", float64(margin.Losses), prometheus.Labels{"of": what})
		}
	}
	var mirrorLag uint64
	for _, mirror := range s.Mirrors {
		mirrorLag = max(mirrorLag, mirror.Seconds)
	}
	gauge("mirror_lag_seconds", "How long ago the slowest mirror here last had all that its source had, or 0 if none follows.", float64(mirrorLag), nil)
	for what, forecast := range map[string]*varvepb.Forecast{"meta": s.MetaForecast, "stores": s.StoreForecast} {
		if forecast != nil {
			gauge("seconds_until_full", "When the first meta node, or the stores, will be full at the present rate. It is absent while they do not grow.",
				float64(forecast.SecondsLeft), prometheus.Labels{"of": what})
		}
	}
	gauge("nodes_up", "Members that are not marked down.", float64(s.NodesUp), nil)
	gauge("nodes_down", "Members that are marked down.", float64(s.NodesDown), nil)
	gauge("packs_degraded", "Packs that can be read, and are short of shards.", float64(s.PacksDegraded), nil)
	gauge("packs_lost", "Packs that cannot be read.", float64(s.PacksLost), nil)
	gauge("stored_bytes", "Distinct blocks that some version or transaction needs.", float64(s.StoredBytes), nil)
	gauge("raw_bytes", "The shards of all packs.", float64(s.RawBytes), nil)
	gauge("free_bytes", "Room on the stores that take shards.", float64(s.FreeBytes), nil)
	gauge("reclaimable_bytes", "Blocks that nothing needs, in packs that are not yet rewritten.", float64(s.Backlog.ReclaimableBytes), nil)
	gauge("recodable_bytes", "Blocks that are kept as copies, and are to become stripes.", float64(s.Backlog.RecodableBytes), nil)
	gauge("repair_seconds_left", "When repair will finish at its present pace, or 0 if it has none.", float64(s.Repair.SecondsLeft), nil)
}
