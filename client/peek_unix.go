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
