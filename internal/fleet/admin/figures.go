package admin

import (
	"cmp"
	"maps"
	"math"
	"slices"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const maxHotNamespaces = 5

// weaker keeps the first of equals, so that the name does not change from one look to the next.
func weaker(weakest *varvepb.Margin, losses int32, of string) *varvepb.Margin {
	if weakest == nil || losses < weakest.Losses {
		return &varvepb.Margin{Losses: losses, Of: of}
	}
	return weakest
}

// countZones puts those that lack the most nodes first.
func (r report) countZones() []*varvepb.Zone {
	zones := map[string]*varvepb.Zone{}
	for _, node := range r.m.Members() {
		if zones[node.Zone] == nil {
			zones[node.Zone] = &varvepb.Zone{Name: node.Zone}
		}
		zones[node.Zone].Nodes++
		if !r.away(node) {
			zones[node.Zone].Up++
		}
	}
	return slices.SortedFunc(maps.Values(zones), func(a, b *varvepb.Zone) int {
		return cmp.Or(cmp.Compare(b.Nodes-b.Up, a.Nodes-a.Up), cmp.Compare(a.Name, b.Name))
	})
}

func (r report) addBytes(counts []finding[*pb.Counted]) {
	r.Backlog = &varvepb.Backlog{}
	for _, c := range counts {
		r.StoredBytes += c.answer.StoredBytes
		r.RawBytes += c.answer.RawBytes
		r.Backlog.ReclaimableBytes += c.answer.PackBytes - min(c.answer.StoredBytes, c.answer.PackBytes)
		r.Backlog.RecodableBytes += c.answer.RecodableBytes
	}
}

// addRepair takes a pack in need to lack as many shards as the degraded ones do on average, or else one.
func (r report) addRepair(reports nodeReports, counts []finding[*pb.Counted]) {
	r.Repair = &varvepb.RepairProgress{}
	var shardsPerSecond, missingShards float64
	for _, said := range reports {
		r.Repair.Packs += said.GetRepairNeeds()
		r.Repair.BytesPerSecond += said.GetRepairedBytesPerSecond()
		shardsPerSecond += said.GetRepairedShardsPerSecond()
		r.Backlog.BackupLagSeconds = max(r.Backlog.BackupLagSeconds, said.GetBackupLagSeconds())
		r.Backlog.WithoutBackup += said.GetWithoutBackup()
		if said.GetOverdueSeconds() > r.Backlog.OverdueSeconds {
			r.Backlog.OverdueSeconds, r.Backlog.OverdueOn = said.OverdueSeconds, said.node.Name
		}
	}
	for _, c := range counts {
		missingShards += float64(c.answer.MissingShards)
	}
	if shardsPerSecond > 0 {
		// A repair that has all but stalled must still be a time.Duration to those who print it.
		const mostSeconds = 100 * 365 * 24 * 3600
		shardsPerPack := max(1, missingShards/float64(max(1, r.PacksDegraded)))
		r.Repair.SecondsLeft = uint64(min(math.Ceil(float64(r.Repair.Packs)*shardsPerPack/shardsPerSecond), mostSeconds))
	}
}

func (r report) addLoad(reports nodeReports) {
	rates := map[uint64]float64{}
	r.RefusalsPerSecond, r.ReadForCommits = map[string]float64{}, map[string]uint64{}
	for _, said := range reports {
		for namespace, bytes := range said.GetReadForCommits() {
			r.ReadForCommits[r.groupName(namespace)] += bytes
		}
		for namespace, rate := range said.GetRequestsPerSecond() {
			rates[namespace] += float64(rate)
			r.RequestsPerSecond += float64(rate)
		}
		for reason, rate := range said.GetRefusalsPerSecond() {
			r.RefusalsPerSecond[reason] += rate
		}
	}
	busiest := slices.SortedFunc(maps.Keys(rates), func(a, b uint64) int { return cmp.Or(cmp.Compare(rates[b], rates[a]), cmp.Compare(a, b)) })
	for _, namespace := range busiest[:min(len(busiest), maxHotNamespaces)] {
		r.Hot = append(r.Hot, &varvepb.HotNamespace{Name: r.groupName(namespace), RequestsPerSecond: rates[namespace]})
	}
}

func (r report) addWrites(reports nodeReports) {
	rates := map[uint32]float64{}
	for _, said := range reports {
		for bound, rate := range said.GetWritesPerSecond() {
			rates[bound] += rate
			r.WritesPerSecond += rate
		}
	}
	faster := 0.0
	for _, bound := range slices.Sorted(maps.Keys(rates)) {
		if faster < 0.5*r.WritesPerSecond {
			r.WriteP50Ms = bound
		}
		if faster < 0.99*r.WritesPerSecond {
			r.WriteP99Ms = bound
		}
		faster += rates[bound]
	}
}
