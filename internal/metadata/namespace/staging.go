package namespace

import (
	"iter"
	"maps"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// This file keeps the cap on staged bytes (rule 10; docs/admission.md).

const (
	// A lease gets at most this part of the free staging room as spare, so that spares cannot fill it.
	spareShare = 8
	// KeptShare of the cap is kept for small publishes. They ask for at most a SmallShare of it, under a shared lease.
	KeptShare, SmallShare = 16, 1024
	// Upkeep may stage as much again as the cap, and at least this, so that any one pack can be repaired or moved.
	leastUpkeepBytes = 4 * block.MaxBytes
	// Room comes free only as leases end, and each try costs an entry.
	stagingRetryMs = 1000
)

// stagedBytes is the most that may lie on stores under a lease without having been published.
func stagedBytes(lease *pb.Lease) uint64 { return lease.BudgetBytes - lease.PublishedBytes }

// staging sums up the leases of jobs, or those of upkeep.
type staging struct {
	// bytes are staged or reserved, and transactionBytes are the part of them that transactions hold.
	bytes, transactionBytes uint64
	// sharedBytes are the part that gateways' shared leases hold, most of it as spare.
	sharedBytes uint64
	// unused is what transactions have reserved, and neither written nor begun to upload.
	unused map[uint64]uint64
	// youngest is the last to begin of the transactions that have written bytes, and youngestHolder of those that have written or reserved any.
	youngest, youngestHolder uint64
}

func sumStaging(open iter.Seq[*pb.Lease], upkeep bool) staging {
	s := staging{unused: map[uint64]uint64{}}
	var uploads []*pb.Lease
	for lease := range open {
		if lease.Upkeep != upkeep {
			continue
		}
		staged := stagedBytes(lease)
		s.bytes += staged
		switch t := lease.Transaction; {
		case lease.ForTransaction != 0:
			uploads = append(uploads, lease)
		case t != nil:
			s.transactionBytes += max(staged, t.ReservedBytes)
			if t.ReservedBytes > staged {
				s.unused[lease.Id] = t.ReservedBytes - staged
			}
			if max(staged, t.ReservedBytes) > 0 {
				s.youngestHolder = max(s.youngestHolder, lease.Id)
			}
			if staged > 0 {
				s.youngest = max(s.youngest, lease.Id)
			}
		case !lease.Own:
			s.sharedBytes += staged
		}
	}
	for _, upload := range uploads {
		s.unused[upload.ForTransaction] = less(s.unused[upload.ForTransaction], stagedBytes(upload))
	}
	for _, bytes := range s.unused {
		s.bytes += bytes
	}
	return s
}

// less is a - b, or 0.
func less(a, b uint64) uint64 { return a - min(a, b) }

// grant returns the lease's new budget, and how much of the cap that leaves free. Upkeep's leases are counted apart,
// since a transaction may hold the cap for hours, and itself be waiting for a repair.
func (s step) grant(lease *pb.Lease, r *pb.Reserve) (budgetBytes, freeBytes uint64, err error) {
	whole, now := s.header.Settings.GetMaxStagedBytes(), sumStaging(maps.Values(s.leases.open), lease.Upkeep)
	limit, extra := whole, less(r.GetNeedBytes(), lease.BudgetBytes)
	if lease.Upkeep {
		limit = max(limit, leastUpkeepBytes)
	} else if lease.Own || extra > limit/SmallShare {
		limit -= limit / KeptShare
	}
	room := less(limit, now.bytes)
	if extra = less(extra, now.unused[lease.ForTransaction]); extra > room {
		// All that an own lease has published is in its upload's spill, and so is staged still.
		if need := r.GetNeedBytes(); lease.Own && !lease.Upkeep && lease.BudgetBytes > 0 && now.outgrown(need, limit) {
			return 0, 0, errs.New(errs.Full, "the upload has grown to %d bytes; the namespace stages at most %d for large ones, and gateways keep %d "+
				"of those for small writes; its owner can raise that", need, limit, now.sharedBytes)
		}
		if t := s.leases.open[lease.ForTransaction]; t != nil {
			// An upload of unknown size would need again what it has so far, but for what its transaction has reserved.
			extra += less(stagedBytes(lease), less(t.Transaction.GetReservedBytes(), stagedBytes(t)))
		}
		return 0, 0, now.refuse(extra, limit, lease.ForTransaction)
	}
	budgetBytes = max(lease.BudgetBytes, r.GetNeedBytes()+min(r.GetSpareBytes(), (room-extra)/spareShare))
	if r.GetShrink() {
		budgetBytes = max(lease.PublishedBytes, r.GetNeedBytes())
	}
	return budgetBytes, less(whole, now.bytes+less(budgetBytes, lease.BudgetBytes)), nil
}

// outgrown reports whether an upload that has begun would not fit even if it were alone with the shared leases, which its own tries
// keep open. However much those hold, it is not said of one that needs only half of the limit.
func (s staging) outgrown(bytes, limit uint64) bool { return bytes > limit-min(s.sharedBytes, limit/2) }

// refuse tells most to try again. But transactions that fill the cap could wait for each other for ever, so the youngest is told to give up.
// Nor can it wait for the room that shared leases have: every write keeps one open, its own tries too.
func (s staging) refuse(bytes, limit, transaction uint64) error {
	youngest := transaction != 0 && (transaction == s.youngest || transaction == s.youngestHolder)
	switch {
	case bytes > limit:
		return errs.New(errs.Full, "the upload needs %d bytes, and the namespace stages at most %d for large ones; its owner can raise that", bytes, limit)
	case youngest && s.transactionBytes+s.sharedBytes+bytes > limit:
		return errs.New(errs.Full, "open transactions hold %d of the %d bytes that the namespace stages, gateways keep %d for small writes, and this is the youngest: "+
			"commit or abort it, and give its size when it begins again", s.transactionBytes, limit, s.sharedBytes)
	}
	err := errs.New(errs.Overloaded, "the upload needs %d bytes, and %d of the namespace's %d are already staged", bytes, s.bytes, limit)
	err.RetryAfterMs = stagingRetryMs
	return err
}

// mayReserve checks that a transaction of that size can begin.
func (s step) mayReserve(bytes uint64) error {
	if bytes == 0 {
		return nil
	}
	_, _, err := s.grant(&pb.Lease{Own: true}, &pb.Reserve{NeedBytes: bytes})
	return err
}

// leaseOf returns that of an open transaction, or 0.
func (s step) leaseOf(ref string) uint64 {
	if ref == "" {
		return 0
	}
	fate, _ := readFate(s.rows, s.header, ref) // The write itself will be told why there is none.
	return fate.GetLease()
}
