package tables

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/compaction"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/poison"
)

// DefaultMemoryBytes holds the rows of a million files or so.
const DefaultMemoryBytes = 512 << 20

// A share is one part in so many of Options.MemoryBytes. The records get what these leave.
const (
	blockCacheShare, filtersShare = 16, 16
	// A smaller cache could not keep one file's index and filter, which each lookup would then read again.
	leastBlockCacheBytes = 8 << 20
	// Commits wait while maxUnsavedGenerations are not durable.
	generationShare, maxGenerationBytes, maxUnsavedGenerations = 32, 128 << 20, 4
	// The redo log is on the disk, but a start replays it into memory, at about 100 MB a second on each core.
	redoShare, redoBytesPerCore, maxRedoBytes = 2, 256 << 20, 1 << 30
	// Changes of under one part in leastRedoShare of a generation are written back at once.
	leastRedoShare = 16
	// A write-back of leastStepBytes takes about a second. Many smaller ones would cost far more in compactions.
	leastStepBytes = 96 << 20

	bloomBitsPerKey = 10
	// maxSublevels is how deep level 0 may be before writing back waits for compactions.
	maxSublevels = 40
	closeWait    = 15 * time.Second
)

func errClosed() error { return errs.New(errs.Unavailable, "the tables are closed") }

// DB holds the rows of many groups.
type DB struct {
	fence    *fence
	pebble   *pebble.DB
	options  *pebble.Options
	disk     *disk
	dir      string
	writer   *writer
	layout   layout
	newFiles atomic.Uint64 // names the files of write-backs and imports

	groups      sync.Map    // ID → *group
	scratch     poison.Pool // of *scratch
	lookups     poison.Pool // of *lookups
	unordered   []byte
	passing     tableSet
	memory      memory
	ahead       readAhead
	filterBytes atomic.Int64
	warming     atomic.Bool // some group's tables are being loaded, or its filter built
	// These wait for that.
	wantTables, wantFilters groupQueue

	// recentGroups spare most readers the four waits for memory that finding a group in the map takes.
	recentGroups [1021]atomic.Pointer[group]

	mu     sync.RWMutex
	closed bool
	users  sync.WaitGroup // views, batches and calls that are inside Pebble

	readers atomic.Int64 // the views and batches among those

	reads, seeks, writes atomic.Uint64

	// sharesLookups has a batch keep one iterator for its lookups. It is a field so that tests can try both ways in any build.
	sharesLookups bool

	readTimeout time.Duration
	unreadable  sync.Map // path → the time.Time since which scrubs have failed to read it
	// scrubFrom is the key at which the next ScrubSome begins, or nil.
	scrubFrom []byte
}

// Operations counts what has reached Pebble: lookups and cursor moves, and rows put or deleted.
func (db *DB) Operations() (reads, writes uint64) { return db.reads.Load(), db.writes.Load() }

// Seeks counts those of the reads that had to search Pebble: all but a cursor's steps to its next row.
func (db *DB) Seeks() uint64 { return db.seeks.Load() }

// Options say where the tables lie and what they may use.
type Options struct {
	FS  vfs.FS
	Dir string
	Log *slog.Logger // nil means none
	// Failed, if set, is called once when the tables can no longer be trusted. It must not block.
	Failed func(error)
	// Damaged, if set, is called whenever a read or a scrub meets a damaged file. It must not block.
	Damaged func(Damage)
	// ReadTimeout is how long scrubs must have failed to read a file before that counts as damage.
	ReadTimeout time.Duration
	// MemoryBytes is about the most that the tables keep in memory. It is taken only as rows are written and read.
	// 0 means DefaultMemoryBytes.
	MemoryBytes int64
	// Parts are keys, in order, before which a write-back begins a new file for a busy group. A lookup then meets only the
	// files of its own part, with their small filters and indexes, and none of the other parts' range deletions.
	Parts []string
	// Unordered names the tables that no commit and no request scans. Memory leaves their keys unsorted, so a scan may take seconds to begin.
	Unordered []byte
	// History names the tables that grow for ever, and are seldom read. A large group's are compressed harder.
	History []byte
	// Passing names the tables whose rows live for minutes, and are then deleted by long ranges. To take those out of a Sum would
	// mean reading them all, so Batch.Changes and the sums of pieces leave them out.
	Passing []byte
}

// Open opens the tables, or creates them. If it is their files that are at fault, the error is an ErrDamaged.
func Open(o Options) (*DB, error) {
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	if o.FS == nil {
		o.FS = vfs.Default
	}
	fenced := &fence{FS: o.FS}
	o.FS = fenced
	db := &DB{disk: newDisk(o), fence: fenced, dir: o.Dir, unordered: o.Unordered, readTimeout: o.ReadTimeout, sharesLookups: tablesOpenSlowly}
	for _, table := range o.Passing {
		db.passing.add(int(table))
	}
	db.scratch.New = func() any { return newScratch() }
	db.lookups.New = func() any { return &lookups{} }
	memoryBytes := cmp.Or(o.MemoryBytes, DefaultMemoryBytes)
	db.writer = newWriter(db, memoryBytes, o.Parts)
	db.disk.dropRedo = db.writer.wantAll
	db.options = pebbleOptions(db.disk, &db.layout)
	db.options.CacheSize = max(memoryBytes/blockCacheShare, leastBlockCacheBytes)
	db.memory.writer, db.memory.maxFilterBytes = db.writer, memoryBytes/filtersShare
	db.memory.maxBytes = memoryBytes - memoryBytes/blockCacheShare - db.memory.maxFilterBytes - db.writer.generationBytes
	// With less, a table's filter would not fit, and each lookup would read it anew.
	db.options.CacheSize = max(db.options.CacheSize, 512<<10)
	db.layout.history, db.layout.compressedBytes, db.layout.filteredBytes = o.History, memoryBytes/compressedShare, filteredCaches*db.options.CacheSize
	err := errors.Join(o.FS.RemoveAll(o.FS.PathJoin(o.Dir, importFolder)), o.FS.RemoveAll(o.FS.PathJoin(o.Dir, writeBackFolder)))
	if err == nil {
		dropOptions(o.FS, o.Dir)
		db.pebble, err = pebble.Open(o.Dir, db.options)
		// What Pebble makes of files that went nowhere says nothing of those on the disk.
		if err != nil {
			err = cmp.Or(db.disk.failure(), Blame(err))
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open tables in %s: %w", o.Dir, err)
	}
	err = db.disk.failure()
	if err == nil {
		err = Blame(db.writer.replay())
	}
	if err != nil {
		return nil, fmt.Errorf("open tables in %s: %w", o.Dir, errors.Join(err, db.Close()))
	}
	db.measure(db.pebble.Metrics())
	db.disk.opened.Store(true)
	db.disk.layBallast()
	db.users.Go(db.writer.run)
	return db, nil
}

// dropOptions removes the note that Pebble makes of its options at each start. It has no checksum, so no scrub could find
// rot in it, and Pebble refuses to open beside one that it cannot parse. What is not removed is at worst that.
func dropOptions(files vfs.FS, dir string) {
	names, _ := files.List(dir)
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			_ = files.Remove(files.PathJoin(dir, name))
		}
	}
}

func pebbleOptions(d *disk, l *layout) *pebble.Options {
	o := &pebble.Options{
		FS:                    d,
		Logger:                pebbleLogger{d},
		DisableWAL:            true,
		FormatMajorVersion:    pebble.FormatVirtualSSTables, // See tableEnding.
		MemTableSize:          256 << 10,                    // Rows reach Pebble in files, so its own memtable stays empty.
		L0CompactionThreshold: 12,
		L0StopWritesThreshold: math.MaxInt32, // See awaitCompactions.
		LBaseMaxBytes:         512 << 20,
		EventListener: &pebble.EventListener{
			BackgroundError: d.backgroundError,
			// The read fails too, which stops the one replica. Pebble's default would end the process.
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				d.log.Error("a table is damaged", "path", info.Path, "error", info.Details)
				d.report(info.Path, info.Bounds.Start, info.Bounds.End.Key, info.Details)
				time.Sleep(retryPause)
			},
		},
	}
	o.Experimental.CompactionScheduler = compaction.NewScheduler()
	// Small files in the level below let a compaction rewrite little more than the part that it is about.
	o.TargetFileSizes[0], o.TargetFileSizes[1] = 8<<20, 8<<20
	l.apply(o)
	// Under churn every file has many tombstones, and the default would double the work of compactions to be rid of them early.
	o.Experimental.TombstoneDenseCompactionThreshold = 0.7
	o.EnsureDefaults()
	return o
}

// enter keeps Pebble open until users.Done.
func (db *DB) enter() error {
	db.mu.RLock()
	defer db.mu.RUnlock()
	if db.closed {
		return errClosed()
	}
	db.users.Add(1)
	return nil
}

// View returns a group's rows as they are now, whatever is committed or imported later.
// Close it soon: it holds on to the files of its moment, and commits must copy each node that they change.
func (db *DB) View(group uint64) *Reader { return db.viewOf(group, db.groupOf(group)) }

func (db *DB) viewOf(id uint64, rows *group) *Reader {
	if err := db.enter(); err != nil {
		return &Reader{group: id, err: err}
	}
	db.readers.Add(1)
	r := &Reader{db: db, group: id, rows: rows, quiet: rows.frozen}
	r.rows.open(r)
	return r
}

// Batch begins writes to a group's rows. Close it, committed or not.
func (db *DB) Batch(group uint64) *Batch {
	if err := db.enter(); err != nil {
		return &Batch{Reader: Reader{group: group, err: err}}
	}
	db.readers.Add(1)
	b := &Batch{Reader{db: db, group: group, rows: db.groupOf(group), own: db.scratch.Get().(*scratch)}}
	b.expected = &b.own.waiting.lookups
	b.rows.open(&b.Reader)
	return b
}

// Erase removes all of a group's rows. Like any batch, that is durable with the next flush.
func (db *DB) Erase(group uint64) error {
	if err := db.enter(); err != nil {
		return err
	}
	defer db.users.Done()
	if _, damaged := db.disk.damagedGroups.LoadAndDelete(group); damaged {
		// A tombstone would leave the file to a compaction, which could not read it.
		empty := db.Import(group)
		defer empty.Close()
		if db.disk.full() {
			_ = db.disk.Remove(db.disk.ballast) // The redo log may need room for a note.
		}
		return db.writer.alone(empty.replace)
	}
	db.groupOf(group).erase()
	// The space returns only after a write-back, which a node that has given its replicas away might never need.
	all := groupRange(group)
	if bytes, err := db.pebble.EstimateDiskUsage(all.Start, all.End); err == nil && int64(bytes) >= db.writer.generationBytes {
		db.writer.wantAll()
	}
	return db.disk.failure()
}

// allGroups returns those that memory knows of, in the order of their keys.
func (db *DB) allGroups() (groups []*group) {
	for _, g := range db.groups.Range {
		groups = append(groups, g.(*group))
	}
	slices.SortFunc(groups, func(a, b *group) int { return cmp.Compare(a.id, b.id) })
	return groups
}

// Groups returns the groups that have rows.
func (db *DB) Groups() ([]uint64, error) {
	if err := db.enter(); err != nil {
		return nil, err
	}
	defer db.users.Done()
	// Memory is asked first, since rows move from there to Pebble.
	hasRows := map[uint64]bool{}
	for _, g := range db.allGroups() {
		if g.hasRecordsOrSpans() {
			view := db.View(g.id)
			first := view.Scan(nil, []byte{endOfKeys})
			hasRows[view.group] = first.Valid()
			first.Close()
			view.Close()
			if view.Err() != nil {
				return nil, Blame(view.Err())
			}
		}
	}
	iter, err := db.pebble.NewIter(&pebble.IterOptions{UpperBound: redoKey(0, 0, 0)})
	if err != nil {
		return nil, Blame(err)
	}
	for valid := iter.First(); valid; {
		id := binary.BigEndian.Uint64(iter.Key())
		if _, known := hasRows[id]; !known {
			hasRows[id] = true
		}
		valid = id < math.MaxUint64 && iter.SeekGE(appendKey(nil, id+1, nil))
	}
	maps.DeleteFunc(hasRows, func(_ uint64, has bool) bool { return !has })
	return slices.Sorted(maps.Keys(hasRows)), Blame(iter.Close())
}

// Flush makes every committed batch durable. On a full disk it waits for room, or until ctx ends.
func (db *DB) Flush(ctx context.Context) error {
	if err := db.enter(); err != nil {
		return err
	}
	defer db.users.Done()
	return db.writer.flush(ctx)
}

// Full reports whether a write has lately found no room on the disk. The tables keep trying by themselves.
func (db *DB) Full() bool { return db.disk.full() }

// StopWaiting has a commit that waits for a flush fail, as it does at Close.
func (db *DB) StopWaiting() { db.writer.hasty.Store(true) }

// Close closes the tables without flushing them, once every view and batch is closed. It gives up on
// one that stays open, such as a read that the disk never answers.
func (db *DB) Close() error {
	db.mu.Lock()
	already := db.closed
	db.closed = true
	db.mu.Unlock()
	if already {
		return nil
	}
	db.disk.closing.Store(true)
	close(db.writer.stop)
	unused, closed := make(chan struct{}), make(chan error, 1)
	go func() {
		db.users.Wait()
		close(unused)
		closed <- db.pebble.Close()
	}()
	select {
	case <-unused:
		return <-closed // Pebble finishes the compaction that it has begun, however long that takes.
	case <-time.After(closeWait):
		db.disk.log.Error("the tables are still in use, and are abandoned", "views_and_batches", db.readers.Load(), "stacks", stacksInside())
		db.disk.fail(errAbandoned)
		return errors.Join(errAbandoned, db.fence.raise())
	}
}
