// Package collect owns the work that no client asks for: on a store, collecting the shards that no row names and
// reporting those that scrubbing finds faulty; on a replica, telling stores of garbage; and on a namespace's leader,
// having stores move blocks out of packs that are mostly dead, that hold up a commit, that are copies old enough to be
// re-coded, or that are weaker than it now asks.
//
// It promises that a shard goes to the trash only on proof (rule 5), and leaves it only on the word of two
// replicas; that silence means keep; and that a block moves only by a verified copy and a swap through the
// gate (rule 6). It keeps nothing that must last: whatever a crash makes it forget, the sweep finds again.
// Its timers only set the pace, and decide nothing.
package collect

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/host"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	defaultTrashFor   = time.Hour
	defaultQuietAfter = 4 * time.Second
	defaultMergeAfter = time.Hour
	// DefaultRecodeAfter and DefaultScrubEvery stand in for zeros in a Config.
	DefaultRecodeAfter = 10 * time.Minute
	DefaultScrubEvery  = 14 * 24 * time.Hour
)

// Config is what upkeep needs.
type Config struct {
	Net  *transport.Net
	Maps *cluster.Cache
	Meta *route.Client
	// Store and Server are nil on a node without that role.
	Store  *store.Store
	Server *host.Server
	// LeaseLife is that of upkeep's own leases, and is taken to be that of the gateways' too. It sets how long garbage
	// gathers, how soon a store asks about new shards, and the pace of its sweep.
	LeaseLife time.Duration
	// TrashFor is how long a shard rests in the trash, unless the space is needed. 0 means an hour.
	TrashFor time.Duration
	// QuietAfter is how long after its last commit a namespace is packed tightly. 0 means 4 s.
	QuietAfter time.Duration
	// RecodeAfter is how long small blocks stay copies. 0 means 10 minutes.
	RecodeAfter time.Duration
	// MergeAfter is how old small stripes are at least before they are merged. 0 means an hour.
	MergeAfter time.Duration
	// ScrubEvery is how often the store reads every shard. 0 means 14 days.
	ScrubEvery time.Duration
	Log        *slog.Logger
}

// Upkeep is one node's share of the work.
type Upkeep struct {
	collector *collector
	worker    *worker
	pusher    *pusher
	rewriter  *rewriter
	stop      context.CancelFunc
	running   sync.WaitGroup
}

// Start begins the work of each role that the node has.
func Start(c Config) *Upkeep {
	c.TrashFor, c.QuietAfter = cmp.Or(c.TrashFor, defaultTrashFor), cmp.Or(c.QuietAfter, defaultQuietAfter)
	c.RecodeAfter, c.ScrubEvery = cmp.Or(c.RecodeAfter, DefaultRecodeAfter), cmp.Or(c.ScrubEvery, DefaultScrubEvery)
	c.MergeAfter = cmp.Or(c.MergeAfter, defaultMergeAfter)
	ctx, stop := context.WithCancel(context.Background())
	u := &Upkeep{stop: stop}
	var loops []func(context.Context)
	if c.Store != nil {
		u.collector = newCollector(c)
		loops = append(loops, u.collector.obey, u.collector.followLeases, u.collector.followTombstones, u.collector.sweep, u.collector.settleDoubts, u.collector.tendTrash)
		path := packs.NewUnhurried(c.Net, c.Maps)
		u.worker = newWorker(c, path)
		loops = append(loops, u.worker.run,
			func(ctx context.Context) { c.Store.Scrub(ctx, c.ScrubEvery) }, func(ctx context.Context) { u.collector.reportFaults(ctx, path) })
	}
	if c.Server != nil {
		u.rewriter = newRewriter(c)
		u.pusher = newPusher(c)
		loops = append(loops, u.rewriter.run, u.pusher.run)
	}
	for _, loop := range loops {
		u.running.Go(func() { loop(ctx) })
	}
	return u
}

// Close returns once nothing more will touch the store or the server.
func (u *Upkeep) Close() {
	u.stop()
	u.running.Wait()
}

// Move takes blocks, each pack's together and in order, to new packs of the schemes that they have. One that cannot be
// read stays where it is, and is no error. It needs the meta role.
func (u *Upkeep) Move(ctx context.Context, ns *clusterpb.Namespace, places []*blockpb.Place) (err error) {
	for len(places) > 0 && err == nil {
		places, _, err = u.rewriter.mover.move(ctx, ns, places, routine)
	}
	return err
}

// Worked returns what this store has done to move blocks: the bytes and shards that it has read and written, and in how many
// batches. It needs the store role.
func (u *Upkeep) Worked() (bytes, shards, batches uint64) {
	return u.worker.bytes.Load(), u.worker.shards.Load(), u.worker.batches.Load()
}

// Figures tell how a node's upkeep is doing.
type Figures struct {
	// CollectedBytes counts the bytes of shards purged, and RewrittenBytes those of blocks moved, of which
	// RecodedBytes went from copies to stripes, and MergedBytes from small stripes to large ones.
	CollectedBytes, RewrittenBytes, RecodedBytes, MergedBytes uint64
	// ScrubbedBytes were read by scrubbing, which has ended ScrubPasses, and Faults counts the shards that the store has found unsound.
	ScrubbedBytes, ScrubPasses, Faults uint64
	// Overdue is the age of the oldest work that is due on this node and not done, expiry included.
	Overdue time.Duration
}

// Figures is safe to call at any time.
func (u *Upkeep) Figures() (f Figures) {
	if c := u.collector; c != nil {
		usage := c.Store.Usage()
		f.CollectedBytes, f.Faults = c.collectedBytes.Load(), c.faults.Load()
		f.ScrubbedBytes, f.ScrubPasses = uint64(usage.ScrubbedBytes), uint64(usage.ScrubPasses)
		f.Overdue = max(c.ordersDue.age(), c.verdictsDue.age(), c.deletionsDue.age(), c.trashDue.age(), c.Store.Overdue(c.TrashFor))
	}
	if r := u.rewriter; r != nil {
		f.RewrittenBytes, f.RecodedBytes, f.MergedBytes = r.mover.movedBytes.Load(), r.recodedBytes.Load(), r.mergedBytes.Load()
		f.Overdue = max(f.Overdue, r.due.age(), u.pusher.due.age(), r.Server.Overdue())
	}
	return f
}

// backlog knows since when some kind of work has been due. It has one writer.
type backlog struct{ since atomic.Pointer[time.Time] }

// set takes the zero time for none.
func (b *backlog) set(since time.Time) { b.since.Store(&since) }

func (b *backlog) clear() { b.set(time.Time{}) }

// begin notes that work is due, unless older work still is.
func (b *backlog) begin() {
	if since := b.since.Load(); since == nil || since.IsZero() {
		b.set(time.Now())
	}
}

func (b *backlog) age() time.Duration {
	if since := b.since.Load(); since != nil && !since.IsZero() {
		return time.Since(*since)
	}
	return 0
}

// earlier returns the earlier of two times, of which a zero one is none.
func earlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// pause reports whether the time passed before ctx ended.
func pause(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	}
	return ctx.Err() == nil
}
