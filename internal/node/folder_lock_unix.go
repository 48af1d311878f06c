//go:build unix

package node

import (
	"errors"
	"os"
	"syscall"
)

// lockFolder fails if another holds the lock, but not if the file system locks no folders.
func lockFolder(dir string) (release func() error, err error) {
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, errors.Join(err, folder.Close())
	}
	return func() error {
		_ = syscall.Flock(int(folder.Fd()), syscall.LOCK_UN) // A child that is being started may share the descriptor.
		return folder.Close()
	}, nil
}
