package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// errUnclean is Linux's EUCLEAN. That and EBADMSG are how ext4 and XFS say that their own record of a file is corrupt.
const errUnclean = syscall.Errno(117)

// lossyFS takes a file of shards whose inode has rotted for one that is gone. It can be neither read nor removed before an fsck,
// so it is lost just as much, and must cost no more than what it held.
type lossyFS struct{ vfs.FS }

func asLoss(path string, err error) error {
	if !errors.Is(err, syscall.EBADMSG) && !errors.Is(err, errUnclean) {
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
