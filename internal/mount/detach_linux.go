package mount

import (
	"errors"
	"os/exec"
	"syscall"
)

// detach unmounts a folder even while programs use it.
func detach(dir string) error {
	err := syscall.Unmount(dir, syscall.MNT_DETACH)
	if !errors.Is(err, syscall.EPERM) {
		return err
	}
	err = exec.Command("fusermount3", "-u", "-z", dir).Run() //nolint:noctx // The mount's has ended.
	if errors.Is(err, exec.ErrNotFound) {
		return exec.Command("fusermount", "-u", "-z", dir).Run() //nolint:noctx // Likewise.
	}
	return err
}
