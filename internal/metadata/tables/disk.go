package tables

import (
	"fmt"
	"log/slog"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	// Pebble retries a failed flush or compaction at once, so the pause has to come from below.
	retryPause = 100 * time.Millisecond
	// fullFor spans several retries, so that a disk that stays full is reported so without a break.
	fullFor = time.Second
	// The ballast is given up when Pebble's manifest needs room, which lets a node start on a full disk.
	ballastBytes = 512 << 10
	// A flush or a compaction rests after each sliceBytes, which take it about half a millisecond. That keeps it to 60 MB a
	// second, so that the syncs of commits find no queue at the disk. With fewCores, background reads rest too.
	fewCores   = 2
	sliceBytes = 128 << 10
	restPause  = 2 * time.Millisecond
	// The Raft log fills while its trimming waits for a flush.
	maxRestfulWait = 2 * time.Second
)

// disk stands between Pebble and the file system. Pebble would end the process when its manifest meets
// a full disk, and would retry after a failed sync. Here the first waits, and the second is final.
type disk struct {
	vfs.FS
	log     *slog.Logger
	ballast string
	// spill takes the files that Pebble is not to know have failed: all but tables, and those too while it opens.
	spill *vfs.MemFS

	// While compactions or flushes are behind, background work may not rest.
	compactionsBehind, flushesBehind atomic.Bool
	// Nor may it once somebody has waited for maxRestfulWait since awaitedSince, which is otherwise nil.
	awaitedSince atomic.Pointer[time.Time]

	slowReads       atomic.Uint64 // of tables, which took diskTime
	opened, closing atomic.Bool
	fullAt, warnAt  atomic.Pointer[time.Time]

	onDamage      func(Damage)
	dropRedo      func()
	damagedGroups sync.Map // those that have a damaged file to themselves, and since when
	manifest      atomic.Pointer[written]

	failOnce sync.Once
	onFail   func(error)
	failed   chan struct{}
	err      error // set before failed is closed
}

func newDisk(o Options) *disk {
	return &disk{
		FS: o.FS, log: o.Log, ballast: o.FS.PathJoin(o.Dir, "ballast"), spill: vfs.NewMem(),
		onDamage: o.Damaged, onFail: o.Failed, failed: make(chan struct{}),
	}
}

func (d *disk) fail(err error) {
	d.failOnce.Do(func() {
		d.err = err
		close(d.failed)
		d.log.Error("the tables have failed", "error", err)
		if d.onFail != nil {
			d.onFail(err)
		}
	})
}

func (d *disk) failure() error {
	select {
	case <-d.failed:
		return d.err
	default:
		return nil
	}
}

func (d *disk) full() bool {
	at := d.fullAt.Load()
	return at != nil && time.Since(*at) < fullFor
}

func (d *disk) backgroundError(err error) {
	if pebble.IsCorruptionError(err) && !d.erasedSoon(err) {
		d.fail(Blame(err)) // The compaction would meet the same damage for ever.
	}
	if at := d.warnAt.Load(); at == nil || time.Since(*at) > time.Minute {
		d.warnAt.Store(new(time.Now()))
		d.log.Warn("the tables could not flush or compact", "error", err)
	}
	// A compaction that cannot read meets no other pause. Pebble's lock is held here, but reads do not need it.
	if !errs.NoRoom(err) {
		time.Sleep(retryPause)
	}
}

// layBallast does nothing if there is no room: the next flush tries again.
func (d *disk) layBallast() {
	if info, err := d.Stat(d.ballast); err == nil && info.Size() == ballastBytes {
		return
	}
	if f, err := d.FS.Create(d.ballast, vfs.WriteCategoryUnspecified); err == nil {
		_, _ = f.Write(make([]byte, ballastBytes))
		_ = f.Close()
	}
}

// attempt runs one step of writing the named file. A table fails on a full disk, so that Pebble removes
// the part that it wrote and tries anew. Any other file waits for room.
func (d *disk) attempt(name string, step func() error) error {
	for {
		err := d.failure()
		if err == nil {
			err = step()
		}
		if err == nil {
			return nil
		}
		noRoom := errs.NoRoom(err) && d.failure() == nil
		if noRoom {
			d.fullAt.Store(new(time.Now()))
			if !isTable(name) && d.Remove(d.ballast) == nil {
				continue
			}
		}
		time.Sleep(retryPause)
		if !noRoom || isTable(name) || !d.opened.Load() || d.closing.Load() {
			return err
		}
	}
}

// patiently opens a file, and waits out a lack of file descriptors: a read or a write that fails stops replicas for good.
func (d *disk) patiently(open func() (vfs.File, error)) (vfs.File, error) {
	for {
		f, err := open()
		if !errs.OutOfFiles(err) || !d.opened.Load() || d.closing.Load() || d.failure() != nil {
			return f, err
		}
		time.Sleep(retryPause)
	}
}

// Create implements vfs.FS.
func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.failure() != nil && !d.opened.Load() {
		return d.spill.Create(d.PathBase(name), category)
	}
	f := &file{disk: d, name: name, background: category != vfs.WriteCategoryUnspecified, restless: category == pieceCategory}
	err := d.attempt(name, func() (err error) {
		f.File, err = d.patiently(func() (vfs.File, error) { return d.FS.Create(name, category) })
		return err
	})
	if err != nil && isTable(name) {
		return nil, err
	}
	if err != nil { // as in settle
		d.fail(fmt.Errorf("create %s: %w", name, err))
		return d.spill.Create(d.PathBase(name), category)
	}
	if strings.HasPrefix(d.PathBase(name), "MANIFEST-") {
		d.manifest.Store(&written{name: name})
	}
	return f, nil
}

// OpenDir implements vfs.FS.
func (d *disk) OpenDir(name string) (vfs.File, error) {
	dir, err := d.patiently(func() (vfs.File, error) { return d.FS.OpenDir(name) })
	if err != nil {
		return nil, err
	}
	return &file{File: dir, disk: d, name: name}, nil
}

// Remove keeps everything after a failure, since nobody knows which files the manifest on the disk names.
func (d *disk) Remove(name string) error {
	if err := d.failure(); err != nil {
		return err
	}
	return d.FS.Remove(name)
}

// Rename and List come at the end of Pebble's opening, when a compaction may be under way. An opening that fails there
// frees what that compaction uses, which ends the process. So Pebble is not told, and Open reports the failure.
func (d *disk) Rename(from, to string) error {
	if err := d.attempt(to, func() error { return d.FS.Rename(from, to) }); err != nil {
		d.fail(fmt.Errorf("rename %s: %w", from, err))
	}
	return nil
}

// List implements vfs.FS. See Rename.
func (d *disk) List(dir string) ([]string, error) {
	names, err := d.FS.List(dir)
	if err != nil {
		d.fail(fmt.Errorf("list %s: %w", dir, err))
	}
	return names, nil
}

// Unwrap implements vfs.FS.
func (d *disk) Unwrap() vfs.FS { return d.FS }

type file struct {
	vfs.File
	disk *disk
	name string
	// background says that nobody waits for the file. A table's bytes gather in slice until it is long or is synced, since Pebble writes a block at a time.
	background bool
	restless   bool // Its writer rests by itself.
	slice      []byte
	sliceErr   error
}

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// rest follows a slice of background writes.
func (d *disk) rest() {
	if d.mayRest() {
		time.Sleep(restPause)
	}
}

func (d *disk) mayRest() bool {
	if since := d.awaitedSince.Load(); since != nil && time.Since(*since) > maxRestfulWait {
		return false
	}
	return !d.compactionsBehind.Load() && !d.flushesBehind.Load() && !d.closing.Load()
}

// giveWay follows a slice of background reads. It must sleep: Go looks at the network only when it has nothing else to run.
func (d *disk) giveWay() {
	if runtime.GOMAXPROCS(0) <= fewCores {
		d.rest()
	}
}

// settle runs a write or a sync of the manifest or the folder. Pebble cannot go on once it has seen one fail, so it is
// not told. The disk stays as it was at the failure, and every call reports that, so nothing later is believed.
func (f *file) settle(verb string, step func() error) error {
	if d := f.disk; d.failure() == nil {
		if err := step(); err != nil {
			d.fail(fmt.Errorf("%s %s: %w", verb, f.name, err))
		}
	}
	return nil
}

func (f *file) Write(p []byte) (int, error) {
	if isTable(f.name) {
		if f.slice == nil {
			f.slice = make([]byte, 0, sliceBytes+sliceBytes/8)
		}
		f.slice = append(f.slice, p...)
		if len(f.slice) < sliceBytes {
			return len(p), nil
		}
		if f.background && !f.restless {
			f.disk.rest()
		}
		return len(p), f.writeSlice()
	}
	if err := f.settle("write", func() error { _, err := f.writeAll(p); return err }); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (f *file) writeSlice() error {
	if f.sliceErr == nil && len(f.slice) > 0 {
		_, f.sliceErr = f.writeAll(f.slice)
	}
	f.slice = f.slice[:0]
	return f.sliceErr
}

func (f *file) writeAll(p []byte) (written int, err error) {
	err = f.disk.attempt(f.name, func() error {
		n, err := f.writeSome(p[written:])
		written += max(n, 0)
		return err
	})
	return written, err
}

// Close may be the first to report a write that failed.
func (f *file) Close() error {
	err := f.File.Close()
	if isTable(f.name) {
		return err
	}
	return f.settle("close", func() error { return err })
}

func (f *file) Sync() error { return f.sync(f.File.Sync) }

func (f *file) SyncData() error { return f.sync(f.File.SyncData) }

func (f *file) sync(step func() error) error {
	if isTable(f.name) {
		if err := f.writeSlice(); err != nil {
			return err
		}
		return f.synced(step())
	}
	return f.settle("sync", func() error { return f.synced(step()) })
}

func (f *file) SyncTo(length int64) (bool, error) {
	if f.restless || f.background && f.disk.mayRest() {
		return false, f.synced(background.WriteBack(f.File, length))
	}
	whole, err := f.File.SyncTo(length)
	return whole, f.synced(err)
}

func (f *file) synced(err error) error {
	if err != nil {
		f.disk.fail(fmt.Errorf("sync %s: %w", f.name, err))
	}
	return err
}

// pebbleLogger passes Pebble's messages to slog.
type pebbleLogger struct{ disk *disk }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.disk.log.Debug("pebble", "message", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.disk.log.Warn("pebble", "message", fmt.Sprintf(format, args...))
}

// Fatalf ends the tables but not the process: from here on, nothing is written and no read is believed.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.disk.fail(fmt.Errorf("pebble: %s", fmt.Sprintf(format, args...)))
}
