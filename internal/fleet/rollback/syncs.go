package rollback

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Syncs is a file system that counts the syncs of its files, so that the counter rises only while the node writes.
type Syncs struct {
	vfs.FS
	count atomic.Uint64
}

// Create is the FS's, with a file that counts.
func (s *Syncs) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return s.counting(s.FS.Create(name, category))
}

// OpenReadWrite is the FS's, with a file that counts.
func (s *Syncs) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return s.counting(s.FS.OpenReadWrite(name, category, options...))
}

// ReuseForWrite is the FS's, with a file that counts.
func (s *Syncs) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return s.counting(s.FS.ReuseForWrite(oldName, newName, category))
}

// Unwrap lets Pebble find the file system beneath.
func (s *Syncs) Unwrap() vfs.FS { return s.FS }

func (s *Syncs) counting(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return countingFile{file, &s.count}, nil
}

type countingFile struct {
	vfs.File
	count *atomic.Uint64
}

func (f countingFile) Sync() error {
	defer f.count.Add(1)
	return f.File.Sync()
}

func (f countingFile) SyncData() error {
	defer f.count.Add(1)
	return f.File.SyncData()
}
