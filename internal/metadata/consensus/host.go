package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/raftlog"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
)

const (
	segmentsPerLog = 32
	// hostGroup is no group: its rows belong to the host.
	hostGroup = 0
	pairedKey = "\x00paired"
)

// Host runs a node's replicas. Its methods are safe for concurrent use.
type Host struct {
	config   Config
	openedAt time.Time
	log      *raftlog.Log
	db       *tables.DB

	mu       sync.RWMutex
	replicas map[uint64]*replica
	lives    map[uint64]*sync.Mutex // by group; held while its replica is made, replaced or dropped

	inbox     inbox
	loop      loop
	appliers  appliers
	inFlight  load
	received  load // batches from peers that wait for the loop
	sent      atomic.Uint64
	notesSent atomic.Uint64
	receiving chan struct{} // a slot for each snapshot on its way in
	arrivals  arrivals
	sendPacer pacer
	lately    lately
	reclaim   chan struct{}
	revivals  chan struct{}
	pinned    atomic.Bool // reclaiming cannot shrink the log until entries commit
	elections atomic.Uint64
	handOvers atomic.Uint64
	applied   applyTimes
	stretch   stretch
	kept      keptLog
	opened    atomic.Bool // the replicas on the disk have been started
	integrity integrity
	starts    starts
	noted     notedEnd

	appended         atomic.Int64 // appends that have ended since the last tick
	uncommittedBytes atomic.Int64 // of all replicas
	unflushedWork    atomic.Int64 // nanoseconds of applying that a crash would have to repeat

	// ctx ends, with the reason, when the host is closed or its disk has failed.
	ctx          context.Context
	cancel       context.CancelCauseFunc
	loopDone     chan struct{}
	noting       sync.WaitGroup
	closing      sync.Once
	stopping     sync.Once
	stoppedSound bool

	retiring atomic.Bool
}

func (c Config) withDefaults() Config {
	c.Tick = cmp.Or(c.Tick, defaultTick)
	c.MaxLogBytes = max(cmp.Or(c.MaxLogBytes, defaultMaxLogBytes), leastMaxLogBytes)
	c.ScrubEvery = cmp.Or(c.ScrubEvery, c.CompareEvery)
	c.Log = cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	c.Directory = cmp.Or[Directory](c.Directory, noDirectory{})
	c.Uptime = cmp.Or(c.Uptime, new(Uptime))
	if c.FS == nil {
		c.FS = vfs.Default
	}
	if c.SpareBytes == nil {
		c.SpareBytes = func() int64 { return math.MaxInt64 }
	}
	if c.AtLevelThree == nil {
		c.AtLevelThree = func() bool { return false }
	}
	return c
}

func newHost(config Config, blank bool) *Host {
	h := &Host{
		config:    config,
		openedAt:  time.Now(),
		replicas:  map[uint64]*replica{},
		lives:     map[uint64]*sync.Mutex{},
		receiving: make(chan struct{}, maxSnapshots),
		reclaim:   make(chan struct{}, 1),
		revivals:  make(chan struct{}, 1),
		loopDone:  make(chan struct{}),
	}
	h.arrivals.slots, h.arrivals.heardAt = make(chan struct{}, maxArrivingPieces), map[tables.Copy]time.Time{}
	h.inbox.wake = make(chan struct{}, 1)
	h.inbox.beat.usual = config.Beat
	h.appliers.ready.L = &h.appliers.mu
	h.loop = newLoop(h)
	h.integrity.init(blank)
	h.starts.latest, h.starts.changed = map[transport.Peer]uint64{}, make(chan struct{}, 1)
	h.ctx, h.cancel = context.WithCancelCause(context.Background())
	return h
}

func open(config Config, blank bool) (*Host, error) {
	config.MustExist = config.MustExist && !blank
	h := newHost(config, blank)
	if err := h.openDisk(); err != nil {
		// The cause comes first: a compaction that has met damage fails all that follows.
		err = cmp.Or(h.Soundness().Failure, err)
		h.cancel(err)
		return nil, errors.Join(err, h.closeDisk())
	}
	h.loadStarts()
	h.resumeKeeping()
	h.noting.Go(h.noteLoop)
	go h.loop.run()
	// There are at least two appliers, so that one slow batch does not hold up every other group.
	for range min(max(runtime.GOMAXPROCS(0), 2), 8) {
		go h.applyLoop()
	}
	go h.reclaimLoop()
	config.Net.Handle(kindBatch, h.receive)
	config.Net.HandleStream(kindSnapshot, h.receiveSnapshot)
	config.Net.HandleStream(kindCopy, h.receiveCopyStep)
	// A host that has met damage by now is returned as one that meets it later is.
	if err := h.startAll(); err != nil && (!config.Heal || h.Soundness().Damage == nil) {
		return nil, errors.Join(err, h.Close())
	}
	h.watchIntegrity()
	h.noting.Go(h.reviveLoop)
	h.opened.Store(true)
	return h, nil
}

// Close answers all that waits, and closes the disk. Views must be closed by their owners.
func (h *Host) Close() (err error) {
	h.closing.Do(func() {
		h.Stop()
		sound := h.stoppedSound
		<-h.loopDone
		h.noting.Wait()
		h.saveStarts()
		if sound && !h.db.Full() {
			h.flushForNextStart()
		}
		err = h.closeDisk()
		if sound {
			err = errors.Join(err, h.writeEnd())
		}
	})
	return err
}

// Stop ends every replica, and with them each call that waits for room on the disk. The rows stay open until Close.
func (h *Host) Stop() {
	h.stopping.Do(func() {
		h.stoppedSound = h.ctx.Err() == nil
		h.cancel(errs.New(errs.Unavailable, "this node is shutting down"))
		if h.log != nil {
			h.log.StopWaiting()
		}
		if h.db != nil {
			h.db.StopWaiting()
		}
	})
}

// flushForNextStart saves applying the log again. Nothing depends on it, so a slow disk is not waited for.
func (h *Host) flushForNextStart() {
	ctx, cancel := context.WithTimeout(context.Background(), closeFlushWait)
	defer cancel()
	go func() {
		defer cancel()
		_ = h.db.Flush(ctx)
	}()
	<-ctx.Done()
}

// fail stops every replica for good. The process stays up, to say so and to serve its other roles.
func (h *Host) fail(err error) {
	if h.ctx.Err() == nil {
		h.config.Log.Error("the disk has failed, so this node's replicas stop", "error", err)
		h.integrity.failed(err)
		h.cancel(errs.New(errs.Unavailable, "this node's disk has failed: %v", err))
	}
}

// stopped returns an errs.Unavailable once the host is closed or has failed.
func (h *Host) stopped() error { return context.Cause(h.ctx) }

func (h *Host) replica(group uint64) *replica {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return h.replicas[group]
}

func (h *Host) allReplicas() []*replica {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return slices.Collect(maps.Values(h.replicas))
}

// running returns the group's replica, or why none can serve.
func (h *Host) running(group uint64) (*replica, error) {
	if err := h.stopped(); err != nil {
		return nil, err
	}
	r := h.replica(group)
	if r == nil {
		return nil, ErrNoGroup
	}
	return r, r.stopped()
}

// Groups returns the groups that have a replica here, in order.
func (h *Host) Groups() []uint64 {
	h.mu.RLock()
	defer h.mu.RUnlock()
	return slices.Sorted(maps.Keys(h.replicas))
}

// View returns this replica's applied rows, however stale. The caller closes it.
func (h *Host) View(group uint64) (*tables.Reader, error) {
	r, err := h.running(group)
	if err != nil {
		return nil, err
	}
	if err := r.barredError(); err != nil {
		return nil, err
	}
	return h.view(r)
}

// ViewEvenInRecovery is View of rows that may be an old disk's. What they have was committed, but may have been removed since.
func (h *Host) ViewEvenInRecovery(group uint64) (*tables.Reader, error) {
	r, err := h.running(group)
	if err != nil {
		return nil, err
	}
	if r.barred.Load() && r.applied.Load() < h.log.State(group).GetCommit() {
		return nil, errs.New(errs.Overloaded, "this replica of group %x is still applying its log", group)
	}
	return h.view(r)
}

// CommandsAfter returns those that follow an index in the log, though they may never commit. They too are only a reason to refuse.
func (h *Host) CommandsAfter(group, index uint64) (commands [][]byte, err error) {
	r, err := h.running(group)
	if err != nil {
		return nil, err
	}
	last, _ := r.entries.LastIndex()
	if last <= index {
		return nil, nil
	}
	entries, err := r.entries.Entries(index+1, last+1, uint64(h.config.MaxLogBytes))
	if err != nil || uint64(len(entries)) < last-index {
		return nil, errs.New(errs.Overloaded, "this replica of group %x cannot read all that follows entry %d of its log", group, index)
	}
	for _, e := range entries {
		if e.GetType() == raftpb.EntryNormal && len(e.GetData()) > 0 {
			commands = append(commands, e.GetData())
		}
	}
	return commands, nil
}

func (h *Host) view(r *replica) (*tables.Reader, error) {
	group := r.group
	if r.applied.Load() == 0 {
		return nil, errs.New(errs.Unavailable, "this replica of group %x has no state yet", group)
	}
	rows := h.db.View(group)
	// Rows are only erased or replaced after their replica has stopped, so asking again closes the race.
	if err := cmp.Or(r.stopped(), rows.Err()); err != nil {
		rows.Close()
		return nil, errs.From(err, errs.Unavailable)
	}
	return rows, nil
}

// TableOperations counts the reads and writes of rows that have reached Pebble.
func (h *Host) TableOperations() (reads, writes uint64) { return h.db.Operations() }

// TableSeeks counts those of the reads that had to search.
func (h *Host) TableSeeks() uint64 { return h.db.Seeks() }

// RowsBytes is about what a group's rows take here.
func (h *Host) RowsBytes(group uint64) int64 { return h.db.Bytes(group) }

// Status is cheap, and does not wake the group. Its slices must not be changed.
func (h *Host) Status(group uint64) (Status, bool) {
	r := h.replica(group)
	if r == nil {
		return Status{}, false
	}
	r.statusMu.Lock()
	status := r.status
	if len(status.WaitingFor) == 0 {
		status.WaitingFor = r.awaited
	}
	r.statusMu.Unlock()
	status.Applied, status.Fed = r.applied.Load(), r.fed.Load()
	status.Disputed, status.InDoubt = r.digests.saved.Load(), r.digests.disputed.Load()
	status.Origin, status.LacksCommits = ReplicaID(r.origin()), r.lacksNoted.Load()
	status.Stopped = cmp.Or(r.stopped(), h.stopped())
	if status.Stopped != nil {
		status.Leader, status.CaughtUp, status.InStep = 0, nil, nil
	}
	return status, true
}

// Elections returns how often a replica here has become leader of a group that had none.
func (h *Host) Elections() uint64 { return h.elections.Load() }

// HandOvers returns how often one has become leader because the last leader asked it to.
func (h *Host) HandOvers() uint64 { return h.handOvers.Load() }

// MessagesSent returns how many messages the replicas here have sent.
func (h *Host) MessagesSent() uint64 { return h.sent.Load() }

// LogBytes returns the size of the shared log.
func (h *Host) LogBytes() int64 { return h.log.Bytes() }

// room returns why the disk should be given no more entries just now, or nil.
func (h *Host) room() error {
	switch {
	case h.DiskFull():
		return errs.New(errs.Full, "the disk of node %d is full", h.config.Net.Self().Node)
	case h.log.QueuedBytes() > h.config.MaxLogBytes/4:
		return errs.New(errs.Overloaded, "the disk is not keeping up with the log")
	case h.log.Bytes() >= h.logLimit():
		return errs.New(errs.Overloaded, "the log has reached its limit")
	}
	return nil
}

// DiskFull reports whether the log or the tables have run out of room.
func (h *Host) DiskFull() bool { return h.log.Full() || h.db.Full() || h.StoppedForRoom() }

// StoppedForRoom reports whether the host has stopped since a sync found no room. Its replicas are whole, and run again in the host that is opened next.
func (h *Host) StoppedForRoom() bool {
	failure := h.integrity.failure.Load()
	return failure != nil && errs.QuotesNoRoom(*failure) && h.integrity.damage.Load() == nil && h.integrity.unreadable == ""
}

// recovered turns a panic into an error. Raft panics when its storage fails or a peer contradicts it, and
// that must stop one replica, not the node.
func recovered(step func() error) (err error) {
	defer func() {
		if p := recover(); p != nil {
			stack := make([]byte, 4<<10)
			cause, isError := p.(error)
			if !isError {
				cause = fmt.Errorf("%v", p)
			}
			err = fmt.Errorf("panic: %w\n%s", cause, stack[:runtime.Stack(stack, false)])
		}
	}()
	return step()
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
