// Package leases owns a namespace's open leases, and decides how many bytes each may put on the stores.
//
// A lease is what an upload, a transaction or upkeep holds while it works. Its ID is the index of the entry that opened it, and
// it has a budget: a pack enters the namespace only out of the budget of the open lease that its name carries. So this package alone
// keeps the cap on staged bytes (rule 10), the quota, and each access key's share of both the room and the places.
//
// It promises that no entry goes through all leases, since totals are kept as each changes, and that those totals follow
// from the rows alone. What a transaction has written, and what follows its end, belong to its caller.
package leases

import (
	"maps"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/prefetch"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Table has the open leases. A lease that is not here has ended, or was never opened; either way no
// pack written under it can enter the state. No entry goes through them: what it needs to know of all is in their totals.
type Table struct {
	Open map[uint64]*pb.Lease
	// changed are those whose rows are yet to be saved.
	changed map[uint64]struct{}
	// unindexed are those whose rows in the index are yet to be saved, if the namespace has an index.
	unindexed map[uint64]indexChange
	indexed   bool
	// lastSpent is the lease that the next pack is likeliest to have. It is only fetched ahead.
	lastSpent *pb.Lease
	*totals
}

// Step is the leases' part in applying one entry.
type Step struct {
	*apply.Context
	leases *Table
}

// In returns the leases' part in an entry.
func (l *Table) In(entry *apply.Context) Step { return Step{Context: entry, leases: l} }

// Load resumes from the rows.
func Load(rows *tables.Reader, atLevel uint32) Table {
	open := ReadOpen(rows)
	l := Table{Open: map[uint64]*pb.Lease{}, changed: map[uint64]struct{}{}, totals: totalsOf(open)}
	l.unindexed, l.indexed = map[uint64]indexChange{}, atLevel >= level.Three
	for _, lease := range open {
		l.Open[lease.Id] = lease
	}
	return l
}

// ReadOpen reads the leases that have not ended.
func ReadOpen(rows *tables.Reader) []*pb.Lease { return slices.Collect(ReadFrom(rows, 0)) }

// Save writes the rows of the leases that have changed.
func (l *Table) Save(batch *tables.Batch, atLevel uint32) {
	l.saveIndex(batch, atLevel)
	for id := range l.changed {
		if lease := l.Open[id]; lease != nil {
			batch.Put(schema.NumberKey(schema.Leases, id), lease)
		} else {
			batch.Delete(schema.NumberKey(schema.Leases, id))
		}
	}
	clear(l.changed)
}

// Renew must follow every change to a lease, or its row and the totals would miss that. It also opens a new one.
func (l *Table) Renew(lease *pb.Lease, nowMs uint64) {
	lease.RenewedMs = nowMs
	if lease.Renewals == 0 {
		l.noteIndexed(lease, true)
	}
	lease.Renewals++
	l.Open[lease.Id] = lease
	l.changed[lease.Id] = struct{}{}
	l.update(lease.Id, lease)
}

// Retotal brings the totals up to date with a lease that has changed, ahead of its Renew.
func (l *Table) Retotal(id uint64) { l.update(id, l.Open[id]) }

// Spend counts bytes that have passed the gate against their lease.
func (l *Table) Spend(id, bytes, nowMs uint64) {
	lease := l.Open[id]
	lease.PublishedBytes += bytes
	l.lastSpent = lease
	l.Renew(lease, nowMs)
}

// End has the lease's row deleted by the next Save.
func (l *Table) End(id uint64) {
	if lease := l.Open[id]; lease != nil {
		l.noteIndexed(lease, false)
	}
	delete(l.Open, id)
	l.changed[id] = struct{}{}
	l.update(id, nil)
}

// IDs returns those of the open leases in order, which the map does not keep.
func (l *Table) IDs() []uint64 { return slices.Sorted(maps.Keys(l.Open)) }

// IDsOf is IDs for some of them.
func (l *Table) IDsOf(chosen func(*pb.Lease) bool) (ids []uint64) {
	for id, lease := range l.Open {
		if chosen(lease) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// IsUnsaved reports whether a lease has been opened, changed or ended since the last Save.
func (l *Table) IsUnsaved(id uint64) bool {
	_, changed := l.changed[id]
	return changed
}

// DueMs returns a logged time before which no lease falls idle.
func (l *Table) DueMs() uint64 { return l.byDue.FirstFrom(0) }

// Due returns the first leases whose lives have run out by a logged time. Any goroutine may call it.
func (l *Table) Due(loggedMs uint64, most int) (ids []uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for lease := range l.byDue.All() {
		if lease.Value > loggedMs || len(ids) == most {
			break
		}
		ids = append(ids, lease.ID)
	}
	return ids
}

// Expect asks the processor for what every entry reads of the leases.
func (l *Table) Expect() {
	prefetch.Object(l.totals)
	prefetch.Object(l.lastSpent)
	prefetch.Map(l.Open)
	prefetch.Map(l.changed)
}

// ExpectTotals comes a while after Expect, since it follows pointers that Expect fetches.
func (l *Table) ExpectTotals() {
	l.byDue.ExpectRuns()
	prefetch.Map(l.counted)
}

// ExpectRenewal comes a while after ExpectTotals, for the same reason.
func (l *Table) ExpectRenewal() { l.byDue.ExpectFirst() }

// Idle reports whether a lease has gone unused for its whole life. One that the log is at work on is in use.
func Idle(lease *pb.Lease, loggedMs uint64) bool {
	t := lease.Transaction
	return schema.Later(lease.RenewedMs, lease.LifeMs) <= loggedMs && len(t.GetJobs()) == 0 && t.GetCommit() == nil
}
