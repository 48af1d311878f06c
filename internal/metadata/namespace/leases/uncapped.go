package leases

import (
	"cmp"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/sets"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// This file lets a job go beyond the cap on staged bytes (docs/operating.md#staged-bytes, journal 215). A job is a transaction with its uploads,
// or an upload outside of one. One that is large, or finds no room, becomes uncapped until it ends: it is counted apart, and so takes
// no room from others. That is denied only to an access key that has left too much idle, which is what the cap is there to bound.

const (
	// A job is large once it has this part of the cap.
	LargeJobShare = 16
	// IdleAfterMs is how long a transaction counts as being written, after its last use.
	IdleAfterMs = 15_000
	// Only so many of a key's transactions count as being written, which bounds an entry's work.
	maxActive = 1024
	// maxUploadBytes keeps the sums of all leases within 64 bits.
	maxUploadBytes = 256 << 40
)

// hasHardCap reports whether the cap also stops jobs that are being written. An owner who has lowered it is taken to mean that.
func hasHardCap(settings *varvepb.Settings) bool {
	if settings.HardCap != nil {
		return *settings.HardCap
	}
	return settings.GetMaxStagedBytes() < DefaultStagedBytes
}

// findRoom decides whether `extra` more bytes go under the cap or beyond it, and how much spare may go with them.
func (s Step) findRoom(lease *pb.Lease, r *pb.Reserve, extra uint64) (uncapped bool, spareBytes uint64, err error) {
	into := s.leases.counted[lease.ForTransaction]
	if lease.Uncapped || into.uncapped {
		return beyondCap(r)
	}
	if s.Header.Level < level.One || !lease.Own || lease.Upkeep || extra == 0 || hasHardCap(s.Header.Settings) {
		spareBytes, err = s.checkCap(lease, r)
		return false, spareBytes, err
	}
	whole := s.Header.Settings.GetMaxStagedBytes()
	jobBytes := max(r.GetNeedBytes(), into.staged+into.unused+s.leases.uploading[lease.ForTransaction]+extra)
	if jobBytes <= whole/LargeJobShare {
		spareBytes, err = s.checkCap(lease, r)
		if err == nil {
			return false, spareBytes, nil
		}
	}
	idle := s.idleBytes(holderOf(cmp.Or(into.lease, lease)), lease.ForTransaction)
	if idle <= s.mostIdleBytes() {
		return beyondCap(r)
	}
	spareBytes, err = s.checkCap(lease, r)
	if err != nil {
		return false, 0, explainIdle(errs.From(err, errs.Overloaded), idle)
	}
	return false, spareBytes, nil
}

func beyondCap(r *pb.Reserve) (uncapped bool, spareBytes uint64, err error) {
	if r.GetNeedBytes() > maxUploadBytes {
		return false, 0, errs.NeverFits("%d bytes are asked for at once, and the most is 256 TiB; give a smaller size, or none", r.GetNeedBytes())
	}
	return true, maxUploadBytes - r.GetNeedBytes(), nil
}

// uncap leaves it to its caller to save the lease itself.
func (s Step) uncap(lease *pb.Lease) {
	lease.Uncapped = true
	// A branch stages nothing, and so each of its uploads is a job.
	if into := s.leases.Open[lease.ForTransaction]; into != nil && !into.Uncapped && !into.Transaction.GetBranch() {
		into.Uncapped, s.leases.changed[into.Id] = true, struct{}{}
		s.leases.update(into.Id, into)
	}
}

// mostIdleBytes is what a key may have left idle, and still take a job beyond the cap: as much as would fit under the cap now.
// When that is full, the keys share half of it, so that one paused transaction does not stop a job of many.
func (s Step) mostIdleBytes() uint64 {
	whole := s.Header.Settings.GetMaxStagedBytes()
	limit := whole - whole/KeptShare
	return max(schema.Less(limit, s.leases.jobs.bytes), limit/2/uint64(max(1, len(s.leases.activity))))
}

// idleBytes sums what a key's transactions hold, but for the one that asks, and those that are being written or committed.
func (s Step) idleBytes(holder string, asking uint64) uint64 {
	a := s.leases.activity[holder]
	if a == nil {
		return 0
	}
	active := map[uint64]bool{asking: true}
	for _, id := range s.Header.Committing {
		active[id] = true
	}
	for r := range a.latestFirst.All() {
		if len(active) > maxActive || ^r.Value < schema.Less(s.Header.LoggedMs, IdleAfterMs) {
			break
		}
		active[jobOf(s.leases.counted[r.ID].lease)] = true
	}
	idle := a.bytes
	for id := range active {
		idle -= a.parts[id]
		if c := s.leases.counted[id]; c.lease != nil && holderOf(c.lease) == holder {
			idle -= c.transactionBytes()
		}
	}
	return idle
}

// explainIdle adds the cause to a refusal by the cap. What could never fit under that need only wait for the idle transactions to end.
func explainIdle(refusal *errs.Error, idle uint64) error {
	cause := errs.New(errs.Overloaded, "no job of this access key goes beyond the cap on staged bytes while its idle transactions hold %d bytes; "+
		"find them with `varve txn ls NAME`, and commit or abort them, or wait until they expire", idle)
	cause.RetryAfterMs = stagingRetryMs
	if refusal.RetryAfterMs == 0 {
		return cause
	}
	refusal.Message += "; " + cause.Message
	return refusal
}

// activity is the transactions of one access key that hold bytes. A cluster without keys has them all under "".
type activity struct {
	leases, bytes uint64
	// parts has those of the bytes that are in multipart uploads, by the transaction that they are for.
	parts map[uint64]uint64
	// latestFirst ranks them by the complement of their last use.
	latestFirst sets.Ordered
}

type activities map[string]*activity

// add counts a lease in, or out again.
func (all activities) add(c counted, in bool) {
	bytes := c.transactionBytes()
	if bytes == 0 && c.parts == 0 {
		return
	}
	holder := holderOf(c.lease)
	if all[holder] == nil {
		all[holder] = &activity{parts: map[uint64]uint64{}}
	}
	a := all[holder]
	a.latestFirst.Set(sets.Rank{Value: ^c.usedMs, ID: c.lease.Id}, in)
	a.bytes += signOf(in) * bytes
	if into := c.lease.ForTransaction; into != 0 {
		addTo(a.parts, into, signOf(in)*bytes)
	}
	a.leases += signOf(in)
	if a.leases == 0 {
		delete(all, holder)
	}
}

func (c counted) transactionBytes() uint64 {
	if c.lease.GetTransaction() == nil {
		return 0
	}
	return c.staged + c.unused
}
