package store

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxBadPages is how much of a segment a start does without. More is a fault of the whole disk, which may pass.
const maxBadPages = 64

// unreadable reports whether an error says that the disk cannot give what a file holds.
func unreadable(err error) bool {
	return err != nil && !transient(err) && !errors.Is(err, io.EOF) && !errors.Is(err, fs.ErrNotExist)
}

// extent is a part of a file.
type extent struct {
	path   string
	offset int64
	bytes  int
}

// Open notes what cannot be read of a table, for recheck.
func (x *indexFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := x.FS.Open(name, options...)
	if !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	if err != nil {
		return nil, x.noteUnread(extent{path: name}, err)
	}
	return indexTable{file, x, name}, nil
}

func (x *indexFS) noteUnread(e extent, err error) error {
	if unreadable(err) {
		x.unread.Store(new(e))
		return x.disk.suspect(err)
	}
	return err
}

type indexTable struct {
	vfs.File
	fs   *indexFS
	name string
}

func (t indexTable) ReadAt(p []byte, offset int64) (int, error) {
	n, err := t.File.ReadAt(p, offset)
	return n, t.fs.noteUnread(extent{t.name, offset, len(p)}, err)
}

// recheck repeats a read that has failed, if there is one. A second failure is a bad sector, and so damage:
// the shards whose rows lie there could never be found, scrubbed or repaired.
func (x *index) recheck(e *extent) {
	if e == nil {
		return
	}
	file, err := x.disk.fs.Open(e.path)
	if err == nil {
		_, err = file.ReadAt(make([]byte, e.bytes), e.offset)
		_ = file.Close() // it was only read
	}
	if unreadable(err) {
		x.damaged(err)
	}
}

// readAround reads page by page, and leaves zeros for the few that the disk cannot give.
func readAround(file vfs.File, data []byte, offset int64) (whole bool, _ error) {
	var failure error
	good, bad := 0, 0
	for len(data) > 0 {
		page := data[:min(len(data), pageBytes-int(offset%pageBytes))]
		switch n, err := file.ReadAt(page, offset); {
		case n == len(page):
			good++
		case unreadable(err) && bad < maxBadPages:
			clear(page)
			bad, failure = bad+1, err
		default:
			return false, err
		}
		data, offset = data[len(page):], offset+int64(len(page))
	}
	if good == 0 && bad > 1 {
		return false, failure
	}
	return bad == 0, nil
}

// readsAgain reports whether all can now be read of some segment that the start had to do without, in whole or in part.
func (d *disk) readsAgain() bool {
	return slices.ContainsFunc(d.accounts.all(), func(a account) bool { return a.unread && d.readThrough(d.segmentPath(a.id)) == nil })
}

func (d *disk) readThrough(path string) error {
	info, err := d.fs.Stat(path)
	if err != nil {
		return err
	}
	file, err := d.fs.Open(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, io.NewSectionReader(file, 0, info.Size()))
	return errors.Join(err, file.Close())
}
