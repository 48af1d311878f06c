//go:build unix

package socket

import "syscall"

// Available says that New can succeed on this system.
const Available = true

func endWrites(fd uintptr) error { return syscall.Shutdown(int(fd), syscall.SHUT_WR) }

func peek(fd uintptr) (int, error) {
	n, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
	return n, err
}
