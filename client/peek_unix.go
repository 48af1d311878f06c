//go:build unix

package client

import (
	"errors"
	"syscall"
)

const canPeek = true

// isQuiet reports whether an idle socket is open, and has nothing to be read.
func isQuiet(socket uintptr) bool {
	var one [1]byte
	_, err := syscall.Read(int(socket), one[:])
	return errors.Is(err, syscall.EAGAIN)
}

// hasBytes reports whether a socket has something to be read, and leaves that there.
func hasBytes(socket uintptr) bool {
	var one [1]byte
	n, _, _ := syscall.Recvfrom(int(socket), one[:], syscall.MSG_PEEK)
	return n > 0
}
