package leases

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// CheckTotals holds the totals against the leases themselves. It goes through all of those, and so is for tests.
func (l *Table) CheckTotals() error {
	want, unused := walkStaging(l.Open)
	if got := l.staging(false); got != want {
		return fmt.Errorf("staging is %+v, want %+v", got, want)
	}
	dueMs := uint64(schema.Never)
	for id, lease := range l.Open {
		dueMs = min(dueMs, schema.Later(lease.RenewedMs, lease.LifeMs))
		if got := l.counted[id].unused; got != unused[id] {
			return fmt.Errorf("lease %d has %d bytes unused, want %d", id, got, unused[id])
		}
		if lease.Holder == "" || l.Open[jobOf(lease)].GetUncapped() {
			continue
		}
		if got, want := fmt.Sprint(l.holdings(lease)), fmt.Sprint(walkHoldings(l.Open, unused, lease)); got != want {
			return fmt.Errorf("the holdings for %v are %s, want %s", lease, got, want)
		}
	}
	anew := totalsOf(slices.Collect(maps.Values(l.Open)))
	sums := func(t *totals) string {
		active := map[string]string{}
		for holder, a := range t.activity {
			active[holder] = fmt.Sprint(a.bytes, slices.Collect(a.latestFirst.All()))
		}
		return fmt.Sprint(len(t.counted), t.holds, t.Writers, t.Branches, t.upkeep, t.uncapped, active, t.uploading, len(t.byHolder), slices.Collect(t.byDue.All()),
			slices.Collect(t.held.byCount.All()), slices.Collect(t.held.byBytes.All()))
	}
	if l.DueMs() != dueMs || sums(l.totals) != sums(anew) {
		return fmt.Errorf("the totals are %s and due at %d, want %s and %d", sums(l.totals), l.DueMs(), sums(anew), dueMs)
	}
	return nil
}

// walkParts sums up the multipart uploads into each transaction.
func walkParts(open map[uint64]*pb.Lease) map[uint64]uint64 {
	parts := map[uint64]uint64{}
	for _, lease := range open {
		if lease.Transaction != nil && lease.ForTransaction != 0 {
			parts[lease.ForTransaction] += StagedBytes(lease)
		}
	}
	return parts
}

// walkStaging goes through the leases of jobs, as entries did before there were totals, which must give just the same.
func walkStaging(open map[uint64]*pb.Lease) (s staging, unused map[uint64]uint64) {
	unused = map[uint64]uint64{}
	parts := walkParts(open)
	for _, id := range slices.Sorted(maps.Keys(open)) {
		lease := open[id]
		staged := StagedBytes(lease)
		if lease.Upkeep {
			continue
		}
		if !lease.Uncapped {
			s.bytes += staged
		}
		switch t := lease.Transaction; {
		case lease.ForTransaction != 0:
			unused[lease.ForTransaction] = schema.Less(unused[lease.ForTransaction], staged)
			if t != nil && !lease.Uncapped {
				s.transactionBytes += staged
				s.storedBytes += staged
			}
		case lease.Uncapped:
			unused[id] = schema.Less(t.GetReservedBytes(), staged)
		case t != nil:
			s.transactionBytes += max(staged, schema.Less(t.ReservedBytes, parts[id]))
			s.storedBytes += StagedBytes(lease)
			unused[id] = schema.Less(t.ReservedBytes, staged)
			if max(staged, parts[id], t.ReservedBytes) > 0 {
				s.youngestHolder = id
			}
			if staged+parts[id] > 0 {
				s.youngest = id
			}
		case !lease.Own:
			s.sharedBytes += staged
		}
	}
	for id, bytes := range unused {
		if !open[id].GetUncapped() {
			s.bytes += bytes
		}
	}
	return s, unused
}

func walkHoldings(open map[uint64]*pb.Lease, unused map[uint64]uint64, asking *pb.Lease) (all, inTransactions holding, youngest bool) {
	var last uint64
	parts := walkParts(open)
	for _, lease := range open {
		t := lease.Transaction
		if holderOf(lease) != asking.Holder || lease.Uncapped {
			continue
		}
		bytes, other := StagedBytes(lease)+unused[lease.Id], uint64(0)
		if jobOf(lease) != jobOf(asking) && t.GetKind() != pb.Transaction_KIND_IMPLICIT {
			other = bytes
		}
		all = holding{all.bytes + bytes, all.otherJobsBytes + other}
		if t != nil {
			inTransactions = holding{inTransactions.bytes + max(StagedBytes(lease), schema.Less(t.ReservedBytes, parts[lease.Id])), inTransactions.otherJobsBytes + other}
			if lease.ForTransaction == 0 && StagedBytes(lease)+parts[lease.Id] > 0 {
				last = max(last, lease.Id)
			}
		}
	}
	return all, inTransactions, last != 0 && last == asking.ForTransaction
}
