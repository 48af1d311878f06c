package node

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/stages"
	"github.com/tidewater-imaging/varve/internal/fleet/limp"
)

// watchedFS knows for how many ticks its oldest call has been under way. Pebble's own checks of a disk's health
// leave out reads, and go by the clock, which runs on while the process is paused.
type watchedFS struct {
	vfs.FS
	// failed says that a sync, or a call that had hung, has ended with an error. Lack of room sets lackedRoom instead.
	failed, lackedRoom atomic.Bool
	syncs              atomic.Uint64
	// logSyncs are those of Raft's log.
	logSyncs limp.Delays
	times    *stages.Times

	mu    sync.Mutex
	ticks uint64
	calls map[uint64]int // those under way, by the tick in which they began
}

func watchFS(files vfs.FS, times *stages.Times) *watchedFS {
	return &watchedFS{FS: files, times: times, calls: map[uint64]int{}}
}

// tick returns the age of the oldest call.
func (w *watchedFS) tick() (ageTicks uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ticks++
	for began := range w.calls {
		ageTicks = max(ageTicks, w.ticks-began)
	}
	return ageTicks
}

func (w *watchedFS) do(call func() error) (err error) {
	w.mu.Lock()
	began := w.ticks
	w.calls[began]++
	w.mu.Unlock()
	defer func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.calls[began]--
		if w.calls[began] == 0 {
			delete(w.calls, began)
		}
		if err != nil && w.ticks-began >= hungTicks {
			w.noteFailure(err)
		}
	}()
	return call()
}

// noteFailure tells a full disk from a bad one also after a hang: a full thin volume holds its writes for a minute before it fails them.
func (w *watchedFS) noteFailure(err error) {
	if errs.NoRoom(err) {
		w.lackedRoom.Store(true)
	} else {
		w.failed.Store(true)
	}
}

func (w *watchedFS) sync(call func() error) error {
	w.syncs.Add(1)
	return w.do(func() error {
		began := time.Now()
		err := call()
		w.times.Note(stages.Sync, time.Since(began))
		if err != nil {
			w.noteFailure(err)
		}
		return err
	})
}

func watched[T any](w *watchedFS, call func() (T, error)) (result T, err error) {
	err = w.do(func() error {
		result, err = call()
		return err
	})
	return result, err
}

func (w *watchedFS) open(name string, call func() (vfs.File, error)) (vfs.File, error) {
	file, err := watched(w, call)
	if err != nil {
		return nil, err
	}
	return &watchedFile{File: file, fs: w, ofLog: w.PathBase(w.PathDir(name)) == "log"}, nil
}

func (w *watchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return w.open(name, func() (vfs.File, error) { return w.FS.Create(name, category) })
}

func (w *watchedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return w.open(name, func() (vfs.File, error) { return w.FS.Open(name, options...) })
}

func (w *watchedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return w.open(name, func() (vfs.File, error) { return w.FS.OpenReadWrite(name, category, options...) })
}

func (w *watchedFS) OpenDir(name string) (vfs.File, error) {
	return w.open(name, func() (vfs.File, error) { return w.FS.OpenDir(name) })
}

func (w *watchedFS) Link(from, to string) error {
	return w.do(func() error { return w.FS.Link(from, to) })
}

func (w *watchedFS) Rename(from, to string) error {
	return w.do(func() error { return w.FS.Rename(from, to) })
}

func (w *watchedFS) Remove(name string) error { return w.do(func() error { return w.FS.Remove(name) }) }

func (w *watchedFS) List(dir string) ([]string, error) {
	return watched(w, func() ([]string, error) { return w.FS.List(dir) })
}

func (w *watchedFS) Stat(name string) (vfs.FileInfo, error) {
	return watched(w, func() (vfs.FileInfo, error) { return w.FS.Stat(name) })
}

func (w *watchedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	return watched(w, func() (vfs.DiskUsage, error) { return w.FS.GetDiskUsage(path) })
}

func (w *watchedFS) MkdirAll(dir string, perm os.FileMode) error {
	return w.do(func() error { return w.FS.MkdirAll(dir, perm) })
}

func (w *watchedFS) Unwrap() vfs.FS { return w.FS }

type watchedFile struct {
	vfs.File
	fs    *watchedFS
	ofLog bool
}

func (f *watchedFile) Read(p []byte) (int, error) {
	return watched(f.fs, func() (int, error) { return f.File.Read(p) })
}

func (f *watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	return watched(f.fs, func() (int, error) { return f.File.ReadAt(p, offset) })
}

func (f *watchedFile) Write(p []byte) (int, error) {
	return watched(f.fs, func() (int, error) { return f.File.Write(p) })
}

func (f *watchedFile) WriteAt(p []byte, offset int64) (int, error) {
	return watched(f.fs, func() (int, error) { return f.File.WriteAt(p, offset) })
}

func (f *watchedFile) Preallocate(offset, length int64) error {
	return f.fs.do(func() error { return f.File.Preallocate(offset, length) })
}

func (f *watchedFile) Prefetch(offset, length int64) error {
	return f.fs.do(func() error { return f.File.Prefetch(offset, length) })
}

func (f *watchedFile) SyncTo(length int64) (whole bool, err error) {
	err = f.fs.sync(func() error {
		whole, err = f.File.SyncTo(length)
		return err
	})
	return whole, err
}

func (f *watchedFile) SyncData() error {
	if f.ofLog {
		defer func(began time.Time) { f.fs.logSyncs.Note(time.Since(began)) }(time.Now())
	}
	return f.fs.sync(f.File.SyncData)
}

func (f *watchedFile) Stat() (vfs.FileInfo, error) { return watched(f.fs, f.File.Stat) }
func (f *watchedFile) Sync() error                 { return f.fs.sync(f.File.Sync) }
func (f *watchedFile) Close() error                { return f.fs.do(f.File.Close) }
