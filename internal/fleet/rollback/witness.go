// Package rollback owns rule 8 for disks: a disk may be older than it looks, and only other nodes can tell.
//
//   - A node keeps a counter, and its watchers keep the newest value that it has synced (ledger.go, visit.go).
//     A disk that is behind one of them is RolledBack, and becomes a new incarnation.
//   - That is an alarm and no proof, since the counter lags by a second. So every start has the node's store checked
//     (shards.go), and puts its replicas in recovery.
//   - A replica in recovery waits for the other voters, but for those that are known to have lost their disks
//     (directory.go, operator.go), and for a minority that its group's notaries can answer for (notaries.go).
//
// It promises that a disk which has kept all that it synced is never found behind.
package rollback

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	pb "github.com/tidewater-imaging/varve/proto/witnesspb"
)

const (
	// saveEvery is the least time between two writes of the ledger, but for those of starts.
	saveEvery = time.Second
	lookEvery = 250 * time.Millisecond
	// stragglerTime is how long a start waits for watchers that are silent.
	stragglerTime = 3 * time.Second
)

// Config is what a Witness needs before the node's replicas open.
type Config struct {
	FS  vfs.FS
	Dir string
	// Syncs counts the writes of the node's roles.
	Syncs *Syncs
	// Newborn says that this very process chose the disk's ID, so that the disk has no past to forget.
	// HasRun says that a ledger has been written here.
	Newborn, HasRun bool
	// SingleVoter says that a group whose only voter is this node has never had another.
	SingleVoter bool

	Net       *transport.Net
	Maps      *cluster.Cache
	Addresses *membership.Addresses
	Meta      *route.Client
	Dial      membership.Dial
	Log       *slog.Logger
}

// Witness is a node's part in rule 8: it answers for its own disk, and remembers those of others.
type Witness struct {
	Config
	self    transport.Peer
	run     uint64
	started time.Time
	wake    chan struct{}
	leads   chan struct{}
	// startReported says that the root has been told of this start.
	startReported atomic.Bool
	// renewalDue says that the notaries of the groups that are led here are to be asked whether they have lost notes.
	renewalDue atomic.Bool

	mu   sync.Mutex
	host *consensus.Host
	// serving is since when other nodes can call, or zero.
	serving time.Time
	// ledger is what the next save writes, and `synced` the newest mark of this run that is on the disk.
	ledger *pb.Ledger
	synced *pb.Mark
	// dirty says that the ledger has changed, and urgent that this should not wait for saveEvery.
	dirty, urgent bool

	watchers map[transport.Peer]*watcher
	// graphEpoch is the FatesEpoch of the map by which the watchers were last chosen.
	graphEpoch uint64
	// cleared says that enough watchers have been asked, and that none has found the disk behind.
	cleared bool
	// accuser is the node that has found it behind.
	accuser uint32
	// freshEpoch is set once this run has reached the root.
	freshEpoch uint64
	claim      claim
	// vacated are voters of the root at whose addresses disks that are no members ask for their names.
	vacated map[transport.Peer]bool
	// doneWithout are those that the root's replica here has passed over on an operator's word, until they are removed.
	doneWithout []transport.Peer
	// words are about those that an operator has given up.
	words map[transport.Peer]lastWord
	// unnamed are groups whose notaries are due for a look.
	unnamed map[uint64]bool
	// jammed are the notaries that have told this node that they cannot save their notes.
	jammed []transport.Peer

	// The host's loop takes poolMu, so the host is not called under it.
	poolMu sync.Mutex
	pool   *notaryPool
}

// Open reads the ledger, and answers other nodes from then on. It fails with a membership.RolledBack if the disk is
// known to be behind.
func Open(config Config) (*Witness, error) {
	w := &Witness{
		Config: config, self: config.Net.Self(), run: rand.Uint64(), started: time.Now(), wake: make(chan struct{}, 1),
		watchers: map[transport.Peer]*watcher{}, cleared: config.Newborn, words: map[transport.Peer]lastWord{},
		leads: make(chan struct{}, 1), unnamed: map[uint64]bool{}, claim: claim{unmade: !config.Newborn},
	}
	if err := w.load(); err != nil {
		return nil, err
	}
	if w.ledger.Behind != "" {
		return nil, membership.RolledBack{Reason: w.ledger.Behind}
	}
	w.chooseWatchers(w.Maps.Map())
	w.Net.Handle(kindVisit, w.handleVisit)
	w.Net.Handle(kindGiveUp, w.handleGiveUp)
	w.Net.Handle(kindWaits, w.handleWaits)
	return w, nil
}

// Count returns the counter, as it is on the disk. It is 0 until this run has raised it.
func (w *Witness) Count() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.synced.GetCount()
}

// Run works until ctx ends, and then returns nil; or it returns a membership.RolledBack. The host and the store may be nil.
func (w *Witness) Run(ctx context.Context, host *consensus.Host, shards *store.Store) error {
	w.mu.Lock()
	w.host, w.serving = host, time.Now()
	w.mu.Unlock()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return w.keepLedger(ctx) })
	if host != nil || shards != nil {
		group.Go(func() error { w.haveChecked(ctx, shards); return nil })
	}
	group.Go(func() error { w.reachRoot(ctx); return nil })
	group.Go(func() error { w.findVacated(ctx); return nil })
	group.Go(func() error { w.compareRoots(ctx); return nil })
	group.Go(func() error { w.finishRemovals(ctx); return nil })
	group.Go(func() error { w.serveAsNotary(ctx); return nil })
	if host != nil {
		group.Go(func() error { w.nameNotaries(ctx, host); return nil })
		group.Go(func() error { w.findJammed(ctx, host); return nil })
		group.Go(func() error { w.renewNotes(ctx, host); return nil })
	}
	return group.Wait()
}

// keepLedger draws the conclusions from what watchers have said, raises the counter, and passes it on.
func (w *Witness) keepLedger(ctx context.Context) error {
	var savedAt time.Time
	var counted uint64
	ticker := pulse.NewTicker(lookEvery)
	defer ticker.Stop()
	for {
		if behind, accuser := w.conclude(); behind != "" {
			_ = w.save(false) // If it fails, the next start hears the same from the same watcher.
			sponsor, _ := w.Addresses.Lookup(accuser)
			return membership.RolledBack{Reason: behind, Sponsor: sponsor}
		}
		syncs := w.Syncs.count.Load()
		w.mu.Lock()
		raise := w.cleared && (w.synced == nil || syncs != counted)
		due := w.urgent || (raise || w.dirty) && time.Since(savedAt) >= saveEvery
		w.mu.Unlock()
		if due {
			savedAt = time.Now()
			if w.save(raise) == nil && raise {
				counted = syncs
			}
		}
		w.visitAll()
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		case <-w.wake:
		}
	}
}

// conclude returns why the disk is behind, or "", and who says so.
func (w *Witness) conclude() (behind string, accuser uint32) {
	m := w.Maps.Map()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.chooseWatchers(m)
	if !w.cleared && w.ledger.Behind == "" && w.heardEnough(m) {
		w.cleared, w.urgent = true, true
	}
	return w.ledger.Behind, w.accuser
}

func (w *Witness) nudge() {
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

// pause reports whether ctx goes on after a while.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
