package errs

import (
	"errors"
	"syscall"
)

// errUnclean is Linux's EUCLEAN. That and EBADMSG are how ext4 and XFS say that their own record of a file is corrupt.
const errUnclean = syscall.Errno(117)

// RottenInode reports whether the file system says that its own record of a file is corrupt.
func RottenInode(err error) bool {
	return errors.Is(err, syscall.EBADMSG) || errors.Is(err, errUnclean)
}

// BadInode is RottenInode, or an I/O error, which may pass.
func BadInode(err error) bool { return RottenInode(err) || errors.Is(err, syscall.EIO) }
