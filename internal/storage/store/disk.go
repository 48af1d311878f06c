package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	segmentsDir = "segments"
	largeDir    = "large"
	indexDir    = "index"
	tempDir     = "temp"
	// madeMark is an empty file that tells a store without shards from a blank folder. It lies among the
	// segments, so that it is lost if they are.
	madeMark = "MADE"

	// ballastBytes is given back at each start, because opening the index writes a little.
	ballastBytes = 256 << 10
	// maxKeptBytes of the reserve, however large, is kept from shards that make room.
	maxKeptBytes = 512 << 20
	// unmeasuredBytes stands for the room on a file system that cannot tell, such as one in memory.
	unmeasuredBytes = 1 << 40
)

// disk is a store's directory, and knows whether it may be written.
type disk struct {
	fs           vfs.FS
	dir          string
	folders      map[string]string // the path of each, which only a start changes
	reserveBytes int64
	indexBytes   int
	log          *slog.Logger
	synced       func(took time.Duration) // or nil
	closing      chan struct{}
	inMemory     bool

	failed        atomic.Pointer[error]
	dead          atomic.Bool  // it has failed, and not for lack of room or of files, nor for its index's contents
	hung          atomic.Bool  // some call to it has long been under way
	suspected     atomic.Bool  // some file has given an error since the last probe
	promisedBytes atomic.Int64 // to large shards that are still arriving
	starved       atomic.Int32 // writes of the index that wait for room

	faults     faults
	accounts   accounts
	holdings   holdings
	readers    sharedFiles
	spent      spentFiles
	churnBytes atomic.Int64 // of records that were put or purged
	quiet      atomic.Bool  // there has been little of that lately
	busy       atomic.Bool  // or much
	surging    atomic.Bool  // or as much in the last tick as would make it busy, if that went on
	spare      []string     // files of ballast that the tidier may give up; only it uses them
}

func newDisk(c Config) *disk {
	return &disk{
		fs: lossyFS{c.FS}, dir: c.Dir, folders: map[string]string{}, reserveBytes: c.ReserveBytes, indexBytes: int(c.IndexMemoryBytes),
		log: cmp.Or(c.Log, slog.Default()), closing: make(chan struct{}), synced: c.Synced,
		spent:    spentFiles{reading: map[block.ShardName]int{}},
		holdings: holdings{leaving: map[block.ShardName]bool{}},
		readers:  sharedFiles{open: map[fileID]*sharedFile{}},
		accounts: accounts{bySegment: map[segmentID]account{}}, faults: faults{shards: map[block.ShardName]struct{}{}},
	}
}

func (d *disk) path(parts ...string) string {
	if len(parts) > 0 && d.folders[parts[0]] != "" {
		return d.fs.PathJoin(append([]string{d.folders[parts[0]]}, parts[1:]...)...)
	}
	return d.fs.PathJoin(append([]string{d.dir}, parts...)...)
}

// fail ends all writing. After a failed sync the kernel may have dropped the pages and marked them clean, so
// a later sync that succeeds proves nothing.
func (d *disk) fail(err error) {
	first := d.failed.CompareAndSwap(nil, &err)
	if first {
		d.log.Error("the disk has failed, and the store takes no more shards", "dir", d.dir, "error", err)
	}
	// A call that is refused for an earlier failure has a code, and is no news of the disk.
	news := errs.Code(err) == "" || first && !errs.Is(err, errs.Full)
	if news && !transient(err) && !d.failedByIndex() {
		d.dead.Store(true)
	}
}

func (d *disk) failure() error {
	if err := d.failed.Load(); err != nil {
		return errs.New(errs.Unavailable, "the store's disk has failed: %v", *err)
	}
	return nil
}

func (d *disk) failedByIndex() bool {
	err := d.failed.Load()
	return err != nil && errors.As(*err, new(damagedIndexError))
}

// sync runs any kind of sync, unless the disk has failed, and returns nil if it can be believed.
func (d *disk) sync(sync func() error) error {
	if d.failure() == nil {
		if err := sync(); err != nil {
			d.fail(err)
		}
	}
	return d.failure()
}

func (d *disk) writable() error {
	if err := d.failure(); err != nil {
		return err
	}
	if d.starved.Load() > 0 {
		return errs.New(errs.Full, "the store's disk has no room for its index")
	}
	return nil
}

// freeBytes is negative when the reserve has been eaten into.
func (d *disk) freeBytes() (int64, error) {
	usage, err := d.fs.GetDiskUsage(d.dir)
	if errors.Is(err, vfs.ErrUnsupported) {
		usage.AvailBytes = unmeasuredBytes
	} else if err != nil {
		return 0, err
	}
	return int64(usage.AvailBytes) - d.reserveBytes - d.promisedBytes.Load(), nil
}

// admit returns why that many more bytes may not be written.
func (d *disk) admit(bytes int) error { return d.admitShards(bytes, asRepair) }

// admitShards is admit for shards with any claim.
func (d *disk) admitShards(bytes int, c claim) error {
	if err := d.writable(); err != nil {
		return err
	}
	free, err := d.freeBytes()
	if err != nil {
		return coded(err)
	}
	if c == asMakingRoom {
		free += d.reserveBytes - min(d.reserveBytes/2, maxKeptBytes)
	}
	if free < int64(bytes) {
		return errs.New(errs.Full, "the store's disk is full, but for its reserve of %d bytes", d.reserveBytes)
	}
	if kept := d.holdings.keptBytes(); c == asClient && free-kept < int64(bytes) {
		return errs.New(errs.Full, "the store's disk is full, but for %d bytes that are kept for repair", kept)
	}
	return nil
}

// coded gives a file system's error its code. That is never errs.NotFound, whichever file was missing.
func coded(err error) error {
	switch {
	case err == nil:
		return nil
	case errs.NoRoom(err):
		return errs.New(errs.Full, "the store's disk is full: %v", err)
	}
	return errs.From(err, errs.Unavailable)
}

func (d *disk) syncDir(path string) error {
	dir, err := d.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(d.sync(dir.Sync), dir.Close())
}

// makeDirs also syncs the directories above the store's, since any of them may be new.
func (d *disk) makeDirs() error {
	for _, name := range folderNames() {
		if err := d.fs.MkdirAll(d.path(name), 0o700); err != nil {
			return err
		}
	}
	for path := d.dir; ; path = d.fs.PathDir(path) {
		err := d.syncDir(path)
		if path != d.dir && errors.Is(err, fs.ErrPermission) {
			return nil // someone else made this one
		}
		if err != nil || d.fs.PathDir(path) == path {
			return err
		}
	}
}

// checkMade refuses a directory that has lost its log or its large shards. It writes nothing.
func (d *disk) checkMade() error {
	for _, path := range []string{d.path(segmentsDir, madeMark), d.path(largeDir)} {
		if _, err := d.fs.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return errs.New(errs.Damaged, "the store in %s has been in use, but %s is gone; is its volume mounted?", d.dir, path)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// Mounted reports whether a directory holds any of a store's files. What is missing from such a one has been lost,
// while one without any may be the place where a volume belongs.
func Mounted(files vfs.FS, dir string) bool {
	for _, path := range []string{folderInUse(files, dir, segmentsDir), folderInUse(files, dir, indexDir)} {
		names, err := files.List(path)
		if errs.RottenInode(err) || slices.ContainsFunc(names, func(name string) bool { return name != "lost+found" }) {
			return true
		}
	}
	return false
}

func (d *disk) markMade() error {
	path := d.path(segmentsDir, madeMark)
	_, err := d.fs.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		var mark vfs.File
		mark, err = d.fs.Create(path, vfs.WriteCategoryUnspecified)
		if err == nil {
			err = errors.Join(d.sync(mark.Sync), mark.Close())
		}
	}
	if err != nil {
		return err
	}
	// Also if the mark was there: the process that made it may have died before this sync.
	return d.syncDir(d.path(segmentsDir))
}

func (d *disk) emptyTemp() error {
	names, err := d.fs.List(d.path(tempDir))
	for _, name := range names {
		if failure := d.fs.Remove(d.path(tempDir, name)); errors.Is(failure, syscall.EIO) {
			d.log.Warn("could not remove a temporary file", "error", d.suspect(failure))
		} else if !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}

// tempFile is a file that a restart would remove.
type tempFile struct {
	vfs.File
	path string
}

func (d *disk) createTemp() (tempFile, error) {
	path := d.path(tempDir, fmt.Sprintf("%016x", rand.Uint64()))
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	return tempFile{file, path}, d.suspect(err)
}

// discard closes the file and removes its temporary name. What it fails to remove goes at the next start.
func (d *disk) discard(t tempFile) {
	if err := errors.Join(t.Close(), d.fs.Remove(t.path)); err != nil {
		d.log.Warn("could not remove a temporary file", "path", t.path, "error", err)
	}
}
