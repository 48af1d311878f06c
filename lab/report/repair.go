package report

import (
	"fmt"
	"math"
)

// lossSeconds before a node is marked down are not calm: it may have died, and elections followed, that much earlier.
const lossSeconds = 12

// Health is what the cluster's status said at one moment.
type Health struct {
	UnixMs    int64 `json:"unix_ms"`
	NodesDown int   `json:"nodes_down"`
	// WrittenOff counts those of them whose shards are to be rebuilt.
	WrittenOff int `json:"written_off"`
	// Short counts the packs that are degraded or lost. Counted is false if that may be too low.
	Short   uint64 `json:"short"`
	Counted bool   `json:"counted"`
}

// Repair tells how the cluster came through the first loss of a node in the timed part. Times are seconds of that part.
type Repair struct {
	NoticedS float64 `json:"noticed_s"`
	// BeganS is when it was written off. TookS goes from then until no pack was short of a shard, and is 0 if
	// that did not happen before the end.
	BeganS float64 `json:"began_s"`
	TookS  float64 `json:"took_s"`
	Packs  uint64  `json:"packs"`
	// The p99 of the judged publishes: before the loss, between the loss and the write-off, and from then until all was whole.
	CalmP99Ms   float64 `json:"calm_p99_ms"`
	LossP99Ms   float64 `json:"loss_p99_ms"`
	RepairP99Ms float64 `json:"repair_p99_ms"`
}

// AddRepair reads a run's samples of health, in order. It adds no Repair if no node went down.
func (r *Report) AddRepair(samples []Health) {
	var repair *Repair
	r.Health = samples
	before, endS := Health{}, r.DurationS
	for _, h := range samples {
		atS := float64(h.UnixMs-r.StartedUnixMs) / 1000
		switch {
		case atS < 0:
			before = h
		case atS > r.DurationS:
		case repair == nil && h.NodesDown > before.NodesDown:
			repair = &Repair{NoticedS: atS, BeganS: atS, Packs: h.Short}
		case repair != nil && repair.TookS == 0 && h.WrittenOff <= before.WrittenOff && (h.Short > 0 || !h.Counted):
			// Repair has not begun at this sample, and may begin just after it.
			repair.BeganS, repair.Packs = atS, max(repair.Packs, h.Short)
		case repair != nil && repair.TookS == 0:
			if repair.Packs = max(repair.Packs, h.Short); h.Counted && h.Short == 0 {
				repair.TookS, endS = round(atS-repair.BeganS), atS
			}
		}
	}
	if r.Repair = repair; repair != nil {
		noticed, began := int(repair.NoticedS), int(repair.BeganS)
		repair.CalmP99Ms = r.P99Between(0, noticed-lossSeconds)
		repair.LossP99Ms = r.P99Between(noticed-lossSeconds, began)
		repair.RepairP99Ms = r.P99Between(began, int(math.Ceil(endS)))
	}
}

// P99Between is that of the judged publishes that were due from one second up to another, in milliseconds.
func (r *Report) P99Between(fromSecond, toSecond int) float64 {
	var sum Figures
	for i := max(fromSecond, 0); i < min(toSecond, len(r.Seconds)); i++ {
		for name, f := range r.Seconds[i].Groups {
			if r.Groups[name].Judged {
				sum.Histogram.add(f.Histogram)
				sum.MaxMs = max(sum.MaxMs, f.MaxMs)
			}
		}
	}
	sum.derive(1)
	return sum.P99Ms
}

func (r *Repair) text() string {
	took := "were not all whole by the end"
	if r.TookS > 0 {
		took = fmt.Sprintf("were whole %.1f s later", r.TookS)
	}
	return fmt.Sprintf("A node was marked down at %.1f s. Repair began at %.1f s, and %d packs %s. Publishes' p99: %.1f ms calm, %.1f ms around the loss, %.1f ms during repair.\n",
		r.NoticedS, r.BeganS, r.Packs, took, r.CalmP99Ms, r.LossP99Ms, r.RepairP99Ms)
}
