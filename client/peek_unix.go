//go:build unix

package client

import (
	"errors"
	"net"
	"syscall"
)

const canPeek = true

// isQuiet reports whether an idle socket is open, and has nothing to be read.
func isQuiet(socket net.Conn) (quiet bool) {
	raw, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return false
	}
	err = raw.Read(func(fd uintptr) bool {
		var one [1]byte
		_, err := syscall.Read(int(fd), one[:])
		quiet = errors.Is(err, syscall.EAGAIN)
		return true
	})
	return quiet && err == nil
}
