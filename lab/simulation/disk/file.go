package disk

import (
	"io"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file is an open file or folder. Reads take no time, as from a warm cache.
type file struct {
	disk             *Disk
	inode            *inode
	path             string
	offset           int64
	writable, closed bool
}

func (f *file) check(op string) error {
	if f.closed {
		return &fs.PathError{Op: op, Path: f.path, Err: fs.ErrClosed}
	}
	return nil
}

func (f *file) Close() error {
	err := f.check("close")
	f.closed = true
	return err
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.offset)
	if f.offset += int64(n); n > 0 {
		return n, nil
	}
	return 0, err
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	switch {
	case f.closed:
		return 0, f.check("read")
	case f.inode.entries != nil:
		return 0, failure("read", f.path, syscall.EISDIR)
	case offset < 0:
		return 0, failure("read", f.path, syscall.EINVAL)
	}
	if n := f.inode.readAt(p, offset); n < len(p) {
		return n, io.EOF
	}
	return len(p), nil
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.check("write"); err != nil {
		return 0, err
	}
	if !f.writable {
		return 0, failure("write", f.path, syscall.EBADF)
	}
	f.disk.wait(Write, f.path, offset, p)
	f.inode.writeAt(p, offset)
	return len(p), nil
}

// Sync does not cover what is written while its answer is on the way.
func (f *file) Sync() error {
	if err := f.check("sync"); err != nil {
		return err
	}
	f.disk.wait(Sync, f.path, 0, nil)
	if f.inode.sync(); f.inode.entries != nil {
		f.disk.unsynced.sync(f.inode)
	}
	f.disk.wait(Synced, f.path, 0, nil)
	return nil
}

func (f *file) SyncData() error { return f.Sync() }

// SyncTo promises nothing, as on Linux.
func (f *file) SyncTo(int64) (bool, error)     { return false, f.check("sync") }
func (f *file) Preallocate(int64, int64) error { return f.check("preallocate") }
func (f *file) Prefetch(int64, int64) error    { return nil }
func (f *file) Fd() uintptr                    { return vfs.InvalidFd }
func (f *file) Stat() (vfs.FileInfo, error)    { return describe(f.path, f.inode), f.check("stat") }

type info struct {
	name string
	size int64
	mode fs.FileMode
}

func describe(name string, n *inode) info {
	if n.entries != nil {
		return info{name: path.Base(name), mode: fs.ModeDir | 0o700}
	}
	return info{name: path.Base(name), size: n.size, mode: 0o600}
}

func (i info) Name() string         { return i.name }
func (i info) Size() int64          { return i.size }
func (i info) Mode() fs.FileMode    { return i.mode }
func (i info) IsDir() bool          { return i.mode.IsDir() }
func (info) ModTime() time.Time     { return time.Time{} }
func (info) Sys() any               { return nil }
func (info) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
