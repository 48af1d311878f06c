// Package raftlog keeps the Raft logs of all of a node's groups in one series of files, so that they
// share one write and one sync.
//
// The files (segments) are written in advance and then filled with checksummed frames, one for each
// write. A frame holds records: entries, and replicas' states. Memory holds only where each entry
// lies, and a bounded cache of the newest.
//
// It promises that what it has called durable survives a power loss; that damage to what it knew to be
// synced is an error, never a shorter log; and that a failed sync ends all writing. A full disk makes
// writes wait, or discards them (discard.go). On a slow one the groups take turns, so one's backlog does not hold up another's votes.
package raftlog

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// State is all that the log knows of a replica, but for its entries.
type State = consensuspb.ReplicaState

var (
	// ErrDamaged means that something which was synced cannot be read back.
	ErrDamaged = errors.New("the Raft log is damaged")
	// ErrClosed is the outcome of a write that Close overtook.
	ErrClosed = errors.New("the Raft log is closed")
)

// Config says where the log lies.
type Config struct {
	FS           vfs.FS
	Dir          string
	SegmentBytes int64
	Log          *slog.Logger
	// Failed is called once if a write or sync fails. It must not block.
	Failed func(error)
	// Served, if set, is called after the appends that shared a write have been told. It must not block.
	Served func()
	// RoomTimeout is how long commands wait for room before they are discarded. With 0 they wait for good.
	RoomTimeout time.Duration
	// Reached is a position that the log is known to have synced. To end before it is damage.
	Reached Position
}

// Log is the shared log. Its methods are safe for concurrent use.
type Log struct {
	config Config
	// The writer and recycle each have a handle, since a failed sync is reported only once to each.
	dir, recycleDir vfs.File

	// Only the writing goroutine changes these, so it reads them without the lock.
	mu          sync.RWMutex
	groups      map[uint64]*group
	segments    []*segment // oldest first, numbered without gaps
	cachedBytes int64      // also changed by Release

	queueMu sync.Mutex
	queue   []request
	err     error // why no more is accepted
	wake    chan struct{}

	queuedBytes atomic.Int64
	bytes       atomic.Int64
	synced      atomic.Pointer[Position]
	syncs       atomic.Uint64
	spares      spares
	discards    discards
	tail        tail

	// retiring has one slot, which is held until the files of retired segments are gone, since those must go in order.
	retiring chan struct{}

	closing chan struct{}
	hasty   atomic.Bool // no write waits for room
	running sync.WaitGroup
}

// Append is what Raft asks to have stored.
type Append struct {
	Group   uint64
	Entries []*raftpb.Entry // they replace any from the same index on
	// A zero Term leaves the three as they are. A change of Commit alone is written at once, but synced later.
	Term, Vote, Commit uint64
}

// request is one of three things for the writing goroutine to do.
type request struct {
	Append
	update func(*State) (dropEntries bool)
	alone  func() error // runs with no other request under way
	last   bool         // follows the earlier requests of all groups
	bytes  int64
	done   func(error)
}

// Open reads the log, or creates it.
func Open(config Config) (*Log, error) {
	l := &Log{config: config, groups: map[uint64]*group{}, wake: make(chan struct{}, 1), closing: make(chan struct{})}
	l.retiring = make(chan struct{}, 1)
	l.discards.groups = map[uint64]bool{}
	l.spares.ready = make(chan struct{}, 1)
	l.spares.wanted = make(chan struct{}, 1)
	if err := l.recover(); err != nil {
		return nil, fmt.Errorf("open the Raft log in %s: %w", config.Dir, errors.Join(err, l.closeFiles()))
	}
	l.running.Go(l.writeLoop)
	l.running.Go(l.spareLoop)
	return l, nil
}

// Close writes and syncs what waits, unless the disk is full, and closes the files.
func (l *Log) Close() error {
	l.queueMu.Lock()
	if l.err == nil {
		l.err = ErrClosed
	}
	l.queueMu.Unlock()
	close(l.closing)
	l.spares.urgent.Store(true)
	l.running.Wait()
	l.retiring <- struct{}{}
	defer func() { <-l.retiring }()
	return l.closeFiles()
}

// StopWaiting has a write that finds no room fail, as it does at Close.
func (l *Log) StopWaiting() { l.hasty.Store(true) }

func (l *Log) closeFiles() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	var err error
	for _, s := range l.segments {
		err = errors.Join(err, s.file.Close())
	}
	l.segments = nil
	for _, dir := range []vfs.File{l.dir, l.recycleDir} {
		if dir != nil {
			err = errors.Join(err, dir.Close())
		}
	}
	return err
}

// Append never blocks. done is called once this and its group's earlier appends are durable, and must not block.
func (l *Log) Append(a Append, done func(error)) {
	l.Queue(a, done)
	l.Wake()
}

// Wake has what is queued written.
func (l *Log) Wake() { signal(l.wake) }

// Queue is Append for a caller that has more, which are to share the sync. It must call Wake.
func (l *Log) Queue(a Append, done func(error)) {
	bytes := int64(recordHeaderBytes + hardBytes)
	for _, e := range a.Entries {
		bytes += int64(recordHeaderBytes + entryHeaderBytes + len(e.GetData()))
	}
	l.submit(request{Append: a, bytes: bytes, done: done})
}

// Update changes a replica's state durably; that of a new group starts empty. The group must have no
// other write under way (see Wait). Entries at or below the new base are dropped, or all if change says so.
func (l *Log) Update(group uint64, change func(*State) (dropEntries bool)) error {
	return l.await(request{Append: Append{Group: group}, update: change})
}

// Wait returns once all earlier appends are done.
func (l *Log) Wait() error { return l.await(request{}) }

func (l *Log) await(r request) error {
	outcome := make(chan error, 1)
	r.last, r.done = true, func(err error) { outcome <- err }
	l.submit(r)
	l.Wake()
	return <-outcome
}

func (l *Log) submit(r request) {
	l.queueMu.Lock()
	err := l.err
	if err == nil {
		l.queue = append(l.queue, r)
		l.queuedBytes.Add(r.bytes)
	}
	l.queueMu.Unlock()
	if err != nil {
		r.done(err)
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// fail refuses all later requests. The writing goroutine answers those that wait.
func (l *Log) fail(err error) {
	l.queueMu.Lock()
	first := l.err == nil
	if first || errors.Is(l.err, ErrClosed) {
		l.err = err
	}
	l.queueMu.Unlock()
	if first {
		l.config.Failed(err)
	}
}

// failure is nil while the disk can be trusted, even during Close.
func (l *Log) failure() error {
	l.queueMu.Lock()
	defer l.queueMu.Unlock()
	if errors.Is(l.err, ErrClosed) {
		return nil
	}
	return l.err
}

// Groups returns the groups that have a state, dropped ones too.
func (l *Log) Groups() []uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	ids := make([]uint64, 0, len(l.groups))
	for id := range l.groups {
		ids = append(ids, id)
	}
	return ids
}

// State returns a copy of a replica's state, or nil.
func (l *Log) State(group uint64) *State {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if g := l.groups[group]; g != nil {
		return g.state.CloneVT()
	}
	return nil
}

// Bytes is the size of the segments in use.
func (l *Log) Bytes() int64 { return l.bytes.Load() }

// QueuedBytes is how much waits to be written. Append never refuses, so callers must bound this.
func (l *Log) QueuedBytes() int64 { return l.queuedBytes.Load() }

// Full reports whether the disk has no room for the next segment. The rest of the current one is
// left for what is already under way.
func (l *Log) Full() bool { return l.spares.fullSince.Load() != nil || l.tail.full.Load() }
