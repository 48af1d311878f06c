package leases

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Upload says whom a lease of its own is for.
type Upload struct {
	// Transaction is named by an upload into one, to draw on what that has reserved.
	Transaction string
	// Holder is the key in whose share of the staging room it counts.
	Holder string
	// Small is set for a write to a transaction that may use the room which is kept for those.
	Small bool
}

// Open returns a lease for one large upload, which ends when that releases it: so what it leaves unused is free at once, whatever
// other writers do. `bytes` may be 0 if the size is not known. If the lease is Sized, it has already taken them.
func (k *Keeper) Open(ns *clusterpb.Namespace, upload Upload, bytes uint64) (*Lease, error) {
	reserve := &pb.Reserve{LifeMs: uint64(k.life.Milliseconds()), NeedBytes: bytes, Own: true}
	reserve.Transaction, reserve.Holder, reserve.Small = upload.Transaction, upload.Holder, upload.Small
	if bytes == 0 {
		reserve.SpareBytes = minSpareBytes
	}
	sentAt := time.Now()
	// The caller cannot call this off, since nobody would then end the lease.
	result, err := k.propose(k.ctx, ns, reserve)
	if err != nil {
		return nil, err
	}
	l := k.newLease(ns, result, sentAt)
	if l.budgetBytes < bytes {
		bytes = 0
	}
	l.users, l.retired, l.takenBytes, l.sized = 1, true, bytes, bytes > 0
	k.mu.Lock()
	defer k.mu.Unlock()
	k.used[l] = struct{}{}
	return l, nil
}

// Sized reports whether Open has set all the upload's bytes aside. The log does not for one that goes beyond the cap.
func (l *Lease) Sized() bool {
	l.keeper.mu.Lock()
	defer l.keeper.mu.Unlock()
	return l.sized
}

// Shrink gives back all but `bytes` of what Open took. From then on the writer takes budget as it goes.
func (l *Lease) Shrink(bytes uint64) {
	k := l.keeper
	if _, err := k.propose(k.ctx, l.ns, &pb.Reserve{Lease: l.id, NeedBytes: bytes, Shrink: true}); err != nil {
		k.log.Debug("could not shrink a lease", "namespace", l.ns.Name, "error", err)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	l.takenBytes, l.budgetBytes, l.sized, l.shrunkAt = bytes, bytes, false, time.Now()
}

// FreeBytes returns how much of the namespace's cap was free once the lease had its present budget.
func (l *Lease) FreeBytes() uint64 { return l.freeBytes.Load() }

// RawBytes returns the size of all the namespace's shards at that time, with those that its other large uploads had room for.
func (l *Lease) RawBytes() uint64 { return l.rawBytes.Load() }

// ID is the lease's part in its packs' names.
func (l *Lease) ID() uint64 { return l.id }

// UnspentBytes asks the log how much may still enter under the lease. It is 0 if that has ended, or there is no answer.
func (l *Lease) UnspentBytes(ctx context.Context) uint64 {
	result, _ := l.keeper.propose(ctx, l.ns, &pb.Reserve{Lease: l.id}) // Then the result has no lease.
	return result.GetLease().GetBudgetBytes() - result.GetLease().GetPublishedBytes()
}
