//go:build unix

package socket

import "syscall"

// Available says that New can succeed on this system.
const Available = true

func endWrites(fd uintptr) error { return syscall.Shutdown(int(fd), syscall.SHUT_WR) }

// IsQuiet reports whether an idle socket is open, and has nothing to be read.
func IsQuiet(fd uintptr) bool {
	_, err := receive(fd, make([]byte, 1))
	return wouldWait(err)
}

// HasBytes reports whether a socket has something to be read, and leaves that there.
func HasBytes(fd uintptr) bool {
	n, _, _ := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
	return n > 0
}
