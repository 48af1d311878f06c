// Package disktest gives tests a file system whose writes they can watch, hold up and fail.
package disktest

import (
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Op is a kind of change to the disk.
type Op int

// WriteAt is told apart from Write because it is how files that already have their space are filled.
const (
	Create Op = iota
	Write
	WriteAt
	Sync
	Rename
	Remove
)

// Hook runs before a change, and fails it by returning an error. path is the name that the file was opened by.
type Hook func(op Op, path string) error

// FS is a disk in memory that can lose power.
type FS struct {
	*vfs.MemFS
	hook atomic.Pointer[Hook]
	// MemFS.Link and Lock take its lock twice, and would deadlock with a CrashClone that came in between.
	nested sync.Mutex
}

// New returns an empty disk.
func New() *FS { return &FS{MemFS: vfs.NewCrashableMem()} }

// SetHook replaces the hook; nil removes it.
func (fs *FS) SetHook(hook Hook) { fs.hook.Store(&hook) }

// Full is the Hook of a disk with no room left.
func Full(op Op, _ string) error {
	if op == Create || op == Write {
		return syscall.ENOSPC
	}
	return nil
}

// PowerLoss returns a copy with all that was synced, and that share of the pages and names that were not.
func (fs *FS) PowerLoss(unsyncedPercent int, seed uint64) *FS {
	fs.nested.Lock()
	defer fs.nested.Unlock()
	return &FS{MemFS: fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(seed, 0))})}
}

func (fs *FS) do(op Op, path string, change func() error) error {
	if hook := fs.hook.Load(); hook != nil && *hook != nil {
		if err := (*hook)(op, path); err != nil {
			return err
		}
	}
	return change()
}

func (fs *FS) wrap(path string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &file{File: f, fs: fs, path: path}, nil
}

// Create implements vfs.FS.
func (fs *FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var f vfs.File
	err := fs.do(Create, path, func() (err error) { f, err = fs.MemFS.Create(path, category); return err })
	return fs.wrap(path, f, err)
}

// OpenReadWrite implements vfs.FS.
func (fs *FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.MemFS.OpenReadWrite(path, category, options...)
	return fs.wrap(path, f, err)
}

// OpenDir implements vfs.FS.
func (fs *FS) OpenDir(path string) (vfs.File, error) {
	f, err := fs.MemFS.OpenDir(path)
	return fs.wrap(path, f, err)
}

// Link implements vfs.FS.
func (fs *FS) Link(from, to string) error {
	fs.nested.Lock()
	defer fs.nested.Unlock()
	return fs.MemFS.Link(from, to)
}

// Lock implements vfs.FS.
func (fs *FS) Lock(path string) (io.Closer, error) {
	fs.nested.Lock()
	defer fs.nested.Unlock()
	return fs.MemFS.Lock(path)
}

// Rename implements vfs.FS.
func (fs *FS) Rename(from, to string) error {
	return fs.do(Rename, to, func() error { return fs.MemFS.Rename(from, to) })
}

// Remove implements vfs.FS.
func (fs *FS) Remove(path string) error {
	return fs.do(Remove, path, func() error { return fs.MemFS.Remove(path) })
}

type file struct {
	vfs.File
	fs   *FS
	path string
}

func (f *file) Write(p []byte) (n int, err error) {
	err = f.fs.do(Write, f.path, func() (err error) { n, err = f.File.Write(p); return err })
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.fs.do(WriteAt, f.path, func() (err error) { n, err = f.File.WriteAt(p, offset); return err })
	return n, err
}

func (f *file) Sync() error { return f.fs.do(Sync, f.path, f.File.Sync) }

func (f *file) SyncData() error { return f.fs.do(Sync, f.path, f.File.SyncData) }
