package tables

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/errs"
)

// MemoryBytes is the most that the tables cache, their memtables included. It is taken only as rows are read, and holds
// those of one or two million files. Beyond that a row costs a read of a file, which doubles the cost of collection (journal 18).
const MemoryBytes = 512 << 20

const (
	memtableBytes   = 32 << 20
	bloomBitsPerKey = 10
	closeWait       = 15 * time.Second
)

// DB holds the rows of many groups.
type DB struct {
	fence   *fence
	pebble  *pebble.DB
	options *pebble.Options
	disk    *disk
	dir     string
	imports atomic.Uint64 // names the files of imports
	tidier  tidier

	gapKeepers sync.Map // group → *gapKeeper

	mu     sync.RWMutex
	closed bool
	users  sync.WaitGroup // views, batches and calls that are inside Pebble

	readers atomic.Int64 // the views and batches among those
}

// Options say where the tables lie and what they may use.
type Options struct {
	FS  vfs.FS
	Dir string
	Log *slog.Logger // nil means none
	// Failed, if set, is called once when the tables can no longer be trusted. It must not block.
	Failed func(error)
	// Damaged, if set, is called whenever a read or a scrub meets a damaged file. It must not block.
	Damaged func(Damage)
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
	db := &DB{disk: newDisk(o), fence: fenced, dir: o.Dir}
	db.options = pebbleOptions(db.disk)
	err := o.FS.RemoveAll(db.importDir())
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
	if err := db.disk.failure(); err != nil {
		return nil, fmt.Errorf("open tables in %s: %w", o.Dir, errors.Join(err, db.Close()))
	}
	db.disk.sublevels = func() int32 { return db.pebble.Metrics().Levels[0].Sublevels }
	db.disk.opened.Store(true)
	db.disk.layBallast()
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

func pebbleOptions(d *disk) *pebble.Options {
	o := &pebble.Options{
		FS:                          d,
		Logger:                      pebbleLogger{d},
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatVirtualSSTables,
		CacheSize:                   MemoryBytes,
		MemTableSize:                memtableBytes,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       4,
		L0StopWritesThreshold:       math.MaxInt32, // See awaitCompactions.
		LBaseMaxBytes:               256 << 20,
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
	o.TargetFileSizes[0] = 8 << 20
	for level := range o.Levels {
		o.Levels[level].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
		// One index block serves a whole table, which spares each point read a level of index.
		o.Levels[level].IndexBlockSize = 256 << 10
	}
	// An ingest that is queued among the memtables is recorded only in Pebble's log, which is off.
	o.Experimental.DisableIngestAsFlushable = func() bool { return true }
	o.EnsureDefaults()
	return o
}

// enter keeps Pebble open until users.Done.
func (db *DB) enter() error {
	db.mu.RLock()
	defer db.mu.RUnlock()
	if db.closed {
		return errs.New(errs.Unavailable, "the tables are closed")
	}
	db.users.Add(1)
	return nil
}

// View returns a group's rows as they are now, whatever is committed or imported later.
// Close it soon: it holds on to the memtables and files of its moment.
func (db *DB) View(group uint64) *Reader {
	if err := db.enter(); err != nil {
		return &Reader{group: group, err: err}
	}
	r := &Reader{db: db, group: group}
	if err := db.gapsOf(group).view(r); err != nil {
		db.users.Done()
		return &Reader{group: group, err: err}
	}
	db.readers.Add(1)
	return r
}

// Batch begins writes to a group's rows. Close it, committed or not.
func (db *DB) Batch(group uint64) *Batch {
	if err := db.enter(); err != nil {
		return &Batch{Reader: Reader{group: group, err: err}}
	}
	db.readers.Add(1)
	return &Batch{Reader: Reader{db: db, group: group, batch: db.pebble.NewIndexedBatch()}}
}

// Erase removes all of a group's rows. Like any batch, that is durable with the next flush.
func (db *DB) Erase(group uint64) error {
	b := db.Batch(group)
	defer b.Close()
	b.DeleteRange(nil, []byte{endOfKeys})
	if b.Err() != nil {
		return b.Err()
	}
	if _, damaged := db.disk.damagedGroups.LoadAndDelete(group); damaged {
		// A tombstone would leave the file to a compaction, which could not read it.
		span := pebble.KeyRange{Start: appendKey(nil, group, nil), End: appendKey(nil, group, []byte{endOfKeys})}
		return db.replace(group, func() error { return db.pebble.Excise(context.Background(), span) })
	}
	// Its gaps would stay true, but are no longer worth their memory.
	return db.replace(group, func() error { return b.batch.Commit(pebble.NoSync) })
}

// replace runs a write that may put a group's rows anywhere. It may seem to succeed on tables that have failed.
func (db *DB) replace(group uint64, write func() error) error {
	if err := db.disk.failure(); err != nil {
		return err
	}
	err := db.gapsOf(group).replace(write)
	return cmp.Or(db.disk.failure(), err)
}

// Groups returns the groups that have rows.
func (db *DB) Groups() ([]uint64, error) {
	if err := db.enter(); err != nil {
		return nil, err
	}
	defer db.users.Done()
	iter, err := db.pebble.NewIter(nil)
	if err != nil {
		return nil, Blame(err)
	}
	var groups []uint64
	for valid := iter.First(); valid; {
		group := binary.BigEndian.Uint64(iter.Key())
		groups = append(groups, group)
		valid = group < math.MaxUint64 && iter.SeekGE(appendKey(nil, group+1, nil))
	}
	return groups, Blame(iter.Close())
}

// Flush makes every committed batch durable. On a full disk it waits for room, or until ctx ends.
func (db *DB) Flush(ctx context.Context) error {
	if err := db.enter(); err != nil {
		return err
	}
	defer db.users.Done()
	if err := db.disk.failure(); err != nil {
		return err
	}
	flushed, err := db.pebble.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		db.disk.layBallast()
	case <-db.disk.failed:
	case <-ctx.Done():
		return ctx.Err()
	}
	return db.disk.failure()
}

// Full reports whether a write has lately found no room on the disk. Pebble keeps trying by itself.
func (db *DB) Full() bool { return db.disk.full() }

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
	db.tidier.close()
	unused, closed := make(chan struct{}), make(chan error, 1)
	go func() {
		db.users.Wait()
		close(unused)
		closed <- db.pebble.Close()
	}()
	for limit := time.After(closeWait); ; {
		select {
		case <-unused:
			return <-closed // Pebble finishes the compaction that it has begun, however long that takes.
		case <-time.After(retryPause):
			if db.Full() {
				db.disk.fail(errClosedFull) // A user may be waiting for a flush.
			}
		case <-limit:
			db.disk.log.Error("the tables are still in use, and are abandoned", "views_and_batches", db.readers.Load(), "stacks", stacksInside())
			db.disk.fail(errAbandoned)
			return errors.Join(errAbandoned, db.fence.raise())
		}
	}
}
