package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	loadWindow = 200 * time.Millisecond
	// A rate that is half as much again as the last report's, and surgeRate more, is reported at once. So is such a fall.
	surgeRate = 200
	// leastReportedRate keeps a cluster that only trickles from sending anything.
	leastReportedRate = 10
	// maxReportedNamespaces are the busiest.
	maxReportedNamespaces = 256
)

// meter counts each namespace's requests, so that homes and their gateways can follow the load.
type meter struct {
	// woken is ready once there is something to count.
	woken chan struct{}
	// latest is the last load that was worked out, however small.
	latest atomic.Pointer[clusterpb.LoadReport]

	mu     sync.Mutex
	counts map[uint64]int
}

func newMeter() *meter { return &meter{woken: make(chan struct{}, 1), counts: map[uint64]int{}} }

func (m *meter) count(namespace uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.counts) == 0 {
		select {
		case m.woken <- struct{}{}:
		default:
		}
	}
	m.counts[namespace]++
}

func (m *meter) take() tally {
	m.mu.Lock()
	defer m.mu.Unlock()
	taken := tally{counts: m.counts}
	m.counts = make(map[uint64]int, len(taken.counts))
	return taken
}

// tally is the requests of some length of time.
type tally struct {
	counts map[uint64]int
	length time.Duration
}

func (t *tally) add(more tally) {
	if t.counts == nil {
		t.counts = map[uint64]int{}
	}
	for namespace, count := range more.counts {
		t.counts[namespace] += count
	}
	t.length += more.length
}

func (t *tally) rate() (sum float64) {
	for _, count := range t.counts {
		sum += float64(count)
	}
	return sum / t.length.Seconds()
}

func (t *tally) report(surge bool) *clusterpb.LoadReport {
	report := &clusterpb.LoadReport{Surge: surge}
	busiest := slices.SortedFunc(maps.Keys(t.counts), func(a, b uint64) int { return cmp.Or(cmp.Compare(t.counts[b], t.counts[a]), cmp.Compare(a, b)) })
	for _, namespace := range busiest[:min(len(busiest), maxReportedNamespaces)] {
		if rate := uint32(float64(t.counts[namespace])/t.length.Seconds() + 0.5); rate > 0 {
			report.Rates = append(report.Rates, &clusterpb.Rate{Namespace: namespace, PerSecond: rate})
		}
	}
	return report
}

// run reports now and then, and at once when the load jumps. It sleeps while there are no requests.
func (m *meter) run(ctx context.Context, send func(*clusterpb.LoadReport)) {
	var period tally
	reported, timer := 0.0, time.NewTimer(loadWindow)
	defer timer.Stop()
	for {
		began := time.Now()
		timer.Reset(loadWindow)
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		window := m.take()
		window.length = time.Since(began)
		period.add(window)
		if now := window.rate(); now > 1.5*reported+surgeRate || reported > 1.5*now+surgeRate {
			m.latest.Store(window.report(now > reported))
			send(m.latest.Load())
			reported, period = now, tally{}
		} else if period.length >= cluster.LoadReportEvery {
			m.latest.Store(period.report(false))
			if reported = period.rate(); reported >= leastReportedRate {
				send(m.latest.Load())
			}
			if period = (tally{}); reported == 0 {
				m.sleep(ctx)
			}
		}
	}
}

func (m *meter) sleep(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-m.woken:
	}
}

// reportLoad tells every voter of the root, so that it need not know which leads. A report that is lost is soon out of date anyway.
func (g *Gateway) reportLoad(report *clusterpb.LoadReport) {
	for _, voter := range g.maps.Map().Root() {
		g.net.Send(consensus.ReplicaID(voter).Peer(), transport.Calls, cluster.KindLoadReport, report)
	}
}

// Load returns the requests a second of this gateway's busiest namespaces, by their IDs.
func (g *Gateway) Load() map[uint64]uint32 {
	rates := map[uint64]uint32{}
	for _, rate := range g.meter.latest.Load().GetRates() {
		rates[rate.Namespace] = rate.PerSecond
	}
	return rates
}

// Serving reports whether it has had requests lately.
func (g *Gateway) Serving() bool { return len(g.meter.latest.Load().GetRates()) > 0 }

// HomeGateways returns the value of the header that tells a client where a namespace's small requests should go, or nil.
func (g *Gateway) HomeGateways(namespace string) []string { return g.maps.Map().GatewaysOf(namespace) }
