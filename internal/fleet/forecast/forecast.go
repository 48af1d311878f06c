// Package forecast tells how fast a meta node's replicas grow, in their rows and in their bytes on the stores (journal 393).
//
// It promises that one burst, or the rise and fall of compaction, is not taken for growth, and nor is a replica that has just been
// brought here. It decides nothing, and keeps nothing over a restart.
package forecast

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

const (
	// SamplesPerWindow are taken at even steps.
	SamplesPerWindow = 60
	// settledSamples, a sixth of the window, must have been taken before a rate is good for a warning.
	settledSamples = 1 + SamplesPerWindow/6
	// mostNamed groups are reported by each of the two measures.
	mostNamed = 5
)

// Size is one replica at one moment.
type Size struct {
	Group uint64
	// RowsBytes lie on this node, and RawBytes on the stores.
	RowsBytes, RawBytes int64
	Leads               bool
}

// series has a window's samples, the oldest first.
type series []int64

func (s series) with(bytes int64) series {
	if len(s) > SamplesPerWindow {
		s = slices.Delete(s, 0, 1)
	}
	return append(s, bytes)
}

func (s series) last() int64 { return s[len(s)-1] }

// perStep compares the lowest points of the three thirds, since garbage comes and goes above those. It is the lesser of the two slopes,
// and 0 if they disagree, so that growth must have lasted.
func (s series) perStep() float64 {
	third := len(s) / 3
	if third == 0 {
		return 0
	}
	s = s[len(s)-3*third:]
	first, middle, last := slices.Min(s[:third]), slices.Min(s[third:2*third]), slices.Min(s[2*third:])
	early, late := middle-first, last-middle
	switch {
	case early > 0 && late > 0:
		return float64(min(early, late)) / float64(third)
	case early < 0 && late < 0:
		return float64(max(early, late)) / float64(third)
	}
	return 0
}

// growth is the two measures of one group, or of all.
type growth struct{ rows, raw series }

// Watch is safe for concurrent use.
type Watch struct {
	step time.Duration

	mu     sync.Mutex
	groups map[uint64]growth
	// all sums up the changes: of rows in every replica, and of raw bytes in those that lead, so that the cluster counts each once.
	all growth
}

// NewWatch goes by the last `window`, and wants a call of Note at every Step.
func NewWatch(window time.Duration) *Watch { return &Watch{step: window / SamplesPerWindow} }

// Step is the time between two samples.
func (w *Watch) Step() time.Duration { return w.step }

// Note takes a sample of all the node's replicas.
func (w *Watch) Note(sizes []Size) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var rows, raw int64
	if len(w.all.rows) > 0 {
		rows, raw = w.all.rows.last(), w.all.raw.last()
	}
	groups := make(map[uint64]growth, len(sizes))
	for _, size := range sizes {
		g, known := w.groups[size.Group]
		if known {
			rows += size.RowsBytes - g.rows.last()
		}
		if known && size.Leads {
			raw += size.RawBytes - g.raw.last()
		}
		// Most of ten thousand namespaces are idle, and need only one sample.
		idle := len(g.rows) == 1 && g.rows[0] == size.RowsBytes && g.raw[0] == size.RawBytes
		if !idle {
			g = growth{g.rows.with(size.RowsBytes), g.raw.with(size.RawBytes)}
		}
		groups[size.Group] = g
	}
	w.groups, w.all = groups, growth{w.all.rows.with(rows), w.all.raw.with(raw)}
}

// AddTo completes the report of a node whose rows have so much room left.
func (w *Watch) AddTo(report *fleetpb.Report, freeBytes uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	perSecond := func(s series) float64 { return s.perStep() / w.step.Seconds() }
	settled := len(w.all.rows) >= settledSamples
	report.MetaFilling = &fleetpb.Filling{FreeBytes: freeBytes, BytesPerSecond: perSecond(w.all.rows), Settled: settled}
	report.StoreFilling = &fleetpb.Filling{BytesPerSecond: perSecond(w.all.raw), Settled: settled}
	var growing []*fleetpb.Growing
	for group, g := range w.groups {
		rows, raw := max(0, perSecond(g.rows)), max(0, perSecond(g.raw))
		if rows+raw > 0 {
			growing = append(growing, &fleetpb.Growing{Group: group, MetaBytesPerSecond: rows, StoreBytesPerSecond: raw})
		}
	}
	report.Growing = Fastest(growing)
}

// Fastest picks the few that grow most on the stores, and the few that do in their rows. They come in the order of the sum.
func Fastest(all []*fleetpb.Growing) (chosen []*fleetpb.Growing) {
	sortBy := func(list []*fleetpb.Growing, measure func(*fleetpb.Growing) float64) {
		slices.SortFunc(list, func(a, b *fleetpb.Growing) int {
			return cmp.Or(cmp.Compare(measure(b), measure(a)), cmp.Compare(a.Group, b.Group))
		})
	}
	for _, measure := range []func(*fleetpb.Growing) float64{(*fleetpb.Growing).GetStoreBytesPerSecond, (*fleetpb.Growing).GetMetaBytesPerSecond} {
		sortBy(all, measure)
		for _, g := range all[:min(len(all), mostNamed)] {
			if measure(g) > 0 && !slices.Contains(chosen, g) {
				chosen = append(chosen, g)
			}
		}
	}
	sortBy(chosen, func(g *fleetpb.Growing) float64 { return g.StoreBytesPerSecond + g.MetaBytesPerSecond })
	return chosen
}
