package store

import (
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// op is something done to a file. A segment is created and filled as "temp", and only a segment gets "writeAt".
type op struct{ verb, path string }

func (o op) is(verb, inPath string) bool { return o.verb == verb && strings.Contains(o.path, inPath) }

// faultFS is a disk in memory that can lose power, and whose operations a test can watch, hold up or fail.
type faultFS struct {
	*vfs.MemFS
	hook      atomic.Pointer[func(op) error]
	openFiles atomic.Int64
	// MemFS.Link takes its lock twice, and would deadlock with a CrashClone that came in between.
	linking sync.Mutex
}

func newFaultFS() *faultFS { return &faultFS{MemFS: vfs.NewCrashableMem()} }

// before has hook run ahead of every operation, which fails if the hook does. nil removes it.
func (f *faultFS) before(hook func(op) error) { f.hook.Store(&hook) }

func (f *faultFS) do(verb, path string) error {
	if hook := f.hook.Load(); hook != nil && *hook != nil {
		return (*hook)(op{verb, path})
	}
	return nil
}

// afterPowerLoss returns the disk as a power loss would leave it now, with that share of unsynced pages.
func (f *faultFS) afterPowerLoss(unsyncedPercent int, rng *rand.Rand) *faultFS {
	f.linking.Lock()
	defer f.linking.Unlock()
	return &faultFS{MemFS: f.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rng})}
}

func (f *faultFS) opened(verb, path string, open func() (vfs.File, error)) (vfs.File, error) {
	if err := f.do(verb, path); err != nil {
		return nil, err
	}
	file, err := open()
	if err != nil {
		return nil, err
	}
	f.openFiles.Add(1)
	return &faultFile{File: file, fs: f, path: path}, nil
}

func (f *faultFS) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return f.opened("create", path, func() (vfs.File, error) { return f.MemFS.Create(path, c) })
}

func (f *faultFS) Open(path string, _ ...vfs.OpenOption) (vfs.File, error) {
	return f.opened("open", path, func() (vfs.File, error) { return f.MemFS.Open(path) })
}

func (f *faultFS) OpenReadWrite(path string, c vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return f.opened("open", path, func() (vfs.File, error) { return f.MemFS.OpenReadWrite(path, c) })
}

func (f *faultFS) OpenDir(path string) (vfs.File, error) {
	return f.opened("open", path, func() (vfs.File, error) { return f.MemFS.OpenDir(path) })
}

func (f *faultFS) Link(from, to string) error {
	if err := f.do("link", to); err != nil {
		return err
	}
	f.linking.Lock()
	defer f.linking.Unlock()
	return f.MemFS.Link(from, to)
}

func (f *faultFS) Remove(path string) error {
	if err := f.do("remove", path); err != nil {
		return err
	}
	return f.MemFS.Remove(path)
}

type faultFile struct {
	vfs.File
	fs       *faultFS
	path     string
	appended atomic.Bool
}

func (f *faultFile) Close() error {
	f.fs.openFiles.Add(-1)
	return f.File.Close()
}

func (f *faultFile) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.fs.do("read", f.path); err != nil {
		return 0, err
	}
	return f.File.ReadAt(p, offset)
}

// Write leaves half of what it fails to write, as a disk that fills up may.
func (f *faultFile) Write(p []byte) (int, error) {
	if err := f.fs.do("write", f.path); err != nil {
		n, _ := f.File.Write(p[:len(p)/2])
		return n, err
	}
	return f.File.Write(p)
}

func (f *faultFile) WriteAt(p []byte, offset int64) (int, error) {
	f.appended.Store(true)
	if err := f.fs.do("writeAt", f.path); err != nil {
		n, _ := f.File.WriteAt(p[:len(p)/2], offset)
		return n, err
	}
	return f.File.WriteAt(p, offset)
}

func (f *faultFile) SyncData() error { return f.Sync() }

func (f *faultFile) Sync() error {
	path := f.path
	if f.appended.Load() {
		path = "the log"
	}
	if err := f.fs.do("sync", path); err != nil {
		return err
	}
	return f.File.Sync()
}

func (f *faultFile) SyncTo(length int64) (bool, error) {
	if err := f.fs.do("writeBack", f.path); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
