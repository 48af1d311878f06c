package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/compaction"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	// A key begins with one of these.
	checkpointKeys = "cdef" // one for each tail; format 4.10 had only the first
	liveKeys       = "l"    // then a segment; its row is the bytes of the records that shards' rows point to
	runKeys        = "r"    // then a run's first name, so that the shards of a lease lie together
	trashKeys      = "t"    // then a stamp; its row is a lot

	// An index of another format is rebuilt.
	rowFormat       = 3
	rowBytes        = 18
	trashedRowBytes = rowBytes + 8
	liveRowBytes    = 9

	// checkpointBytes bounds, roughly, how much of the log a start must read.
	checkpointBytes = 128 << 20
	// damagedMark is a file in the index's directory that has the next start rebuild it.
	damagedMark = "DAMAGED"
)

// place is a row of the index: where a shard's record lies in the log, and what it says.
type place struct {
	at      position
	kind    recordKind
	size    int
	trashed stamp // zero outside the trash
}

func (p place) recordBytes() int { return header{kind: p.kind, size: p.size}.recordBytes() }

func (p place) entry(name block.ShardName) entry {
	return entry{header: header{p.kind, p.size, name}, at: p.at}
}

func (p place) append(to []byte) []byte {
	to = append(to, rowFormat, byte(p.kind))
	to = binary.LittleEndian.AppendUint64(to, uint64(p.at.segment))
	to = binary.LittleEndian.AppendUint32(to, p.at.offset)
	to = binary.LittleEndian.AppendUint32(to, uint32(p.size))
	if p.trashed != 0 {
		to = binary.LittleEndian.AppendUint64(to, uint64(p.trashed))
	}
	return to
}

func parsePlace(row []byte) (place, error) {
	if len(row) != rowBytes && len(row) != trashedRowBytes || row[0] != rowFormat {
		return place{}, fmt.Errorf("a row has an unknown format: %x", row)
	}
	at := position{segmentID(binary.LittleEndian.Uint64(row[2:])), binary.LittleEndian.Uint32(row[10:])}
	p := place{at: at, kind: recordKind(row[1]), size: int(binary.LittleEndian.Uint32(row[14:]))}
	if len(row) == trashedRowBytes {
		p.trashed = stamp(binary.LittleEndian.Uint64(row[rowBytes:]))
	}
	return p, nil
}

// checkpoint is how far the index has seen the log. Records may follow any of its positions, and fill later segments than that
// of the first, which is the newest.
type checkpoint [tailCount]position

// index finds shards by name. Pebble's own log is off: each batch holds the position that it reaches in the
// store's log, and a crash returns the index to some earlier batch, from which the log is read again.
type index struct {
	// cache lives as long as db.
	cache *pebble.Cache

	disk        *disk
	fs          *indexFS
	db          *pebble.DB
	checkpoint  checkpoint // as it was when the index was opened
	markDamaged sync.Once
	broken      chan struct{} // closed once it is marked

	recent *recentRuns

	// editing guards the edit that is lent to each, and what Pebble has yet to get beside the recent runs.
	editing        sync.Mutex
	lent           edit
	novelty        *novelty
	unflushedBytes int // of the log
	recounted      map[segmentID]struct{}
	reached        *checkpoint
	emptiedLots    []stamp

	editedRows   atomic.Int64 // since it was last shrunk
	backlogBytes atomic.Int64 // of edits since it began to wait for room
}

// openIndex starts from an empty index if the one on the disk is damaged.
func openIndex(d *disk) (*index, error) {
	dir := d.path(indexDir)
	if _, err := d.fs.Stat(d.path(indexDir, damagedMark)); err != nil {
		x, err := tryIndex(d)
		if err == nil || transient(err) || d.failure() != nil {
			return x, err
		}
		d.log.Warn("could not open the index of shards", "dir", dir, "error", err)
	}
	d.log.Warn("rebuilding the index of shards", "dir", dir)
	d.faults.noteLoss()
	err := removeIndex(d)
	if errs.BadInode(err) && d.failure() == nil {
		err = d.giveUpFolder(indexDir, err)
	}
	if err != nil {
		return nil, err
	}
	return tryIndex(d)
}

// removeIndex keeps the mark until all else is gone, so that half an index is never believed.
func removeIndex(d *disk) error {
	if err := writeDamagedMark(d); err != nil {
		return err
	}
	names, err := d.fs.List(d.path(indexDir))
	for _, name := range names {
		if name != damagedMark {
			err = errors.Join(err, d.fs.RemoveAll(d.path(indexDir, name)))
		}
	}
	if err = errors.Join(err, d.syncDir(d.path(indexDir))); err != nil {
		return err
	}
	return d.fs.Remove(d.path(indexDir, damagedMark))
}

func writeDamagedMark(d *disk) error {
	mark, err := d.fs.Create(d.path(indexDir, damagedMark), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(mark.Close(), d.syncDir(d.path(indexDir)))
}

const indexCacheBytes = 32 << 20

func tryIndex(d *disk) (*index, error) {
	x := &index{disk: d, fs: newIndexFS(d), broken: make(chan struct{}), recounted: map[segmentID]struct{}{}}
	x.recent, x.lent.live, x.novelty = newRecentRuns(d.indexBytes), map[segmentID]int64{}, newNovelty(x)
	x.editedRows.Store(shrinkAfterRows) // nobody knows what the last run left
	x.cache = pebble.NewCache(indexCacheBytes)
	defer x.cache.Unref()
	options := x.options()
	options.Cache = x.cache
	db, err := pebble.Open(d.path(indexDir), options)
	if err != nil {
		return nil, cmp.Or(d.failure(), err)
	}
	x.db = db
	if x.fs.patient.Store(true); d.failure() != nil {
		return nil, errors.Join(d.failure(), x.close())
	}
	if err = x.readCheckpoint(); err == nil {
		err = x.gatherRuns()
	}
	if err != nil {
		return nil, errors.Join(err, x.close())
	}
	return x, nil
}

func (x *index) readCheckpoint() error {
	f := x.finder()
	defer f.close()
	for i := range x.checkpoint {
		var p place
		row, found, err := f.value([]byte{checkpointKeys[i]})
		if found {
			p, err = parsePlace(row)
		}
		if x.checkpoint[i] = p.at; err != nil {
			return err
		}
	}
	return nil
}

func (x *index) options() *pebble.Options {
	o := &pebble.Options{
		FS:                  x.fs,
		Logger:              indexLog{x.disk},
		DisableWAL:          true,
		FormatMajorVersion:  pebble.FormatTableFormatV6, // the first whose footers have a checksum
		MemTableSize:        4 << 20,
		MaxOpenFiles:        128,
		MaxManifestFileSize: 64 << 10, // it grows with every flush, and only a new one is small
		// A receipt waits for the index, so a slow flush or compaction must not stop it soon.
		MemTableStopWritesThreshold: 8,
		L0StopWritesThreshold:       100,
		EventListener: &pebble.EventListener{
			DataCorruption:  func(info pebble.DataCorruptionInfo) { x.damaged(info.Details) },
			BackgroundError: x.backgroundError,
		},
	}
	o.Experimental.CompactionScheduler = compaction.NewScheduler()
	// Each flush has rows all over the index, so each compaction rewrites all of it, and every file has many tombstones. Most
	// lookups end in the recent runs, and do not feel a deeper level 0.
	o.L0CompactionThreshold, o.Experimental.TombstoneDenseCompactionThreshold = 16, 0.7
	// A lookup would otherwise read from every table.
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// Compression would shrink the index, which is small beside the shards; neither gain nor cost was measured here (journal
	// 53 has the tables'). Turn it on only if the index comes to matter on a disk.
	o.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	return o
}

// backgroundError pauses, since Pebble would repeat at once a compaction that cannot read. Lookups do not need the lock that is held here.
// It pauses while the store closes too, since Pebble goes on until the index itself is closed, which comes last.
func (x *index) backgroundError(err error) {
	indexLog{x.disk}.Errorf("%v", x.checked(err))
	select {
	case <-time.After(roomPoll):
	case <-x.fs.stop:
	}
}

// damaged stops writes, since a name that cannot be looked up might be overwritten.
func (x *index) damaged(cause error) {
	x.markDamaged.Do(func() {
		_ = writeDamagedMark(x.disk) // without it, the damage is found again
		x.disk.fail(damagedIndexError{cause})
		close(x.broken)
	})
}

// checked returns its argument, an error from reading the index. Pebble does not call a file that is cut short or gone corrupt.
func (x *index) checked(err error) error {
	if err != nil && (pebble.IsCorruptionError(err) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, fs.ErrNotExist)) {
		x.damaged(err)
	}
	return err
}

type damagedIndexError struct{ cause error }

func (e damagedIndexError) Error() string {
	return fmt.Sprintf("its index is damaged, and will be rebuilt at the next start: %v", e.cause)
}

func (x *index) close() error {
	close(x.fs.stop)
	if err := x.db.Close(); x.disk.failure() == nil {
		return err
	}
	return nil // Pebble only repeats what was logged when the disk failed
}

// entry is a record that the index is to learn of.
type entry struct {
	header
	at      position
	from    position // of the record that this one is a copy of, if it is
	unsound bool     // as found by scan
}

func (e entry) place() place { return place{at: e.at, kind: e.kind, size: e.size} }

// add hands each entry to apply, and records that the log holds no others before what `end` then returns.
func (x *index) add(entries []entry, end func() checkpoint, apply func(*edit, entry) error) error {
	due := false
	err := x.edit(func(e *edit) error {
		for i, entry := range entries {
			e.expectEntries(entries, i)
			if err := apply(e, entry); err != nil {
				return err
			}
			x.unflushedBytes += entry.recordBytes()
		}
		if x.reached, due = new(end()), x.unflushedBytes >= checkpointBytes; due {
			x.unflushedBytes = 0
		}
		return nil
	})
	if err == nil && due {
		_, err = x.flush()
	}
	return err
}

// finder looks names up in the index as it was at the first lookup, or later.
type finder struct {
	index *index
	rows  *pebble.Iterator
	err   error
	key   []byte
	drops uint64 // of the recent runs, before rows was opened
}

func (x *index) finder() finder { return finder{index: x} }

func (f *finder) close() {
	if f.rows != nil {
		_ = f.rows.Close() // it only repeats what find has returned
		f.rows = nil
	}
}

func (f *finder) find(name block.ShardName) (p place, found bool, err error) {
	p, known, drops := f.index.recent.find(name)
	if known {
		return p, p != place{}, nil
	}
	if drops != f.drops {
		f.close()
		f.drops = drops
	}
	rows, err := f.savedRun(runOf(name))
	p, found = rows.find(name)
	return p, found, err
}

// savedRun returns what Pebble has of a run. That lasts until the next lookup.
func (f *finder) savedRun(first block.ShardName) (rows runRows, err error) {
	f.key = runKey(f.key[:0], first)
	value, found, err := f.value(f.key)
	if found {
		rows, err = parseRun(value)
	}
	if f.index.checked(err) != nil {
		return nil, lookupError{errs.New(errs.Unavailable, "the store cannot read its index: %v", err), err}
	}
	return rows, nil
}

// lookupError has a code, and keeps its cause for those who ask whether it will pass.
type lookupError struct{ coded, cause error }

func (e lookupError) Error() string   { return e.coded.Error() }
func (e lookupError) Unwrap() []error { return []error{e.coded, e.cause} }

func (f *finder) value(key []byte) (value []byte, found bool, err error) {
	if f.rows == nil && f.err == nil {
		f.rows, f.err = f.index.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	}
	if f.err != nil {
		return nil, false, f.err
	}
	if !f.rows.SeekPrefixGE(key) {
		return nil, false, f.rows.Error()
	}
	value, err = f.rows.ValueAndErr()
	return value, err == nil, err
}

func (x *index) find(name block.ShardName) (place, bool, error) {
	f := x.finder()
	defer f.close()
	return f.find(name)
}
