package leases

import (
	"cmp"
	"sync"

	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/sets"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// totals are all that an entry or a leader needs to know of the open leases as a whole. They are kept up as each lease changes, so
// nobody has to go through those. They follow from the rows alone, and are made anew at a start.
type totals struct {
	// mu is held to change them, and by any goroutine but the applier's to read them.
	mu      sync.Mutex
	counted map[uint64]counted
	// byDue has the leases in the order in which they fall idle.
	byDue sets.Ordered
	// Writers are the transactions that are neither holds nor multipart uploads, with the branches.
	holds, Writers, Branches uint64
	jobs, upkeep, uncapped   staging
	// uploading is what uploads have staged for each transaction. It may outlast that.
	// parts is what of it has arrived, and lies in multipart uploads.
	uploading, parts map[uint64]uint64
	// UploadsInto has the multipart uploads by the ref that they are to end in.
	UploadsInto map[string]map[uint64]bool
	// These have the transactions that have written bytes, and those that have written or reserved any.
	written, writtenOrReserved sets.Ordered
	byHolder                   map[string]*holderTotals
	activity                   activities
	held                       holdings
}

// counted is what can change of a lease, as the totals have it.
type counted struct {
	lease *pb.Lease
	dueMs uint64
	// unused is what a transaction has reserved, and neither written nor begun to upload.
	staged, unused uint64
	// parts is what its open multipart uploads hold.
	parts    uint64
	uncapped bool
	// usedMs is when a transaction was last used, or never while bytes for it are arriving.
	usedMs uint64
}

// holderTotals sum up the leases of one access key.
type holderTotals struct {
	leases, transactions uint64
	// bytes are staged or reserved, and transactionBytes are the part of them that only the end of a transaction will free.
	bytes, transactionBytes uint64
	// jobBytes, and their part in transactions, leave out the implicit transactions. The maps split them up.
	jobBytes, transactionJobBytes uint64
	byJob, transactionsByJob      map[uint64]uint64
	written                       sets.Ordered
}

func totalsOf(open []*pb.Lease) *totals {
	t := &totals{
		counted: map[uint64]counted{}, uploading: map[uint64]uint64{}, parts: map[uint64]uint64{},
		byHolder: map[string]*holderTotals{}, activity: activities{}, UploadsInto: map[string]map[uint64]bool{},
		held: holdings{byID: map[uint64]*varvepb.OpenTransactions{}},
	}
	for _, lease := range open {
		t.recount(lease.Id, lease)
	}
	return t
}

func holderOf(lease *pb.Lease) string { return cmp.Or(lease.Transaction.GetHolder(), lease.Holder) }

// IsShared reports whether a lease is one that a gateway keeps for many small writes.
func IsShared(lease *pb.Lease) bool {
	return lease.Transaction == nil && lease.ForTransaction == 0 && !lease.Own
}

func jobOf(lease *pb.Lease) uint64 { return cmp.Or(lease.ForTransaction, lease.Id) }

// update follows a change to a lease, which is nil if it has ended.
func (t *totals) update(id uint64, lease *pb.Lease) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.recount(id, lease)
}

func (t *totals) recount(id uint64, lease *pb.Lease) {
	was, now := t.counted[id], counted{}
	if lease == nil {
		delete(t.counted, id)
	} else {
		now = counted{lease: lease, dueMs: schema.Later(lease.RenewedMs, lease.LifeMs), staged: StagedBytes(lease), uncapped: lease.Uncapped, usedMs: lease.RenewedMs}
		now.parts = t.parts[id]
		if lease.Transaction != nil && t.uploading[id] > now.parts {
			now.usedMs = schema.Never
		}
		now.unused = schema.Less(lease.Transaction.GetReservedBytes(), now.staged+t.uploading[id])
		t.counted[id] = now
	}
	if was.lease != now.lease || was.dueMs != now.dueMs {
		t.byDue.Set(sets.Rank{Value: was.dueMs, ID: id}, false)
		t.byDue.Set(sets.Rank{Value: now.dueMs, ID: id}, now.lease != nil)
	}
	t.activity.add(was, false)
	t.activity.add(now, true)
	if was.lease == now.lease && was.staged == now.staged && was.unused == now.unused && was.parts == now.parts && was.uncapped == now.uncapped {
		return
	}
	t.add(was, false)
	t.add(now, true)
	if into := cmp.Or(now.lease, was.lease).ForTransaction; into != 0 {
		addTo(t.uploading, into, now.staged-was.staged)
		if cmp.Or(now.lease, was.lease).Transaction != nil {
			addTo(t.parts, into, now.staged-was.staged)
		}
		t.recount(into, t.counted[into].lease)
	}
}

// add counts a lease in, or out again. Sums wrap round, so to add a negative is to subtract.
func (t *totals) add(c counted, in bool) {
	if c.lease == nil {
		return
	}
	one, lease, txn := signOf(in), c.lease, c.lease.Transaction
	t.held.add(c, in)
	room := &t.jobs
	if lease.Upkeep {
		room = &t.upkeep
	} else if c.uncapped {
		room = &t.uncapped
	}
	room.bytes += one * (c.staged + c.unused)
	if IsShared(lease) {
		room.sharedBytes += one * c.staged
	}
	if txn != nil {
		room.storedBytes += one * c.staged
		room.transactionBytes += one * c.heldBytes()
		t.written.Set(sets.Rank{Value: lease.Id}, in && !c.uncapped && c.hasWritten())
		t.writtenOrReserved.Set(sets.Rank{Value: lease.Id}, in && !c.uncapped && (c.hasWritten() || txn.ReservedBytes > 0))
		if txn.Kind == pb.Transaction_KIND_READ_ONLY {
			t.holds += one
		} else if txn.Upload == nil {
			t.Writers += one
		}
		if txn.Branch {
			t.Branches += one
		}
		t.noteUpload(txn.Upload.GetTransaction(), lease.Id, in)
	}
	if name := holderOf(lease); name != "" {
		holder := t.byHolder[name]
		if holder == nil {
			holder = &holderTotals{byJob: map[uint64]uint64{}, transactionsByJob: map[uint64]uint64{}}
			t.byHolder[name] = holder
		}
		holder.add(c, in)
		if holder.leases == 0 {
			delete(t.byHolder, name)
		}
	}
}

func (t *totals) noteUpload(into string, id uint64, in bool) {
	switch uploads := t.UploadsInto[into]; {
	case into == "":
	case !in:
		delete(uploads, id)
		if len(uploads) == 0 {
			delete(t.UploadsInto, into)
		}
	case uploads == nil:
		t.UploadsInto[into] = map[uint64]bool{id: true}
	default:
		uploads[id] = true
	}
}

func (h *holderTotals) add(c counted, in bool) {
	one, txn := signOf(in), c.lease.Transaction
	h.leases += one
	if txn != nil {
		h.transactions += one
	}
	if c.uncapped {
		return
	}
	h.bytes += one * (c.staged + c.unused)
	h.jobBytes += one * c.jobBytes()
	addTo(h.byJob, jobOf(c.lease), one*c.jobBytes())
	if txn != nil {
		h.transactionBytes += one * c.heldBytes()
		h.transactionJobBytes += one * c.jobBytes()
		addTo(h.transactionsByJob, jobOf(c.lease), one*c.jobBytes())
		h.written.Set(sets.Rank{Value: c.lease.Id}, in && c.hasWritten())
	}
}

// hasWritten is false for a multipart upload into a transaction. It is that one which has written the parts, and whose age counts.
func (c counted) hasWritten() bool { return c.lease.ForTransaction == 0 && c.staged+c.parts > 0 }

// heldBytes is what a transaction has written or reserved, but for what its multipart uploads have taken of that.
func (c counted) heldBytes() uint64 {
	return max(c.staged, schema.Less(c.lease.Transaction.ReservedBytes, c.parts))
}

// jobBytes is 0 for an implicit transaction, which may be the very upload's that asks. If it is not, its own upload has a lease too,
// or it is being committed.
func (c counted) jobBytes() uint64 {
	if c.lease.GetTransaction().GetKind() == pb.Transaction_KIND_IMPLICIT {
		return 0
	}
	return c.staged + c.unused
}

func signOf(in bool) uint64 {
	if in {
		return 1
	}
	return ^uint64(0)
}

// addTo keeps no zeros.
func addTo(sums map[uint64]uint64, key, by uint64) {
	sums[key] += by
	if sums[key] == 0 {
		delete(sums, key)
	}
}

// staging sums up the leases of jobs, or those of upkeep.
func (t *totals) staging(upkeep bool) staging {
	if upkeep {
		return t.upkeep
	}
	s := t.jobs
	s.youngest, s.youngestHolder = t.written.Last(), t.writtenOrReserved.Last()
	return s
}

func (t *totals) ofHolder(name string) holderTotals {
	if holder := t.byHolder[name]; holder != nil {
		return *holder
	}
	return holderTotals{}
}

// Counts returns what the header says of the open transactions and the staged bytes.
func (t *totals) Counts() *pb.OpenCounts { return t.countInto(&pb.OpenCounts{}) }

func (t *totals) countInto(open *pb.OpenCounts) *pb.OpenCounts {
	open.Transactions, open.Branches = t.holds+t.Writers-t.Branches, t.Branches
	open.StagedBytes, open.UncappedBytes = t.jobs.bytes+t.uncapped.bytes, t.uncapped.bytes
	return open
}

// CountOpen ends every entry, so that the header does not depend on how entries are batched.
func (s Step) CountOpen() {
	if s.Header.Open != nil {
		s.leases.countInto(s.Header.Open)
	} else if s.Header.Level >= level.One {
		s.Header.Open = s.leases.Counts()
	}
	if s.Header.Level >= level.Three {
		s.Header.Open.LargestHolder = s.largestHolder(s.Header.Open.LargestHolder)
	}
}
