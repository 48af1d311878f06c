// Package store keeps named shards on a disk, and has the client that talks to it. A store decides nothing.
//
// It promises that a receipt comes only after all that is needed to find the shard again is synced; that a
// shard is never overwritten; that a reader gets the writer's bytes or an error; and that errs.NotFound is
// said only by a store that has looked. A full disk refuses writes until there is room. A failed sync
// refuses them until the store is opened again. Reads go on through both.
//
// A shard leaves only through the trash. The space of those that are purged returns by itself: a segment's live
// records are copied to the end of the log and synced, their rows are moved, and then its file is removed or used again. A
// crash may bring back a shard that was trashed or purged, and never takes away one that was not.
//
// It owns up to damage: Faults names the shards that it has found unsound, and Losses says that it may have forgotten some.
// Dead says that none can be counted on.
//
// On the disk:
//
//	segments/  the log, which has four ends: a record for every shard, which holds the bytes too if the shard is small; the mark MADE; and a mark for each segment that a start could not open
//	large/     a file for each large shard
//	index/     name → place, the trash, and each segment's live bytes; derived from the log, and rebuilt from it if damaged
//	temp/      files that are not in place yet, and ballast; emptied at each start
//	scrub      how far scrubbing has got
//	verified   from level 3: the segment from which a crash puts shards in doubt
//	whole      left by Close, for the next Open to tell whether anything has gone since
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/poison"
)

// SmallBytes is the size up to which a shard, or a range of one, travels as a batched call and not as a
// stream. It is also the size up to which a shard shares a file.
const SmallBytes = 256 << 10

// Config says where a store lies.
type Config struct {
	FS  vfs.FS
	Dir string
	// ReserveBytes is left free for others: with less, shards are refused with errs.Full.
	ReserveBytes int64
	// IndexMemoryBytes is for the rows of the index that were last changed, at about 50 bytes a shard. They get 32 MiB at least.
	IndexMemoryBytes int64
	// MustExist says that a store has been opened here before, so that a blank Dir is a loss and not a beginning.
	MustExist bool
	// AcceptLoss has such a store go on without what is gone, and own up to it by Losses.
	// Its other shards then serve again; no gain was measured. It is off because a loss that nobody reports is never
	// repaired. Turn it on only where Losses is passed on, as a node does (journal, bug-14).
	AcceptLoss bool
	// TidyEvery is how often the store looks for space to give back; zero means four times a second. A store
	// that has had next to nothing to do for eight times as long gives back all that it can.
	TidyEvery time.Duration
	// Synced, if set, hears how long each sync took that commits wait for.
	Synced func(took time.Duration)
	Log    *slog.Logger
}

// Store is the shards of one directory.
type Store struct {
	// standsInFor is the real disk of a store that was opened dead.
	standsInFor *disk

	disk     *disk
	lock     io.Closer
	index    *index
	appender *appender
	tidier   *tidier
	trash    trash
	listings listings
	verified verified
	readings longReadings
	reads    chan func()
	readers  sync.WaitGroup
	eraEnded atomic.Pointer[func(namespace, lease uint64) bool]

	scrubbedBytes, scrubPasses atomic.Int64
	scrubDue                   atomic.Pointer[time.Time]

	// A stream holds a place in `uploads` or `downloads` for its whole life, but a turn only while it
	// waits for the disk, so that a sender that has stalled holds up no other.
	uploads, downloads chan struct{}
	pacing             pacing
	directBuffers      directBuffers
	chunks             poison.Pool

	mu      sync.Mutex
	closed  bool
	putting map[block.ShardName]struct{}
	fresh   map[block.ShardName]int
	busy    sync.WaitGroup // work that needs the index or the appender
}

// Open opens a store, or creates it. Every shard that ever had a receipt can be found when it returns, unless it is Dead.
func Open(c Config) (*Store, error) {
	s, err := openOnDisk(c)
	if d := newDisk(c); c.MustExist && errs.BadInode(err) && d.hasBadFolder() {
		return openDead(c, d, err)
	}
	return s, err
}

func openOnDisk(c Config) (*Store, error) {
	d := newDisk(c)
	var err error
	if c.AcceptLoss {
		err = d.retractWhole()
	}
	if err == nil {
		err = d.findFolders(c.AcceptLoss)
	}
	if err == nil && c.MustExist && !c.AcceptLoss {
		err = d.checkMade()
	}
	if err != nil {
		return nil, err
	}
	s, err := open(d)
	if err != nil && d.failedByIndex() {
		again := newDisk(c)
		again.folders = d.folders
		s, err = open(again) // which finds the index marked, and rebuilds it
	}
	if err != nil {
		return nil, err
	}
	if c.AcceptLoss {
		s.disk.faults.noteLoss()
		s.verified.doubting, s.verified.point = true, 0
	}
	s.tidier = startTidier(s.disk, s.index, s.appender, cmp.Or(c.TidyEvery, defaultTidyEvery))
	s.busy.Go(s.index.learnHoldings)
	return s, nil
}

func open(d *disk) (*Store, error) {
	s := &Store{
		disk:          d,
		reads:         make(chan func(), maxQueuedReads),
		uploads:       make(chan struct{}, maxStreams),
		downloads:     make(chan struct{}, maxStreams),
		chunks:        poison.Pool{New: func() any { return new([chunkBytes]byte) }},
		pacing:        pacing{closing: d.closing},
		directBuffers: newDirectBuffers(),
		putting:       map[block.ShardName]struct{}{},
		fresh:         map[block.ShardName]int{},
	}
	if err := s.recover(); err != nil {
		if s.index != nil {
			s.index.recheck(s.index.fs.unread.Swap(nil))
		}
		return nil, fmt.Errorf("open the store in %s: %w", d.dir, errors.Join(err, s.release()))
	}
	for range readerCount {
		s.readers.Go(func() {
			for read := range s.reads {
				read()
			}
		})
	}
	return s, nil
}

func (s *Store) recover() (err error) {
	if err = s.disk.makeDirs(); err != nil {
		return err
	}
	if s.lock, err = s.disk.fs.Lock(s.disk.path("lock")); err != nil {
		return err
	}
	if err = s.disk.emptyTemp(); err != nil {
		return err
	}
	s.disk.noteMedium()
	isNew := s.disk.checkMade() != nil
	if err = s.disk.markMade(); err != nil {
		return err
	}
	if s.index, err = openIndex(s.disk); err != nil {
		return err
	}
	last, err := replay(s.disk, s.index, s.noteFresh)
	if err != nil {
		return err
	}
	s.disk.checkWhole(isNew)
	s.loadVerified(isNew, last)
	if s.trash.base, err = s.index.newestStamp(); err != nil {
		return err
	}
	s.trash.newest, s.trash.opened = s.trash.base, time.Now()
	if _, err := s.disk.layBallast(); err != nil {
		s.disk.log.Warn("could not set room aside for the next start", "dir", s.disk.dir, "error", err)
	}
	s.appender = startAppender(s.disk, s.index, last)
	return nil
}

// Err returns why the disk is out of use for writes, or nil if it is not.
func (s *Store) Err() error { return s.disk.failure() }

// Close answers what is queued, and refuses whatever comes later. It writes nothing that the next Open needs,
// so every start takes the same path as a start after a crash.
func (s *Store) Close() error {
	s.mu.Lock()
	already := s.closed
	s.closed = true
	s.mu.Unlock()
	if already {
		return nil
	}
	close(s.disk.closing)
	s.busy.Wait()
	close(s.reads)
	s.readers.Wait()
	s.tidier.stop()
	s.appender.stop()
	s.disk.readers.closeIdle()
	s.vouch()
	return s.release()
}

func (s *Store) release() (err error) {
	if s.index != nil {
		err = s.index.close()
	}
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
	}
	return err
}

// enter holds off Close until leave is called.
func (s *Store) enter() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return errClosed()
	}
	s.busy.Add(1)
	return nil
}

func (s *Store) leave() { s.busy.Done() }

func (s *Store) lookUp(name block.ShardName) (place, bool, error) {
	if err := s.enter(); err != nil {
		return place{}, false, err
	}
	defer s.leave()
	return s.index.find(name)
}

// claim keeps other puts away from a name. It is held until the index has the name, or the put has failed.
func (s *Store) claim(name block.ShardName) error {
	return s.claimAll([]entry{{header: header{name: name}}})
}

// claimAll is claim for all of a message's names, or none.
func (s *Store) claimAll(records []entry) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, p := range records {
		if _, taken := s.putting[p.name]; taken {
			for _, claimed := range records[:i] {
				delete(s.putting, claimed.name)
			}
			return errTaken(p.name)
		}
		s.putting[p.name] = struct{}{}
	}
	return nil
}

func (s *Store) unclaimAll(records []entry, stored bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range records {
		if delete(s.putting, p.name); stored {
			s.countFresh(p.name)
		}
	}
}

func (s *Store) claimed(name block.ShardName) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, taken := s.putting[name]
	return taken
}

func (s *Store) unclaim(name block.ShardName) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.putting, name)
}

func errClosed() error { return errs.New(errs.Unavailable, "the store is closed") }

func errTaken(name block.ShardName) error {
	return errs.New(errs.Conflict, "shard %v has been sent before, and a store never overwrites", name)
}
