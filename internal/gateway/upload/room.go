package upload

import (
	"math"

	"github.com/tidewater-imaging/varve/internal/base/admission"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	staging "github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	"github.com/tidewater-imaging/varve/internal/storage/leases"
)

// This file is how an upload gets its memory and its staging room, and how it loses them (docs/design/commit.md#admission).

const (
	// smallRequestBytes is a small publish with its framing.
	smallRequestBytes = SmallBytes + 16<<10
	// uploadOverheadBytes is about what an upload costs beside its buffers.
	uploadOverheadBytes = 1 << 10
	// A flow's share of the intake allows too few uploads for buffers of up to fewBlockBytes to fill the pool.
	fewBlockBytes = 16 << 20
	// A newcomer gathers blocks below newcomerBytes, in packs of twice that.
	newcomerBytes = 64 << 10
)

// takeMemory borrows the intake buffer. The upload's share also covers the copy that a batch will make of it.
func (u *Upload) takeMemory() (err error) {
	bytes := int(min(int64(u.gatherBytes()+u.largeBytes()), u.leftBytes+1))
	copied := min(bytes, SmallBytes)
	weight := int64(bytes + block.CodedBytes(u.scheme(copied), copied) + uploadOverheadBytes)
	u.newcomer = !u.small && u.up.Spool != nil && u.up.Limits.LargeUploads.Shuts(u.flow, weight)
	if u.newcomer {
		bytes = u.gatherBytes() + u.largeBytes()
		weight = int64(bytes + uploadOverheadBytes)
	}
	if err := u.shares().Take(u.ctx, u.flow, weight, admit.MemoryTimeout); err != nil {
		return err
	}
	u.shareBytes = weight
	u.intake, err = u.up.Limits.Borrow(u.ctx, u.up.Limits.Intake, bytes)
	return err
}

// startFilling counts a large block's buffer against the flow's share for as long as its sender decides when it comes back.
// The pool may lend a kept one that is half as large again, so it counts as that until its size is known.
func (u *Upload) startFilling(scheme *block.Scheme, blockBytes int) (weight int64, err error) {
	bufferBytes := block.CodedBytes(scheme, blockBytes)
	if bufferBytes <= fewBlockBytes {
		return 0, nil
	}
	weight = u.up.Limits.FillingWeight(min(bufferBytes*3/2, block.CodedBytes(scheme, u.blockBytes())))
	timeout := admit.MemoryTimeout
	if u.spooled {
		timeout, u.spooled = 0, false // It has waited for these senders before.
	}
	return weight, u.up.Limits.Filling.Take(u.ctx, u.flow, weight, timeout)
}

func (u *Upload) shares() *admission.Shares {
	switch {
	case u.small:
		return u.up.Limits.SmallUploads
	case u.newcomer:
		return u.up.Limits.Newcomers
	}
	return u.up.Limits.LargeUploads
}

// DropIntake gives back the buffer that bytes arrive in, once no more will.
func (u *Upload) DropIntake() {
	u.up.Limits.Intake.Put(u.intake)
	u.shares().Give(u.flow, u.shareBytes)
	u.intake, u.shareBytes = nil, 0
}

// takeBudget sets aside staging room for the whole upload, if its size is known.
func (u *Upload) takeBudget() error {
	if err := u.checkDiskShare(u.leftBytes); err != nil {
		return err
	}
	if u.mayShareLease() {
		err := u.takeFromLease(u.leftBytes)
		// Only a lease of its own draws on what a transaction has reserved, or is told that it is the youngest.
		u.sized = err == nil
		if u.to.Transaction == "" || !lacksRoom(err) {
			return u.up.countStaging(err)
		}
	}
	bytes := uint64(0)
	if u.leftBytes != unbounded {
		bytes = uint64(u.leftBytes)
	}
	whose := leases.Upload{Transaction: u.to.Transaction, Holder: u.flow.Key, Small: u.small && u.nearKeysShare()}
	own, err := u.up.Leases.Open(u.ns, whose, bytes)
	if err != nil {
		return u.up.countStaging(err)
	}
	shared := u.lease
	u.lease, u.own, u.sized = own, true, own.Sized()
	shared.Release()
	return nil
}

// mayShareLease reports whether the upload can do without a round of the log. The shared lease reaches into the room that is kept for
// small publishes, so others may use it only while it lies outside of that. Small writes to transactions get half of that room.
func (u *Upload) mayShareLease() bool {
	limit, free, bytes := u.lease.Settings.GetMaxStagedBytes(), u.lease.FreeBytes(), uint64(u.leftBytes)
	kept := limit / staging.KeptShare
	switch {
	case u.small && u.to.Transaction == "" || bytes == 0:
		return true
	case u.nearKeysShare():
		return false
	case u.small:
		return free >= kept/2+bytes
	}
	return bytes <= limit/staging.SmallShare && free >= kept+bytes
}

// nearKeysShare reports whether a write to a transaction might take its key beyond its share, which only a lease of its own is told.
func (u *Upload) nearKeysShare() bool {
	limit := u.lease.Settings.GetMaxStagedBytes()
	return u.flow.Key != "" && u.to.Transaction != "" && u.lease.FreeBytes() < limit/staging.KeptShare+limit/staging.KeyShare+uint64(u.leftBytes)
}

// take comes before each pack.
func (u *Upload) take(bytes int64) error {
	if err := u.checkDiskShare(bytes); err != nil || u.sized {
		return err
	}
	return u.up.countStaging(u.takeFromLease(bytes))
}

func (u *Upload) takeFromLease(bytes int64) error {
	if u.to.Transaction != "" && !u.own {
		return u.lease.TakeForTransaction(u.ctx, uint64(bytes))
	}
	return u.lease.Take(u.ctx, uint64(bytes))
}

// DropBudget gives back what was set aside for bytes that have not been written. Any that still come take their own.
func (u *Upload) DropBudget() {
	switch {
	case !u.sized:
	case u.own:
		u.lease.Shrink(uint64(u.writtenBytes))
	default:
		u.returnedBytes = max(u.leftBytes, 0)
		u.mu.Lock()
		defer u.mu.Unlock()
		u.lease.Return(uint64(u.returnedBytes + u.repeatedBytes))
	}
	u.sized = false
}

// Succeeded says that its packs have entered the log's rows, and so count against its lease no more.
func (u *Upload) Succeeded() { u.succeeded = true }

// nextLease returns another lease of the same kind, with nothing taken.
func (u *Upload) nextLease() (*leases.Lease, error) {
	if u.own {
		// It has no holder, or its earlier lease would pass for another job of the key's.
		return u.up.Leases.Open(u.ns, leases.Upload{Transaction: u.to.Transaction}, 0)
	}
	return u.up.Leases.Acquire(u.ctx, u.ns)
}

func lacksRoom(err error) bool { return errs.Is(err, errs.Overloaded) || errs.Is(err, errs.Full) }

func (up *Uploader) countStaging(err error) error {
	if lacksRoom(err) {
		up.Limits.Refused.Staging.Add(1)
	}
	return err
}

// unbounded is what is left of an upload whose size is not known.
const unbounded = math.MaxInt64 - 1

// Wanted reports whether others are going without the memory that the upload holds.
func (u *Upload) Wanted() bool {
	return u.shares().Wanted() || u.burst.buffer != nil && (u.up.Limits.Buffers.Wanted() || u.up.Limits.Filling.Wanted())
}
