//go:build !linux

package mount

import "golang.org/x/sys/unix"

// detach unmounts a folder even while programs use it.
func detach(dir string) error { return unix.Unmount(dir, unix.MNT_FORCE) }
