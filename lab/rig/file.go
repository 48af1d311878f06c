package rig

import (
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type file struct {
	vfs.File
	fs   *FS
	path string
	// offset is where Read and Write have got to.
	offset int64
}

func (f *file) Read(p []byte) (int, error) {
	if f.fs.disk.happens(f.fs.enter(f.path, reading).FailReads) {
		return 0, failure("read", f.path, syscall.EIO)
	}
	n, err := f.File.Read(p)
	f.offset += int64(n)
	return n, err
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	if f.fs.disk.happens(f.fs.enter(f.path, reading).FailReads) {
		return 0, failure("read", f.path, syscall.EIO)
	}
	return f.File.ReadAt(p, offset)
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.write(p, f.offset, f.File.Write)
	f.offset += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	return f.write(p, offset, func(part []byte) (int, error) { return f.File.WriteAt(part, offset) })
}

func (f *file) write(p []byte, offset int64, write func([]byte) (int, error)) (int, error) {
	switch disk := f.fs.enter(f.path, changing); {
	case disk.Full && f.grows(offset+int64(len(p))):
		return 0, failure("write", f.path, syscall.ENOSPC)
	case f.fs.disk.happens(disk.FailWrites):
		n, _ := write(p[:int(f.fs.disk.draw()*float64(len(p)))])
		return n, failure("write", f.path, syscall.EIO)
	}
	return write(p)
}

func (f *file) grows(end int64) bool {
	info, err := f.File.Stat()
	return err != nil || end > info.Size()
}

func (f *file) Preallocate(offset, length int64) error {
	if f.fs.enter(f.path, looking).Full && f.grows(offset+length) {
		return failure("fallocate", f.path, syscall.ENOSPC)
	}
	return f.File.Preallocate(offset, length)
}

func (f *file) sync(sync func() error) error {
	_, changed := f.fs.disk.get()
	disk := f.fs.enter(f.path, changing)
	if disk.SlowSync > 0 {
		await(time.Now().Add(disk.SlowSync), changed, nil)
	}
	if f.fs.disk.happens(disk.FailSyncs) {
		return failure("sync", f.path, syscall.EIO)
	}
	return sync()
}

func (f *file) Sync() error     { return f.sync(f.File.Sync) }
func (f *file) SyncData() error { return f.sync(f.File.SyncData) }

func (f *file) SyncTo(length int64) (whole bool, err error) {
	err = f.sync(func() error {
		whole, err = f.File.SyncTo(length)
		return err
	})
	return whole, err
}
