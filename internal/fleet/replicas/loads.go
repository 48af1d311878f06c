package replicas

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	// loadMemory is the time in which the past loses all but 1/e of its weight.
	loadMemory  = 20 * time.Second
	reviewEvery = 5 * time.Second
	// leastLoad counts as none.
	leastLoad = 0.5
)

// load is in requests a second. The peak is a namespace's part in its home's busiest moment: the sum of many namespaces'
// own peaks would be mostly noise. It rises at once and the mean slowly. Both fall slowly.
type load struct{ peak, mean float64 }

// loads adds up what gateways report. Every voter of the root hears them, so a new leader need not begin anew.
type loads struct {
	// surged is ready after a report that should not wait for the next look.
	surged chan struct{}

	mu      sync.Mutex
	reports map[uint32]heardReport
	known   map[uint64]load
	updated time.Time
}

type heardReport struct {
	*clusterpb.LoadReport
	at time.Time
}

func newLoads() *loads {
	return &loads{surged: make(chan struct{}, 1), reports: map[uint32]heardReport{}, updated: time.Now()}
}

func (l *loads) hear(from transport.Peer, data []byte, reply transport.Reply) {
	report := &clusterpb.LoadReport{}
	if reply != nil {
		defer reply(transport.Raw(nil), nil)
	}
	if report.UnmarshalVT(data) != nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reports[from.Node] = heardReport{report, time.Now()}
	if report.Surge {
		select {
		case l.surged <- struct{}{}:
		default:
		}
	}
}

// update returns the load of each namespace that has any. The caller may keep it.
func (l *loads) update(m *cluster.Map) map[uint64]load {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, next := time.Now(), make(map[uint64]load, len(l.known))
	kept := math.Exp(-float64(now.Sub(l.updated)) / float64(loadMemory))
	rates := map[uint64]float64{}
	maps.DeleteFunc(l.reports, func(_ uint32, r heardReport) bool { return now.Sub(r.at) > 3*cluster.LoadReportEvery/2 })
	for _, report := range l.reports {
		for _, rate := range report.Rates {
			rates[rate.Namespace] += float64(rate.PerSecond)
		}
	}
	// excess is by home: how far its rate is above its peak.
	excess, namespaces := map[uint32]float64{}, slices.AppendSeq(slices.Collect(maps.Keys(rates)), maps.Keys(l.known))
	slices.Sort(namespaces)
	namespaces = slices.Compact(namespaces)
	for _, id := range namespaces {
		excess[m.ReplicaSet(id).GetHome()] += rates[id] - l.known[id].peak*kept
	}
	for _, id := range namespaces {
		each := load{peak: l.known[id].peak * kept, mean: l.known[id].mean*kept + rates[id]*(1-kept)}
		if excess[m.ReplicaSet(id).GetHome()] > 0 {
			each.peak = rates[id]
		}
		if max(rates[id], each.peak, each.mean) >= leastLoad {
			next[id] = each
		}
	}
	l.known, l.updated = next, now
	return next
}
