package leases

import (
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// This file keeps the cap on staged bytes (rule 10; docs/operating.md#staged-bytes).

const (
	// A lease gets at most this part of the free staging room as spare, so that spares cannot fill it.
	spareShare = 8
	// KeptShare of the cap is kept for small publishes. They ask for at most a SmallShare of it, under a shared lease.
	KeptShare, SmallShare = 16, 1024
	// Under a small cap that is less than one of them needs, which with its framing is at most this.
	smallPublishBytes = 272 << 10
	// Upkeep may stage as much again as the cap, and at least this, so that any one pack can be repaired or moved.
	leastUpkeepBytes = 4 * block.MaxBytes
	// Room comes free only as leases end, and each try costs an entry.
	stagingRetryMs = 1000
	// An idle gateway's spare comes free only with its lease's end. By then the upload's client may have given up, and be started again by hand.
	LittleSpareForMs = 600_000
)

// StagedBytes is the most that may lie on stores under a lease without having been published.
func StagedBytes(lease *pb.Lease) uint64 { return lease.BudgetBytes - lease.PublishedBytes }

// staging sums up the leases of jobs, or those of upkeep.
type staging struct {
	// bytes are staged or reserved, and transactionBytes are the part of them that transactions hold.
	bytes, transactionBytes uint64
	// sharedBytes are the part that gateways' shared leases hold, most of it as spare.
	sharedBytes uint64
	// storedBytes are the part that transactions have written, which the header counts as stored too.
	storedBytes uint64
	// youngest is the last to begin of the transactions that have written bytes, and youngestHolder of those that have written or reserved any.
	youngest, youngestHolder uint64
}

func (s staging) unstored() uint64 { return s.bytes - s.storedBytes }

// grant returns the lease's new budget, and how much of the cap that leaves free. It may take the lease's job out from under the cap.
func (s Step) grant(lease *pb.Lease, r *pb.Reserve) (budgetBytes, freeBytes uint64, err error) {
	extra := s.unreserved(lease, r)
	mostSpare, err := s.checkQuota(lease, extra)
	if err != nil {
		return 0, 0, err
	}
	uncapped, roomForSpare, err := s.findRoom(lease, r, extra)
	if err != nil {
		return 0, 0, s.foreseeRoom(err, lease, extra)
	}
	budgetBytes = max(lease.BudgetBytes, r.GetNeedBytes()+min(r.GetSpareBytes(), roomForSpare, mostSpare))
	if r.GetShrink() {
		budgetBytes = max(lease.PublishedBytes, r.GetNeedBytes())
	}
	underCap := schema.Less(budgetBytes, lease.BudgetBytes)
	if uncapped {
		s.uncap(lease)
		underCap = 0
	}
	return budgetBytes, schema.Less(s.Header.Settings.GetMaxStagedBytes(), s.leases.staging(lease.Upkeep).bytes+underCap), nil
}

// unreserved is what a lease needs beyond its budget, and beyond what its transaction has set aside.
func (s Step) unreserved(lease *pb.Lease, r *pb.Reserve) uint64 {
	return schema.Less(schema.Less(r.GetNeedBytes(), lease.BudgetBytes), s.leases.counted[lease.ForTransaction].unused)
}

// checkCap returns how much spare the lease may have beside what it needs. Upkeep's leases are counted apart,
// since a transaction may hold the cap for hours, and itself be waiting for a repair.
func (s Step) checkCap(lease *pb.Lease, r *pb.Reserve) (spareBytes uint64, err error) {
	whole, now := s.Header.Settings.GetMaxStagedBytes(), s.leases.staging(lease.Upkeep)
	limit, extra := whole, schema.Less(r.GetNeedBytes(), lease.BudgetBytes)
	switch {
	case lease.Upkeep:
		limit = max(limit, leastUpkeepBytes)
	case r.GetSmall():
		limit -= halfKept(whole)
	case lease.Own || extra > limit/SmallShare && (extra > smallPublishBytes || s.LoggedBefore(apply.Format4)):
		limit -= limit / KeptShare
	}
	room := schema.Less(limit, now.bytes)
	// To wait would not help an upload that does not fit beside the shared leases, since its own tries keep one open. So those count as
	// lying in the room that is kept for small publishes, which is what they are for, as far as that leaves half of it to other gateways.
	crowded := !s.LoggedBefore(apply.Format4) && lease.Own && !lease.Upkeep && !r.GetSmall() && r.GetNeedBytes() > schema.Less(limit, now.sharedBytes)
	if crowded {
		room = schema.Less(limit, now.bytes-min(now.sharedBytes, halfKept(whole)))
	}
	extra = s.unreserved(lease, r)
	// An upload of unknown size would need again what it has so far, but for what its transaction has reserved.
	again := extra
	if t := s.leases.Open[lease.ForTransaction]; t != nil {
		again += schema.Less(StagedBytes(lease), schema.Less(t.Transaction.GetReservedBytes(), StagedBytes(t)))
	}
	if extra > room {
		// All that an own lease has published is in its upload's implicit transaction, and so is staged still.
		if need := r.GetNeedBytes(); lease.Own && !lease.Upkeep && lease.BudgetBytes > 0 && now.outgrown(need, limit) {
			return 0, s.NeverFits(raiseStaging, "the upload has grown to %d bytes; the namespace stages at most %d for large ones, and gateways keep %d "+
				"of those for small writes; its owner can raise that", need, limit, now.sharedBytes)
		}
		if crowded && extra <= schema.Less(limit, now.bytes-now.sharedBytes) {
			s.Header.LittleSpareUntilMs = schema.Later(s.Header.LoggedMs, LittleSpareForMs)
		}
		if again > limit {
			return 0, s.NeverFits(raiseStaging, "the upload needs %d bytes, and the namespace stages at most %d for large ones; its owner can raise that", again, limit)
		}
		return 0, now.refuse(again, limit, lease.ForTransaction)
	}
	if err := s.checkShare(now, lease, extra, again); err != nil {
		return 0, err
	}
	spare := (room - extra) / spareShare
	if s.getsLittleSpare(lease) {
		spare = min(spare, schema.Less(halfKept(whole), now.sharedBytes+extra)/spareShare)
	}
	return spare, nil
}

const raiseStaging = " with `varve ns set --max-staged SIZE`, which must be a fifteenth more than the upload"

// NeverFits refuses what no waiting lets in. Level 0 gave a time to retry, and no remedy.
func (s Step) NeverFits(remedy, format string, args ...any) *errs.Error {
	if s.Header.Level < level.One {
		return errs.New(errs.Full, format, args...)
	}
	return errs.NeverFits(format+remedy, args...)
}

func halfKept(whole uint64) uint64 { return whole / KeptShare / 2 }

// getsLittleSpare reports whether a lease is a shared one, and those have lately kept an upload out.
func (s Step) getsLittleSpare(lease *pb.Lease) bool {
	return !s.LoggedBefore(apply.Format4) && !lease.Own && !lease.Upkeep && s.Header.LoggedMs < s.Header.LittleSpareUntilMs
}

// spareIsWanted reports whether they still would.
func (s Step) spareIsWanted(lease *pb.Lease) bool {
	return s.getsLittleSpare(lease) && s.leases.staging(false).sharedBytes > halfKept(s.Header.Settings.GetMaxStagedBytes())
}

// outgrown reports whether an upload that has begun would not fit even if it were alone with the shared leases, which its own tries
// keep open. However much those hold, it is not said of one that needs only half of the limit.
func (s staging) outgrown(bytes, limit uint64) bool { return bytes > limit-min(s.sharedBytes, limit/2) }

// refuse tells most to try again. But transactions that fill the cap could wait for each other for ever, so the youngest is told to give up.
// Nor can it wait for the room that shared leases have: every write keeps one open, its own tries too.
func (s staging) refuse(bytes, limit, transaction uint64) error {
	if s.isYoungest(transaction) && s.transactionBytes+s.sharedBytes+bytes > limit {
		return errs.New(errs.Full, "open transactions hold %d of the %d bytes that the namespace stages, gateways keep %d for small writes, and this is the youngest: "+
			"commit or abort it, and give its size when it begins again", s.transactionBytes, limit, s.sharedBytes)
	}
	err := errs.New(errs.Overloaded, "the upload needs %d bytes, and %d of the namespace's %d are already staged", bytes, s.bytes, limit)
	err.RetryAfterMs = stagingRetryMs
	return err
}

func (s staging) isYoungest(transaction uint64) bool {
	return transaction != 0 && (transaction == s.youngest || transaction == s.youngestHolder)
}

// MayReserve checks that a transaction of that size can begin, and says whether it does so beyond the cap.
func (s Step) MayReserve(holder string, bytes uint64) (uncapped bool, err error) {
	if bytes == 0 {
		return false, nil
	}
	trial := &pb.Lease{Own: true, Holder: holder}
	_, _, err = s.grant(trial, &pb.Reserve{NeedBytes: bytes})
	return trial.Uncapped, err
}

// DefaultStagedBytes is the cap of a namespace whose owner has set none.
const DefaultStagedBytes = 16 << 30
