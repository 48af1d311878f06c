//go:build unix && (race || !linux)

package socket

import (
	"errors"
	"syscall"
)

// These also tell the race detector that a read follows the write of its bytes.

func receive(fd uintptr, into []byte) (int, error) { return call(syscall.Read, fd, into) }
func send(fd uintptr, data []byte) (int, error)    { return call(syscall.Write, fd, data) }

func call(transfer func(int, []byte) (int, error), fd uintptr, data []byte) (int, error) {
	for {
		if n, err := transfer(int(fd), data); !errors.Is(err, syscall.EINTR) {
			return n, err
		}
	}
}
