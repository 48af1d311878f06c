package errs

import (
	"errors"
	"slices"
	"strings"
	"syscall"
)

// noRoom is what a file system says when it is full, and when a quota on it is used up. Pebble's vfs.IsNoSpaceError knows only the first.
var noRoom = []error{syscall.ENOSPC, syscall.EDQUOT}

// NoRoom reports whether a call to a file system has failed for lack of room. That passes, and says nothing against the disk.
func NoRoom(err error) bool {
	return slices.ContainsFunc(noRoom, func(known error) bool { return errors.Is(err, known) })
}

// QuotesNoRoom is NoRoom for an error that may have only the words of its cause, as one from another node or from a role that has stopped.
func QuotesNoRoom(err error) bool {
	return err != nil && slices.ContainsFunc(noRoom, func(known error) bool { return strings.Contains(err.Error(), known.Error()) })
}
