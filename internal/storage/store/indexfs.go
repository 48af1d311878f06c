package store

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// roomPoll is how often a write of the index tries a full disk again.
const roomPoll = 100 * time.Millisecond

// indexFS stands between Pebble and the disk. Left to itself, Pebble repeats a failed flush at once and for
// ever, failed syncs included, and ends the process if it cannot write its manifest. Here a write that finds
// no room or no file descriptor waits, and any other failure takes the disk out of use, after which Pebble's background
// work waits until the index is closed. Lookups go on throughout.
//
// Pebble hears only of the failures of tables. It changes its picture of level 0 before it writes the manifest,
// counting on the process to end if that fails, and may panic if it goes on.
type indexFS struct {
	vfs.FS
	disk *disk
	// patient is false while Pebble opens, since a start should fail and not hang.
	patient atomic.Bool
	stop    chan struct{}
	// unread is the last read of a table that failed.
	unread atomic.Pointer[extent]
}

func newIndexFS(d *disk) *indexFS {
	return &indexFS{FS: d.fs, disk: d, stop: make(chan struct{})}
}

// write runs a step that changes the disk, again and again while there is no room or no file descriptor for it.
func (x *indexFS) write(step func() error) error {
	if err := x.disk.failure(); err != nil {
		x.wait(nil)
		return err
	}
	err := step()
	for starved := false; transient(err); err = step() {
		if errs.NoRoom(err) && !starved {
			starved = true
			x.disk.starved.Add(1)
			defer x.disk.starved.Add(-1)
		}
		if !x.wait(time.After(roomPoll)) {
			break
		}
	}
	if err != nil && x.patient.Load() {
		x.disk.fail(err)
	}
	return err
}

// wait reports whether the time came before there was a reason to give up.
func (x *indexFS) wait(until <-chan time.Time) bool {
	if !x.patient.Load() {
		return false
	}
	select {
	case <-until:
		return true
	case <-x.stop:
	case <-x.disk.closing:
	}
	return false
}

func (x *indexFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	err := x.write(func() (err error) {
		file, err = x.FS.Create(name, category)
		return err
	})
	if err == nil {
		return indexFile{file, x, name, new(background.Slice)}, nil
	}
	err = x.told(name, err)
	if err != nil {
		return nil, err
	}
	return vfs.NewMem().Create(x.PathBase(name), category)
}

// told returns what Pebble is to hear of an error with the named file. One that it does not hear of ends the disk's use.
// While it opens it hears of none, since it would try again for ever. tryIndex reports the failure.
func (x *indexFS) told(name string, err error) error {
	if err == nil || strings.HasSuffix(name, ".sst") && x.patient.Load() {
		return err
	}
	x.disk.fail(err)
	return nil
}

func (x *indexFS) OpenDir(name string) (vfs.File, error) {
	dir, err := x.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return indexFolder{dir, x}, nil
}

type indexFolder struct {
	vfs.File
	fs *indexFS
}

// Sync waits after a failure, as a write does, and never reports it: Pebble panics if it cannot sync the name of a new manifest.
func (f indexFolder) Sync() error {
	if f.fs.disk.sync(f.File.Sync) != nil {
		f.fs.wait(nil)
	}
	return nil
}

// Remove keeps everything after a failure, since nobody knows which files the manifest on the disk names.
func (x *indexFS) Remove(name string) error {
	if err := x.disk.failure(); err != nil {
		return err
	}
	return x.FS.Remove(name)
}

// Rename and List come at the end of Pebble's opening, when a compaction may be under way. An opening that fails there
// frees what that compaction uses, which ends the process.
func (x *indexFS) Rename(from, to string) error {
	return x.told(to, x.write(func() error { return x.FS.Rename(from, to) }))
}

func (x *indexFS) List(dir string) ([]string, error) {
	names, err := x.FS.List(dir)
	return names, x.told(dir, err)
}

func (x *indexFS) Unwrap() vfs.FS { return x.FS }

type indexFile struct {
	vfs.File
	fs   *indexFS
	name string
	// slice breaks up Pebble's flushes and compactions, whose only way out is here.
	slice *background.Slice
}

func (f indexFile) Write(p []byte) (written int, err error) {
	f.slice.GiveWay()
	err = f.fs.write(func() error {
		n, err := f.File.Write(p[written:])
		written += n
		return err
	})
	err = f.fs.told(f.name, err)
	if err != nil {
		return written, err
	}
	return len(p), nil
}

func (f indexFile) Sync() error     { return f.sync(f.File.Sync) }
func (f indexFile) SyncData() error { return f.sync(f.File.SyncData) }

func (f indexFile) Close() error { return f.fs.told(f.name, f.File.Close()) }

func (f indexFile) sync(sync func() error) error {
	return f.fs.told(f.name, f.fs.disk.sync(sync))
}

func (f indexFile) SyncTo(length int64) (bool, error) {
	return false, f.fs.disk.writeBack(f.File, int(length))
}

// indexLog is Pebble's logger. What Pebble calls fatal ends the disk's use, and not the process.
type indexLog struct{ disk *disk }

func (l indexLog) Infof(format string, args ...any) {
	l.disk.log.Debug("index of shards", "event", fmt.Sprintf(format, args...))
}

func (l indexLog) Errorf(format string, args ...any) {
	if l.disk.failure() == nil {
		l.disk.log.Warn("index of shards", "error", fmt.Sprintf(format, args...))
	}
}

func (l indexLog) Fatalf(format string, args ...any) { l.disk.fail(fmt.Errorf(format, args...)) }
