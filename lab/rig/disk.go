package rig

import (
	"io/fs"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is what is wrong with a node's disk. The zero Disk is sound.
type Disk struct {
	// Folder keeps the fault to what lies under a folder of this name, such as "store" or "meta". Empty means all.
	Folder string `json:"folder,omitempty"`
	// Slow is the most that a write or a sync takes. A read takes up to a tenth of it.
	Slow time.Duration `json:"slow,omitempty"`
	// SlowSync is what every sync takes on top of that, while writes go to a cache.
	SlowSync time.Duration `json:"slow_sync,omitempty"`
	// Hung makes every call wait until the disk is set anew.
	Hung bool `json:"hung,omitempty"`
	// Full reports no free space, and refuses new files and all that would make a file longer.
	Full bool `json:"full,omitempty"`
	// Tight reports no free space, but takes what is written, as a disk does that is full up to its node's reserve.
	Tight bool `json:"tight,omitempty"`
	// LeftBytes, unless 0, is the most free space that it reports, however much is written.
	LeftBytes uint64 `json:"left_bytes,omitempty"`
	// FailSyncs, FailWrites and FailReads are the chances that such a call fails. A failed write may leave a part.
	FailSyncs  float64 `json:"fail_syncs,omitempty"`
	FailWrites float64 `json:"fail_writes,omitempty"`
	FailReads  float64 `json:"fail_reads,omitempty"`
}

// FS is a file system that fails as its Disk says.
type FS struct {
	vfs.FS
	disk setting[Disk]
}

// NewFS returns a sound disk.
func NewFS(inner vfs.FS, seed uint64) *FS {
	f := &FS{FS: inner}
	f.disk.init(seed)
	return f
}

// Set changes the disk, also for the files that are open and the calls that wait.
func (f *FS) Set(disk Disk) { f.disk.set(disk) }

// How much of Disk.Slow a call takes.
const (
	looking  = 0
	reading  = 0.1
	changing = 1
)

// enter waits for as long as a call on a path takes, and returns the disk as that path finds it.
func (f *FS) enter(path string, share float64) Disk {
	for {
		disk, changed := f.disk.get()
		if disk.Folder != "" && !strings.Contains("/"+path+"/", "/"+disk.Folder+"/") {
			return Disk{}
		}
		if disk.Hung {
			<-changed
			continue
		}
		if wait := f.disk.upTo(time.Duration(share * float64(disk.Slow))); wait > 0 {
			await(time.Now().Add(wait), changed, nil)
		}
		return disk
	}
}

func failure(op, path string, cause syscall.Errno) error {
	return &fs.PathError{Op: op, Path: path, Err: cause}
}

// makeRoom refuses a new name on a full disk.
func (f *FS) makeRoom(op, path string) error {
	if f.enter(path, looking).Full {
		if _, err := f.FS.Stat(path); err != nil {
			return failure(op, path, syscall.ENOSPC)
		}
	}
	return nil
}

func (f *FS) wrap(path string, open func() (vfs.File, error)) (vfs.File, error) {
	inner, err := open()
	if err != nil {
		return nil, err
	}
	return &file{File: inner, fs: f, path: path}, nil
}

// Create is vfs.FS's, as are the methods that follow.
func (f *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.makeRoom("create", name); err != nil {
		return nil, err
	}
	return f.wrap(name, func() (vfs.File, error) { return f.FS.Create(name, category) })
}

// OpenReadWrite may make a file.
func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if err := f.makeRoom("open", name); err != nil {
		return nil, err
	}
	return f.wrap(name, func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

// ReuseForWrite needs no room.
func (f *FS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.enter(to, looking)
	return f.wrap(to, func() (vfs.File, error) { return f.FS.ReuseForWrite(from, to, category) })
}

// Open opens a file to read.
func (f *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f.enter(name, looking)
	return f.wrap(name, func() (vfs.File, error) { return f.FS.Open(name, options...) })
}

// OpenDir opens a folder, whose sync may fail too.
func (f *FS) OpenDir(name string) (vfs.File, error) {
	f.enter(name, looking)
	return f.wrap(name, func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

// MkdirAll needs room for a new folder.
func (f *FS) MkdirAll(dir string, perm os.FileMode) error {
	if err := f.makeRoom("mkdir", dir); err != nil {
		return err
	}
	return f.FS.MkdirAll(dir, perm)
}

// Link can only hang.
func (f *FS) Link(from, to string) error {
	f.enter(to, looking)
	return f.FS.Link(from, to)
}

// Rename can only hang.
func (f *FS) Rename(from, to string) error {
	f.enter(to, looking)
	return f.FS.Rename(from, to)
}

// Remove can only hang.
func (f *FS) Remove(name string) error {
	f.enter(name, looking)
	return f.FS.Remove(name)
}

// RemoveAll can only hang.
func (f *FS) RemoveAll(name string) error {
	f.enter(name, looking)
	return f.FS.RemoveAll(name)
}

// List can only hang.
func (f *FS) List(dir string) ([]string, error) {
	f.enter(dir, looking)
	return f.FS.List(dir)
}

// Stat can only hang.
func (f *FS) Stat(name string) (vfs.FileInfo, error) {
	f.enter(name, looking)
	return f.FS.Stat(name)
}

// GetDiskUsage shows a full or tight disk.
func (f *FS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	disk := f.enter(path, looking)
	usage, err := f.FS.GetDiskUsage(path)
	if disk.LeftBytes > 0 {
		usage.AvailBytes = min(usage.AvailBytes, disk.LeftBytes)
	}
	if disk.Full || disk.Tight {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}

// Unwrap returns the file system beneath.
func (f *FS) Unwrap() vfs.FS { return f.FS }
