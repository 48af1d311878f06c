package ballast

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Behind returns a file system, of the same disk, whose changes may use the ballast's room.
func (b *Ballast) Behind(files vfs.FS) vfs.FS { return &drawingFS{files, b} }

type drawingFS struct {
	vfs.FS
	ballast *Ballast
}

func (b *Ballast) retry(change func() error) error {
	for {
		if err := change(); !b.yields(err) {
			return err
		}
	}
}

func (d *drawingFS) open(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	err := d.ballast.retry(func() (err error) {
		file, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return &drawingFile{file, d.ballast}, nil
}

func (d *drawingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(func() (vfs.File, error) { return d.FS.Create(name, category) })
}

func (d *drawingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.open(func() (vfs.File, error) { return d.FS.OpenReadWrite(name, category, options...) })
}

func (d *drawingFS) Link(from, to string) error {
	return d.ballast.retry(func() error { return d.FS.Link(from, to) })
}

func (d *drawingFS) Rename(from, to string) error {
	return d.ballast.retry(func() error { return d.FS.Rename(from, to) })
}

func (d *drawingFS) MkdirAll(dir string, perm os.FileMode) error {
	return d.ballast.retry(func() error { return d.FS.MkdirAll(dir, perm) })
}

func (d *drawingFS) Unwrap() vfs.FS { return d.FS }

type drawingFile struct {
	vfs.File
	ballast *Ballast
}

func (f *drawingFile) Write(p []byte) (written int, err error) {
	for {
		n, err := f.File.Write(p[written:])
		written += max(n, 0)
		if !f.ballast.yields(err) {
			return written, err
		}
	}
}

func (f *drawingFile) WriteAt(p []byte, offset int64) (int, error) {
	for {
		if n, err := f.File.WriteAt(p, offset); !f.ballast.yields(err) {
			return n, err
		}
	}
}

func (f *drawingFile) Preallocate(offset, length int64) error {
	return f.ballast.retry(func() error { return f.File.Preallocate(offset, length) })
}

func (f *drawingFile) Sync() error { return f.synced(f.File.Sync()) }

func (f *drawingFile) SyncData() error { return f.synced(f.File.SyncData()) }

// synced never syncs again, since the pages may have been dropped. The room is for whoever then starts anew from the disk.
func (f *drawingFile) synced(err error) error {
	f.ballast.yields(err)
	return err
}
