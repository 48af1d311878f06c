package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// lossyFS takes a file of shards whose inode has rotted for one that is gone. It can be neither read nor removed before an fsck,
// so it is lost just as much, and must cost no more than what it held.
type lossyFS struct{ vfs.FS }

func asLoss(path string, err error) error {
	if !errs.RottenInode(err) {
		return err
	}
	switch filepath.Base(filepath.Dir(path)) {
	case segmentsDir, largeDir, tempDir:
		return fmt.Errorf("%w (%w)", fs.ErrNotExist, err)
	}
	return err
}

func (l lossyFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := l.FS.Stat(path)
	return info, asLoss(path, err)
}

func (l lossyFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := l.FS.Open(path, options...)
	return file, asLoss(path, err)
}

func (l lossyFS) Remove(path string) error { return asLoss(path, l.FS.Remove(path)) }

func (l lossyFS) Unwrap() vfs.FS { return l.FS }

// An inode that gives EIO may read again, so its segment is no loss to be tidied away. The store goes on without it until a later start.

// skippedSuffix ends the name of an empty file, which says that the index's checkpoint has passed a segment by, or a part of it. Each start
// reads all of that segment, for as long as it exists.
const skippedSuffix = ".skipped"

var errUnopened = errors.New("the segment cannot be opened")

func (d *disk) skippedPath(id segmentID) string {
	return strings.TrimSuffix(d.segmentPath(id), segmentSuffix) + skippedSuffix
}

func (d *disk) leaveUnread(id segmentID, err error) {
	d.log.Warn("a segment cannot be opened, and its shards count as lacking until a start can", "error", d.suspect(err))
	d.faults.noteLoss()
	d.accounts.change(id, func(a *account) { a.fileBytes, a.missing, a.unread = 0, false, true })
}

func (d *disk) skip(id segmentID) error {
	mark, err := d.fs.OpenReadWrite(d.skippedPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(d.sync(mark.Sync), mark.Close(), d.syncDir(d.path(segmentsDir)))
}

// forgetSkipped removes the marks of the segments that have gone.
func (d *disk) forgetSkipped(skipped, present []segmentID) (err error) {
	for _, id := range skipped {
		if !slices.Contains(present, id) {
			err = errors.Join(err, d.fs.RemoveAll(d.skippedPath(id)))
		}
	}
	return err
}

// HoldsShards reports whether a path is that of a segment or of a large shard. The store sees to the rot of those itself.
func HoldsShards(path string) bool {
	return strings.HasSuffix(path, segmentSuffix) || filepath.Base(filepath.Dir(path)) == largeDir
}
