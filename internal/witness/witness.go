// Package witness owns rule 8 for disks: a disk may be older than it looks, and only other nodes can tell.
//
//   - A node keeps a counter, and its watchers keep the newest value that it has synced (ledger.go, visit.go).
//     A disk that is behind one of them is Unfit, and becomes a new incarnation.
//   - That is no proof, since the counter lags by a second. So a run promises nothing until it has been recorded by
//     nodes that any later run will ask (runs.go), and every start puts the node's replicas on probation.
//   - A clean stop names witnesses. If most of them have run ever since and know of no later run, the next start is
//     proven (clean.go): its replicas need only a majority of their groups to say the same. Any other has its store
//     checked (shards.go).
//   - A replica on probation waits for the other voters, but for those that are excused (excuse.go, operator.go).
//
// It promises that a disk which has kept all that it synced is never found behind, and that no replica skips
// probation if another run has voted for it since the disk's stop, unless a fellow voter's disk has gone back too
// and both runs were hidden from most of their witnesses. model/runs.pml checks the second.
// To do without a voter that is lost, it does believe others' clean stops.
package witness

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/cluster"
	"github.com/tidewater-imaging/varve/internal/consensus"
	"github.com/tidewater-imaging/varve/internal/membership"
	"github.com/tidewater-imaging/varve/internal/meta"
	"github.com/tidewater-imaging/varve/internal/store"
	"github.com/tidewater-imaging/varve/internal/transport"
	pb "github.com/tidewater-imaging/varve/proto/witnesspb"
)

const (
	// saveEvery is the least time between two writes of the ledger, but for those of starts and stops.
	saveEvery = time.Second
	lookEvery = 200 * time.Millisecond
	// stragglerTime is how long a start waits for answers that could do better than those it has.
	stragglerTime = 3 * time.Second
)

// ErrRefuted ends a run that did without probation, or without a voter, and has since been shown a run that its disk
// lacks. The node is to start again, as after a crash.
var ErrRefuted = errors.New("another node knows of a run that this disk lacks")

// Config is what a Witness needs before the node's replicas open.
type Config struct {
	FS  vfs.FS
	Dir string
	// Folders are those of the node's roles, each of which may be a volume with an age of its own.
	Folders []string
	// Syncs counts the writes to those folders.
	Syncs *Syncs
	// Newborn says that this very process chose the disk's ID, so that the disk has no past to forget.
	// HasRun says that a ledger has been written here.
	Newborn, HasRun bool
	// Resumed says that this very process had the replicas open before, and that they have forgotten nothing.
	Resumed bool

	Net       *transport.Net
	Maps      *cluster.Cache
	Addresses *membership.Addresses
	Meta      *meta.Client
	Dial      membership.Dial
	Log       *slog.Logger
}

// Standing is what is known of this start.
type Standing int

// A start that is Proven may still become Unproven, on a late answer. One that is Unproven stays so.
const (
	// Pending: the disk is as a clean stop left it, and the witnesses of that stop may yet prove it the node's last.
	Pending Standing = iota
	// Proven: the disk has all that the node ever synced.
	Proven
	// Unproven: it may not.
	Unproven
)

// Witness is a node's part in rule 8: it answers for its own disk, and remembers those of others.
type Witness struct {
	Config
	self    transport.Peer
	run     uint64
	started time.Time
	wake    chan struct{}

	mu       sync.Mutex
	host     *consensus.Host
	store    *store.Store
	standing Standing
	stopping bool
	// ledger is what the next save writes, and `synced` the newest mark of this run that is on the disk.
	ledger *pb.Ledger
	synced *pb.Mark
	// dirty says that the ledger has changed, and urgent that this should not wait for saveEvery.
	dirty, urgent bool
	// saved is the ledger as the disk has it, and unsavable says that the last save failed.
	saved     *pb.Ledger
	unsavable bool
	// savingSince is set while a save is under way.
	savingSince time.Time

	// stop is the record that this start found, or nil. sawStop has the runs in which other nodes saw it, or `barred`.
	stop    *pb.Stop
	sawStop map[transport.Peer]uint64
	// nextWitnesses and present are what Leave has found for the next record.
	nextWitnesses []transport.Peer
	present       []*pb.Presence
	// trusted says that a replica may have gone on without some voter, in the belief that the disk is the node's last.
	trusted bool
	// overtaken says that some node knows of a run which is not in this disk's past.
	overtaken bool
	// heard says that a witness has said something which the replicas on probation have yet to hear of.
	heard bool
	// confessed says that the root has been told to have the store checked.
	confessed bool

	witnesses map[transport.Peer]*witness
	// graphEpoch is the NodesEpoch of the map by which the witnesses were last chosen, and fellowsEpoch its Epoch.
	graphEpoch, fellowsEpoch uint64
	// cleared says that enough watchers have been asked, and that none has found the disk behind.
	cleared bool
	// freshEpoch is set once this run has reached the root. No replica that was listed later can have been forgotten.
	freshEpoch uint64
	// dismissed are gone for good by an operator's word. At the addresses of the vacated, blank disks ask for their names.
	dismissed, vacated map[transport.Peer]bool
	// unseated are lost replicas of the root that an operator has given up.
	unseated map[consensus.ReplicaID]bool
	guests   map[uint32]*guest
}

// Open reads the ledger, and answers other nodes from then on. It fails with a membership.Unfit if the disk is
// known to be behind.
func Open(config Config) (*Witness, error) {
	w := &Witness{
		Config: config, self: config.Net.Self(), run: rand.Uint64(), started: time.Now(), wake: make(chan struct{}, 1),
		witnesses: map[transport.Peer]*witness{}, dismissed: map[transport.Peer]bool{}, guests: map[uint32]*guest{},
		unseated: map[consensus.ReplicaID]bool{}, sawStop: map[transport.Peer]uint64{}, trusted: config.Resumed,
	}
	if err := w.load(); err != nil {
		return nil, err
	}
	if w.saved = w.ledger.CloneVT(); w.ledger.Behind != "" {
		return nil, membership.Unfit{Reason: w.ledger.Behind}
	}
	if err := w.takeStop(); err != nil {
		return nil, err
	}
	if w.Newborn {
		w.standing, w.cleared, w.stop = Proven, true, nil
	} else if w.stop == nil {
		w.standing = Unproven
		w.doubtLedger()
	}
	w.chooseWitnesses(w.Maps.Map())
	w.Net.Handle(kindVisit, w.handleVisit)
	w.Net.Handle(kindExcuse, w.handleExcuse)
	w.Net.Handle(kindWaits, w.handleWaits)
	return w, nil
}

// Standing says what is known of this start so far.
func (w *Witness) Standing() Standing {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.standing
}

// Count returns the counter, as it is on the disk. It is 0 until this run has raised it.
func (w *Witness) Count() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.synced.GetCount()
}

// Run works until ctx ends, and then returns nil; or it returns a membership.Unfit or ErrRefuted. Unless the
// node is newborn, the host and the store must be held, and are released here. Either may be nil.
func (w *Witness) Run(ctx context.Context, host *consensus.Host, shards *store.Store) error {
	w.mu.Lock()
	w.host, w.store = host, shards
	w.mu.Unlock()
	if host != nil && !w.Newborn {
		host.Consult(w)
		host.Release(!w.Resumed)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return w.keepLedger(ctx) })
	group.Go(func() error { w.confess(ctx); return nil })
	group.Go(func() error { w.reachRoot(ctx); return nil })
	group.Go(func() error { w.findVacated(ctx); return nil })
	err := group.Wait()
	w.mu.Lock()
	w.stopping = true
	w.mu.Unlock()
	w.answerGuests()
	return err
}

// keepLedger draws the conclusions from what witnesses have said, raises the counter, and passes it on.
func (w *Witness) keepLedger(ctx context.Context) error {
	var savedAt time.Time
	var counted uint64
	for ticker := time.Tick(lookEvery); ; {
		if err := w.conclude(); err != nil {
			return err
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
			w.answerGuests()
		}
		w.visitAll()
		select {
		case <-ctx.Done():
			return nil
		case <-ticker:
		case <-w.wake:
		}
	}
}

func (w *Witness) conclude() error {
	m := w.Maps.Map()
	w.mu.Lock()
	behind := w.ledger.Behind
	w.chooseWitnesses(m)
	was := w.standing
	w.weighStop(m)
	if !w.cleared && behind == "" && (w.standing == Proven || w.heardEnough(m)) {
		w.cleared, w.urgent, w.heard = true, true, true
	}
	standing, heard, mayStore, refuted := w.standing, w.heard, w.mayStore(), w.refuted()
	w.heard = false
	w.mu.Unlock()
	if behind != "" {
		_ = w.save(false) // If it fails, the next start hears the same from the same watcher.
		return membership.Unfit{Reason: behind}
	} else if refuted {
		w.Log.Warn("the node starts again, on probation", "because", ErrRefuted)
		return ErrRefuted
	}
	if standing != was {
		w.Log.Info("the witnesses of the last stop have answered", "proven", standing == Proven, "after", time.Since(w.started))
	}
	if w.host != nil && (heard || standing != was) {
		w.host.Review()
	}
	if w.store != nil && mayStore {
		w.store.Hold(false)
	}
	return nil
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
