package disktest

import (
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Bounded is a disk in memory that fills. A file has the room that it has written or allocated, until it is removed.
type Bounded struct {
	vfs.FS
	totalBytes int64

	mu        sync.Mutex
	freeBytes int64
	// copiesOnWrite makes an overwrite fail unless as many bytes are free.
	copiesOnWrite bool
	extents       map[string]*extent
}

type extent struct {
	bytes int64
	names int
}

// Bound takes the files that are there already to be empty, until they are written to.
func Bound(files vfs.FS, bytes int64) *Bounded {
	return &Bounded{FS: files, totalBytes: bytes, freeBytes: bytes, extents: map[string]*extent{}}
}

// Leave is another program that takes or gives back room, until so much is free.
func (b *Bounded) Leave(freeBytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.freeBytes = freeBytes
}

// CopyOnWrite has every later overwrite need room too.
func (b *Bounded) CopyOnWrite() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.copiesOnWrite = true
}

// GetDiskUsage implements vfs.FS.
func (b *Bounded) GetDiskUsage(string) (vfs.DiskUsage, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return vfs.DiskUsage{TotalBytes: uint64(b.totalBytes), AvailBytes: uint64(b.freeBytes), UsedBytes: uint64(b.totalBytes - b.freeBytes)}, nil
}

func (b *Bounded) unlink(path string) {
	if e := b.extents[path]; e != nil {
		delete(b.extents, path)
		e.names--
		if e.names == 0 {
			b.freeBytes, e.bytes = b.freeBytes+e.bytes, 0
		}
	}
}

// change runs a call to the file system below, which may wait, and then keeps count of it.
func (b *Bounded) change(err error, count func()) error {
	if err == nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		count()
	}
	return err
}

func (b *Bounded) extentOf(path string) *extent {
	if b.extents[path] == nil {
		b.extents[path] = &extent{names: 1}
	}
	return b.extents[path]
}

// Create implements vfs.FS.
func (b *Bounded) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := b.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unlink(path)
	return &boundedFile{File: file, disk: b, extent: b.extentOf(path)}, nil
}

// OpenReadWrite implements vfs.FS.
func (b *Bounded) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := b.FS.OpenReadWrite(path, category, options...)
	if err != nil {
		return nil, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return &boundedFile{File: file, disk: b, extent: b.extentOf(path)}, nil
}

// Remove implements vfs.FS.
func (b *Bounded) Remove(path string) error {
	return b.change(b.FS.Remove(path), func() { b.unlink(path) })
}

// Link implements vfs.FS.
func (b *Bounded) Link(from, to string) error {
	return b.change(b.FS.Link(from, to), func() {
		b.extents[to] = b.extentOf(from)
		b.extents[to].names++
	})
}

// Rename implements vfs.FS, for files alone.
func (b *Bounded) Rename(from, to string) error {
	return b.change(b.FS.Rename(from, to), func() {
		b.unlink(to)
		b.extents[to] = b.extentOf(from)
		delete(b.extents, from)
	})
}

// Stat tells a file's room as Linux does.
func (b *Bounded) Stat(path string) (vfs.FileInfo, error) {
	info, err := b.FS.Stat(path)
	b.mu.Lock()
	defer b.mu.Unlock()
	if e := b.extents[path]; err == nil && e != nil {
		return allocatedInfo{info, e.bytes}, nil
	}
	return info, err
}

type allocatedInfo struct {
	vfs.FileInfo
	bytes int64
}

func (i allocatedInfo) Sys() any { return &syscall.Stat_t{Blocks: (i.bytes + 511) / 512} }

type boundedFile struct {
	vfs.File
	disk   *Bounded
	extent *extent
	offset int64
}

func (f *boundedFile) take(offset, bytes int64) error {
	b, e := f.disk, f.extent
	b.mu.Lock()
	defer b.mu.Unlock()
	more := max(0, offset+bytes-e.bytes)
	if more > b.freeBytes || b.copiesOnWrite && bytes > b.freeBytes {
		return syscall.ENOSPC
	}
	if e.names > 0 {
		b.freeBytes, e.bytes = b.freeBytes-more, e.bytes+more
	}
	return nil
}

func (f *boundedFile) Preallocate(offset, bytes int64) error { return f.take(offset, bytes) }

func (f *boundedFile) Write(p []byte) (int, error) {
	if err := f.take(f.offset, int64(len(p))); err != nil {
		return 0, err
	}
	f.offset += int64(len(p))
	return f.File.Write(p)
}

func (f *boundedFile) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.take(offset, int64(len(p))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(p, offset)
}
