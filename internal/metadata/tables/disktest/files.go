package disktest

import (
	"io/fs"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FewFiles is the disk of a process that can run out of file descriptors.
type FewFiles struct {
	vfs.FS
	// While Out is set nothing can be opened. Refused counts the attempts.
	Out     atomic.Bool
	Refused atomic.Int64
}

func (d *FewFiles) open(path string, open func() (vfs.File, error)) (vfs.File, error) {
	if d.Out.Load() {
		d.Refused.Add(1)
		return nil, &fs.PathError{Op: "open", Path: path, Err: syscall.EMFILE}
	}
	return open()
}

// Create implements vfs.FS.
func (d *FewFiles) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(path, func() (vfs.File, error) { return d.FS.Create(path, category) })
}

// Open implements vfs.FS.
func (d *FewFiles) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return d.open(path, func() (vfs.File, error) { return d.FS.Open(path, options...) })
}

// OpenReadWrite implements vfs.FS.
func (d *FewFiles) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.open(path, func() (vfs.File, error) { return d.FS.OpenReadWrite(path, category, options...) })
}

// OpenDir implements vfs.FS.
func (d *FewFiles) OpenDir(path string) (vfs.File, error) {
	return d.open(path, func() (vfs.File, error) { return d.FS.OpenDir(path) })
}
