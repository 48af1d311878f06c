package disktest

import (
	"errors"
	"io"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const sectorBytes = 512

// BadSector is a disk on which one sector of one file can be made to give EIO.
type BadSector struct {
	vfs.FS
	bad atomic.Pointer[sector]
}

type sector struct {
	path   string
	offset int64
}

// Spoil makes the sector that begins at an offset the bad one.
func (d *BadSector) Spoil(path string, offset int64) { d.bad.Store(&sector{path, offset}) }

// Open implements vfs.FS.
func (d *BadSector) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return &sectorFile{File: f, disk: d, path: path}, nil
}

type sectorFile struct {
	vfs.File
	disk *BadSector
	path string
	read int64
}

func (f *sectorFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.read)
	if f.read += int64(n); n > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return n, err
}

func (f *sectorFile) ReadAt(p []byte, offset int64) (int, error) {
	if bad := f.disk.bad.Load(); bad != nil && bad.path == f.path && offset < bad.offset+sectorBytes && bad.offset < offset+int64(len(p)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}
