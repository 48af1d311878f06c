package store

import (
	"errors"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// setDirect has a file's writes go past the page cache, or through it again. It reports whether the file system agreed.
func setDirect(file vfs.File, direct bool) bool {
	flags := 0
	if direct {
		flags = unix.O_DIRECT
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
	return err == nil
}

// uncached reports whether reading a byte is known to need the disk.
func uncached(file vfs.File, offset int64) bool {
	var b [1]byte
	_, err := unix.Preadv2(int(file.Fd()), [][]byte{b[:]}, offset, unix.RWF_NOWAIT)
	return errors.Is(err, unix.EAGAIN)
}

func liesInMemory(file vfs.File) bool {
	var info unix.Statfs_t
	return unix.Fstatfs(int(file.Fd()), &info) == nil && info.Type == unix.TMPFS_MAGIC
}

func sameFile(a, b os.FileInfo) bool {
	x, _ := a.Sys().(*syscall.Stat_t)
	y, _ := b.Sys().(*syscall.Stat_t)
	return x != nil && y != nil && x.Dev == y.Dev && x.Ino == y.Ino
}

// linkedElsewhere is true of a file that has another name, as in an operator's copy of the folder by hard links.
func linkedElsewhere(info os.FileInfo) bool {
	system, _ := info.Sys().(*syscall.Stat_t)
	return system != nil && system.Nlink > 1
}
