// Package leases holds a node's rights to write shards: one lease for each namespace, shared among all
// that the node writes there, so that a publish needs no round of its own to get one.
//
// Renewing a lease, opening the next and ending the last all ride with commands that are sent anyway (riders.go). So only
// the first writer after a long pause waits for the log. A lease is replaced after half its life, since garbage goes
// only once its lease has ended; one that falls idle is ended by the namespace's leader.
// The times here only save work: the gate decides whether a lease is open.
package leases

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// A lease asks for as much spare budget as has been used of it, within these bounds.
	minSpareBytes = 4 << 20
	maxSpareBytes = 256 << 20
	// Under a small cap it asks for at most this part, or a dozen gateways would hold most of it, but for enough for a small publish.
	capShare, leastSpareBytes = 64, 512 << 10
	// Failed uploads may leave this part of the cap in a shared lease.
	wasteShare = 256
)

// Keeper opens, renews and ends leases.
type Keeper struct {
	ctx  context.Context
	meta *route.Client
	life time.Duration
	log  *slog.Logger
	// upkeep says that its leases do not draw on the room for uploads.
	upkeep bool

	stop    context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	current map[uint64]*Lease // by namespace
	opening map[uint64]*opening
	// used are those that have writers, and spent the IDs of those that wait for a command to end them, by namespace.
	used  map[*Lease]struct{}
	spent map[uint64][]uint64
}

type opening struct {
	done chan struct{}
	err  error
}

// Lease is the right to write a namespace's shards.
type Lease struct {
	// Settings are the namespace's, as they were when the lease was opened.
	Settings *varvepb.Settings

	keeper   *Keeper
	ns       *clusterpb.Namespace
	id       uint64
	openedAt time.Time
	// writer is random, so that no one else can make the same names under this lease (rule 1).
	writer      uint64
	packs       atomic.Uint64
	freeBytes   atomic.Uint64
	rawBytes    atomic.Uint64
	wastedBytes atomic.Uint64

	// Guarded by Keeper.mu.
	users                   int
	takenBytes, budgetBytes uint64
	// renewedAt is when the last renewal that is known to have applied was sent.
	renewedAt time.Time
	// A renewal may be on its way by itself, or something be riding for it.
	renewing, riding, retired bool
	// sized says that it was opened with all that it will need.
	sized bool
	// What was heard of the budget by asking before shrunkAt is no longer true.
	shrunkAt time.Time
}

// NextPack returns an ID that no pack has had.
func (l *Lease) NextPack() *blockpb.PackId {
	return &blockpb.PackId{Lease: l.id, Writer: l.writer, Number: l.packs.Add(1)}
}

// NewKeeper returns a keeper whose leases outlive it, should it die, by `life`.
func NewKeeper(client *route.Client, life time.Duration, log *slog.Logger) *Keeper {
	ctx, stop := context.WithCancel(context.Background())
	k := &Keeper{
		ctx: ctx, stop: stop, meta: client, life: life, log: log,
		current: map[uint64]*Lease{}, opening: map[uint64]*opening{}, used: map[*Lease]struct{}{}, spent: map[uint64][]uint64{},
	}
	k.running.Go(k.keep)
	return k
}

// NewUpkeepKeeper is NewKeeper for those who repair or move what has been published, and have room of their own.
func NewUpkeepKeeper(client *route.Client, life time.Duration, log *slog.Logger) *Keeper {
	k := NewKeeper(client, life, log)
	k.upkeep = true
	return k
}

// Close stops renewing leases. Their leaders end them.
func (k *Keeper) Close() {
	k.stop()
	k.running.Wait()
}

// Acquire returns the namespace's shared lease. Release it.
func (k *Keeper) Acquire(ctx context.Context, ns *clusterpb.Namespace) (*Lease, error) {
	for {
		l, pending := k.share(ns)
		if l != nil {
			return l, nil
		}
		select {
		case <-ctx.Done():
			return nil, errs.From(ctx.Err(), errs.Unavailable)
		case <-pending.done:
		}
		if pending.err != nil {
			return nil, pending.err
		}
	}
}

// share returns the current lease, or else the opening to wait for.
func (k *Keeper) share(ns *clusterpb.Namespace) (*Lease, *opening) {
	k.mu.Lock()
	defer k.mu.Unlock()
	l := k.current[ns.Id]
	if l != nil && (l.stale() || l.ns.Era < ns.Era) {
		k.replace(ns.Id, nil)
		l = nil
	}
	// A lease grows this old only if no command comes for its successor to ride with.
	if (l == nil || time.Since(l.openedAt) > k.life*3/2) && k.opening[ns.Id] == nil {
		k.opening[ns.Id] = &opening{done: make(chan struct{})}
		go k.openFor(ns, k.successor(ns, l))
	}
	if l == nil {
		return nil, k.opening[ns.Id]
	}
	l.users++
	k.used[l] = struct{}{}
	return l, nil
}

// stale reports whether the lease might end before a new writer could use it, or have it renewed.
func (l *Lease) stale() bool { return time.Since(l.renewedAt) > l.keeper.life*3/4 }

// successor asks for a lease with the room that the last one, if any, has needed.
func (k *Keeper) successor(ns *clusterpb.Namespace, last *Lease) *pb.Reserve {
	reserve := &pb.Reserve{LifeMs: uint64(k.life.Milliseconds()), SpareBytes: spareFor(ns.FirstSettings, 0), Upkeep: k.upkeep}
	if last != nil {
		reserve.SpareBytes = spareFor(last.Settings, last.takenBytes)
	}
	return reserve
}

func (k *Keeper) openFor(ns *clusterpb.Namespace, reserve *pb.Reserve) {
	sentAt := time.Now()
	result, err := k.propose(k.ctx, ns, reserve)
	k.mu.Lock()
	defer k.mu.Unlock()
	pending := k.opening[ns.Id]
	delete(k.opening, ns.Id)
	defer close(pending.done)
	if pending.err = err; err == nil {
		k.adopt(ns, result, sentAt)
	}
}

// adopt makes a lease that has just been opened the current one. It is called with k.mu held, as is replace.
func (k *Keeper) adopt(ns *clusterpb.Namespace, opened *pb.Result, sentAt time.Time) {
	k.replace(ns.Id, k.newLease(ns, opened, sentAt))
}

func (k *Keeper) newLease(ns *clusterpb.Namespace, opened *pb.Result, sentAt time.Time) *Lease {
	// A slow answer still gives a lease that can be used, or whoever waits for it would open one after another.
	renewedAt := time.Now().Add(-min(time.Since(sentAt), k.life/2))
	l := &Lease{
		ns: ns, id: opened.Lease.GetId(), keeper: k, Settings: opened.Header.GetSettings(), writer: rand.Uint64(),
		openedAt: time.Now(), renewedAt: renewedAt, budgetBytes: opened.Lease.GetBudgetBytes(),
	}
	l.freeBytes.Store(opened.FreeBytes)
	l.rawBytes.Store(opened.Header.GetRawBytes())
	return l
}

func (k *Keeper) replace(namespace uint64, next *Lease) {
	old := k.current[namespace]
	if k.current[namespace] = next; next == nil {
		delete(k.current, namespace)
		delete(k.spent, namespace)
	}
	if old != nil {
		k.endIfUnused(old)
	}
}

// propose leaves the caller in no doubt: at worst it opens a lease that nobody uses.
func (k *Keeper) propose(ctx context.Context, ns *clusterpb.Namespace, reserve *pb.Reserve) (*pb.Result, error) {
	result, err := k.meta.Propose(ctx, ns, &pb.Command{Op: &pb.Command_Reserve{Reserve: reserve}}, new(route.Doubt))
	if err == nil && result.Error != nil {
		err = result.Error
	}
	return result, err
}

// Take sets aside budget for bytes that are about to be written. It waits for the log only if the
// lease is short. Bytes count once they are granted, so a refusal does not touch those who share the lease.
func (l *Lease) Take(ctx context.Context, bytes uint64) error { return l.take(ctx, bytes, false) }

// TakeForTransaction is Take for bytes that will stay staged. They must leave small publishes their room, which FreeBytes may be too old to show.
func (l *Lease) TakeForTransaction(ctx context.Context, bytes uint64) error {
	return l.take(ctx, bytes, true)
}

func (l *Lease) take(ctx context.Context, bytes uint64, forTransaction bool) error {
	k := l.keeper
	for {
		need, granted := k.tryTake(l, bytes)
		if granted {
			return nil
		}
		renewal := l.renewal(need)
		renewal.Small = forTransaction
		if err := k.renew(ctx, l, renewal); err != nil {
			// It has ended, or else its ending will free what its failed publishes still count for.
			l.Retire()
			return err
		}
	}
}

// Return gives others who share the lease what was taken, and will not be written.
func (l *Lease) Return(bytes uint64) {
	l.keeper.mu.Lock()
	defer l.keeper.mu.Unlock()
	l.takenBytes -= bytes
}

// Waste tells of budget that a failed upload took. The log counts that against the quota and the cap until the lease ends, so it is
// retired once that is more than a little.
func (l *Lease) Waste(bytes uint64) {
	little := l.Settings.GetMaxStagedBytes() / wasteShare
	if l.Settings.GetQuotaBytes() != 0 {
		little = 0
	}
	if l.wastedBytes.Add(bytes) > little {
		l.Retire()
	}
}

// tryTake also tops up a budget that is running low.
func (k *Keeper) tryTake(l *Lease, bytes uint64) (needBytes uint64, granted bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	need := l.takenBytes + bytes
	if need > l.budgetBytes {
		return need, false
	}
	if l.takenBytes = need; l.budgetBytes-need < spareFor(l.Settings, need)/4 {
		k.renewSoon(l)
	}
	return need, true
}

func spareFor(settings *varvepb.Settings, takenBytes uint64) uint64 {
	return min(max(takenBytes, minSpareBytes), maxSpareBytes, max(settings.GetMaxStagedBytes()/capShare, leastSpareBytes))
}

func (l *Lease) renewal(needBytes uint64) *pb.Reserve {
	return &pb.Reserve{Lease: l.id, NeedBytes: needBytes, SpareBytes: spareFor(l.Settings, needBytes)}
}

// renewed is called with Keeper.mu held.
func (l *Lease) renewed(result *pb.Result, sentAt time.Time) {
	l.freeBytes.Store(result.FreeBytes)
	l.rawBytes.Store(result.Header.GetRawBytes())
	if sentAt.After(l.shrunkAt) {
		l.budgetBytes = max(l.budgetBytes, result.Lease.GetBudgetBytes())
	}
	if sentAt.After(l.renewedAt) {
		l.renewedAt = sentAt
	}
	if k := l.keeper; result.GiveBack && k.current[l.ns.Id] == l {
		l.retired = true
		delete(k.current, l.ns.Id)
		k.endIfUnused(l)
	}
}

func (k *Keeper) renew(ctx context.Context, l *Lease, renewal *pb.Reserve) error {
	sentAt := time.Now()
	result, err := k.propose(ctx, l.ns, renewal)
	if err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	l.renewed(result, sentAt)
	return nil
}

// renewSoon is called with k.mu held.
func (k *Keeper) renewSoon(l *Lease) {
	if l.renewing {
		return
	}
	l.renewing = true
	renewal := l.renewal(l.takenBytes)
	if l.sized {
		renewal.NeedBytes, renewal.SpareBytes = 0, 0 // Else one that came late would undo a Shrink.
	}
	go func() {
		if err := k.renew(k.ctx, l, renewal); err != nil {
			k.log.Debug("could not renew a lease", "namespace", l.ns.Name, "error", err)
		}
		k.mu.Lock()
		defer k.mu.Unlock()
		l.renewing = false
	}()
}

// Retire stops sharing the lease with new writers, and ends it as soon as the last is done. The caller is one of them.
func (l *Lease) Retire() {
	k := l.keeper
	k.mu.Lock()
	defer k.mu.Unlock()
	if l.retired = true; k.current[l.ns.Id] == l {
		delete(k.current, l.ns.Id)
	}
}

// Release says that the caller is done with the lease.
func (l *Lease) Release() {
	k := l.keeper
	k.mu.Lock()
	defer k.mu.Unlock()
	if l.users--; l.users == 0 {
		delete(k.used, l)
		k.endIfUnused(l)
	}
}

// endIfUnused is called with k.mu held. If the ending is lost, or never sent, the leader ends the lease later.
func (k *Keeper) endIfUnused(l *Lease) {
	switch current := k.current[l.ns.Id]; {
	case l.users > 0 || current == l:
	case l.retired:
		go func() {
			end := &pb.Command{Op: &pb.Command_EndLease{EndLease: &pb.EndLease{Lease: l.id}}}
			_, _ = k.meta.Propose(k.ctx, l.ns, end, new(route.Doubt))
		}()
	case current != nil:
		k.spent[l.ns.Id] = append(k.spent[l.ns.Id], l.id)
	}
}

// keep renews the leases that slow writers still use, and forgets the others once they are stale.
func (k *Keeper) keep() {
	const ticksPerLife = 10
	ticker := pulse.NewTicker(k.life / ticksPerLife)
	defer ticker.Stop()
	for tick := 1; ; tick++ {
		select {
		case <-k.ctx.Done():
			return
		case <-ticker.C:
		}
		k.mu.Lock()
		for l := range k.used {
			if time.Since(l.renewedAt) > k.life/3 {
				k.renewSoon(l)
			}
		}
		if tick%ticksPerLife == 0 {
			k.forgetStale()
		}
		k.mu.Unlock()
	}
}

func (k *Keeper) forgetStale() {
	for namespace, l := range k.current {
		if l.stale() {
			k.replace(namespace, nil)
		}
	}
	maps.DeleteFunc(k.spent, func(namespace uint64, _ []uint64) bool { return k.current[namespace] == nil })
}
