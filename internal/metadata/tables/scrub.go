package tables

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// eraseWait is how long compactions may fail on one group's damage before the other groups suffer by it.
const eraseWait = time.Minute

// ErrDamaged means that the disk works, but gave back other bytes than it was given.
var ErrDamaged = errors.New("the tables are damaged")

// Damage is a file that cannot be believed.
type Damage struct {
	// Group is the only one that has rows in the file, or 0 if that cannot be said. Erasing it removes the file.
	Group uint64
	Path  string
	Err   error
}

// Blame marks an error as damage, unless the operating system or a newer format is its cause. Pebble has no mark of
// its own on much of what it finds, such as a table of the wrong size.
func Blame(err error) error {
	errno, fromSystem := errors.AsType[syscall.Errno](err)
	switch {
	case err == nil, errors.Is(err, ErrDamaged), errors.Is(err, context.Canceled), fromSystem && errno != syscall.ENOENT,
		strings.Contains(err.Error(), "format major version"), strings.Contains(err.Error(), "lock held"):
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// blameLasting is Blame for a check of a whole file. One that the disk goes on failing to read has a bad sector, which is damage too.
// Only time tells that from a cable or a controller, whose fault may meet all of a group's replicas at once.
func (db *DB) blameLasting(path string, check func() error) error {
	err := check()
	if errors.Is(err, syscall.EIO) {
		time.Sleep(retryPause)
		err = check()
	}
	if !errors.Is(err, syscall.EIO) {
		db.unreadable.Delete(path)
	} else if since, _ := db.unreadable.LoadOrStore(path, time.Now()); time.Since(since.(time.Time)) >= db.readTimeout {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return Blame(err)
}

// report tells the owner of a damaged file whose keys lie between the two.
func (d *disk) report(path string, first, last []byte, err error) {
	if d.onlyRedo(first) {
		d.log.Warn("a file of the redo log is damaged, and its changes are written back from memory", "path", path, "error", err)
		d.dropRedo()
		return
	}
	damage := Damage{Group: soleGroup(first, last), Path: path, Err: fmt.Errorf("%s: %w", path, Blame(err))}
	if damage.Group != 0 {
		d.damagedGroups.LoadOrStore(damage.Group, time.Now())
	}
	if d.onDamage != nil {
		d.onDamage(damage)
	}
}

// onlyRedo reports whether a file that begins with this key holds nothing that memory lacks. Only a start reads the redo log.
func (d *disk) onlyRedo(first []byte) bool { return d.opened.Load() && isRedoKey(first) }

func soleGroup(first, last []byte) uint64 {
	if len(first) < prefixBytes || len(last) < prefixBytes || isRedoKey(last) || !slices.Equal(first[:prefixBytes], last[:prefixBytes]) {
		return 0
	}
	return binary.BigEndian.Uint64(first)
}

// erasedSoon reports whether damage that a compaction has met lies in the redo log, or in one group, which may yet be erased.
func (d *disk) erasedSoon(err error) bool {
	info := pebble.ExtractDataCorruptionInfo(err)
	if info == nil {
		return false
	}
	if d.onlyRedo(info.Bounds.Start) {
		return true
	}
	group := soleGroup(info.Bounds.Start, info.Bounds.End.Key)
	since, known := d.damagedGroups.Load(group)
	return group != 0 && (!known || time.Since(since.(time.Time)) < eraseWait)
}

// written is how much the manifest should hold. Pebble takes a bad record there for the end of the file, and only
// reads it at a start, so nothing else would notice.
type written struct {
	name  string
	bytes int64
	crc   uint32
}

// writeSome keeps count of what goes to the manifest.
func (f *file) writeSome(p []byte) (int, error) {
	w := f.disk.manifest.Load()
	if w == nil || w.name != f.name {
		return f.File.Write(p)
	}
	n, err := f.File.Write(slices.Clone(p)) // A vfs.File may scribble on what it is given.
	p = p[:max(n, 0)]
	f.disk.manifest.CompareAndSwap(w, &written{name: w.name, bytes: w.bytes + int64(len(p)), crc: crc32.Update(w.crc, crc32.IEEETable, p)})
	return n, err
}

// tableFile is a file, and the keys of all the tables that lie in it.
type tableFile struct {
	first, last []byte
	bytes       uint64
}

// leastScrubBytes are read by each ScrubSome, so it reads all the files of most nodes.
const leastScrubBytes = 1 << 30

// Scrub reads every file past Pebble's cache, and reports those that are damaged to Options.Damaged. pace is
// called with the size of each before it is read, and may end the scrub. An error is not damage.
func (db *DB) Scrub(pace func(bytes int64) error) error { return db.ScrubSome(1, pace) }

// ScrubSome is Scrub of a share of the files' bytes, or of a GiB if that is more. Each call goes on where the last one ended, and
// the first begins anywhere. Calls must not overlap.
func (db *DB) ScrubSome(share float64, pace func(bytes int64) error) error {
	if err := db.enter(); err != nil {
		return err
	}
	defer db.users.Done()
	// A file that cannot be read yet keeps no other from being looked at.
	unread := db.scrubManifest()
	if unread != nil && !errors.Is(unread, syscall.EIO) {
		return unread
	}
	files, err := db.tableFiles()
	if err != nil {
		return err
	}
	for _, path := range db.dueForScrub(files, share, leastScrubBytes) {
		err := db.blameLasting(path, func() error { return db.scrubTable(path, pace) })
		if !errors.Is(err, ErrDamaged) {
			if errors.Is(err, syscall.EIO) {
				unread = err
			} else if err != nil {
				return err
			}
			continue
		}
		// A compaction may have removed it meanwhile.
		current, listErr := db.tableFiles()
		if listErr != nil {
			return listErr
		}
		if file, live := current[path]; live {
			db.disk.report(path, file.first, file.last, err)
		}
	}
	return unread
}

// dueForScrub goes by the order of the keys. In that of the files' numbers, it might never get past those that compactions keep making.
// It always has those that could not be read the last time, since only time tells whether they are damaged.
func (db *DB) dueForScrub(files map[string]tableFile, share float64, leastBytes uint64) (due []string) {
	if len(files) == 0 {
		return nil
	}
	paths := slices.SortedFunc(maps.Keys(files), func(a, b string) int {
		return cmp.Or(slices.Compare(files[a].first, files[b].first), cmp.Compare(a, b))
	})
	var allBytes, dueBytes uint64
	for _, file := range files {
		allBytes += file.bytes
	}
	wantedBytes := max(uint64(share*float64(allBytes)), leastBytes)
	if wantedBytes >= allBytes {
		return paths
	}
	next := rand.IntN(len(paths))
	if db.scrubFrom != nil {
		next, _ = slices.BinarySearchFunc(paths, db.scrubFrom, func(path string, key []byte) int { return slices.Compare(files[path].first, key) })
	}
	db.scrubFrom = nil
	for _, path := range slices.Concat(paths[next:], paths[:next]) {
		// Files that begin at the same key go together, or the next call would begin at the first of them again.
		isNext := db.scrubFrom == nil && dueBytes >= wantedBytes && !slices.Equal(files[path].first, files[due[len(due)-1]].first)
		if isNext {
			db.scrubFrom = slices.Clone(files[path].first)
		}
		if _, unread := db.unreadable.Load(path); db.scrubFrom == nil || unread {
			due, dueBytes = append(due, path), dueBytes+files[path].bytes
		}
	}
	return due
}

// Uses reports whether a table's file is still in use. One that a report names may have gone since.
func (db *DB) Uses(path string) bool {
	if db.enter() != nil {
		return false
	}
	defer db.users.Done()
	files, _ := db.tableFiles() // It fails only when it is asked for more than this.
	_, used := files[path]
	return used
}

func (db *DB) tableFiles() (map[string]tableFile, error) {
	levels, err := db.pebble.SSTables()
	files := map[string]tableFile{}
	for _, table := range slices.Concat(levels...) {
		path := db.disk.PathJoin(db.dir, table.BackingSSTNum.String()+".sst")
		file, shared := files[path]
		if !shared || slices.Compare(table.Smallest.UserKey, file.first) < 0 {
			file.first = table.Smallest.UserKey
		}
		if slices.Compare(table.Largest.UserKey, file.last) > 0 {
			file.last = table.Largest.UserKey
		}
		file.bytes += table.Size
		files[path] = file
	}
	return files, err
}

func (db *DB) scrubTable(path string, pace func(bytes int64) error) error {
	f, err := db.disk.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(newReadThrough(f))
	if err == nil && pace(readable.Size()) != nil {
		err = context.Canceled
	}
	if err != nil {
		return errors.Join(err, f.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, db.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, f.Close())
	}
	return errors.Join(checkBlocks(reader), reader.Close())
}

// checkBlocks reads each of a table's blocks into the same memory. Pebble's own check would leave all of them as garbage.
func checkBlocks(table *sstable.Reader) error {
	layout, err := table.Layout() // That checks the indexes.
	if err != nil {
		return err
	}
	var blocks []block.Handle
	for _, data := range layout.Data {
		blocks = append(blocks, data.Handle)
	}
	for _, filter := range layout.Filter {
		blocks = append(blocks, filter.Handle)
	}
	var memory block.BufferPool
	memory.Init(2)
	defer memory.Release()
	unparsed := func(*block.Metadata, []byte) error { return nil }
	for _, at := range append(blocks, layout.RangeDel, layout.RangeKey, layout.Properties) {
		if at.Length == 0 {
			continue
		}
		read, err := table.BlockReader().Read(context.Background(), block.ReadEnv{BufferPool: &memory}, nil, at, blockkind.Unknown, unparsed)
		if err != nil {
			return err
		}
		read.Release()
	}
	return nil
}

func (db *DB) scrubManifest() error {
	want := db.disk.manifest.Load()
	if want == nil {
		return nil
	}
	err := db.blameLasting(want.name, func() error { return want.check(db.disk.FS) })
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	if replaced := db.disk.manifest.Load().name != want.name; !replaced || !errors.Is(err, fs.ErrNotExist) {
		db.disk.report(want.name, nil, nil, err)
	}
	return nil
}

func (w *written) check(files vfs.FS) error {
	f, err := files.Open(w.name)
	if err != nil {
		return err
	}
	sum := crc32.NewIEEE()
	_, err = io.CopyN(sum, f, w.bytes)
	if err == nil && sum.Sum32() != w.crc {
		err = errors.New("it does not hold what was written to it")
	}
	return errors.Join(err, f.Close())
}
