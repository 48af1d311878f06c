//go:build !race

package client

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// directSocket reads and writes without telling Go's scheduler. The calls cannot block, and each that it is told of wakes its
// monitor thread, which then polls every 20 µs (journal 119). The race detector needs the ordinary calls, to see what follows what.
type directSocket struct {
	net.Conn
	raw         syscall.RawConn
	read, write transfer
}

// transfer is a read or a write under way. try is made once, since it would be an allocation.
type transfer struct {
	trap  uintptr
	try   func(socket uintptr) bool
	data  []byte
	moved int
	errno syscall.Errno
}

func direct(socket net.Conn, raw syscall.RawConn) net.Conn {
	s := &directSocket{Conn: socket, raw: raw, read: transfer{trap: syscall.SYS_READ}, write: transfer{trap: syscall.SYS_WRITE}}
	s.read.try, s.write.try = s.read.attempt, s.write.attempt
	return s
}

func (t *transfer) attempt(socket uintptr) (done bool) {
	t.moved, t.errno = move(t.trap, socket, t.data)
	return t.errno != syscall.EAGAIN
}

func move(trap, socket uintptr, data []byte) (int, syscall.Errno) {
	for {
		n, _, errno := syscall.RawSyscall(trap, socket, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
		if errno != syscall.EINTR {
			return max(int(n), 0), errno
		}
	}
}

func (s *directSocket) Read(into []byte) (int, error) {
	s.read.data = into
	n, err := s.result("read", &s.read, s.raw.Read(s.read.try))
	if n == 0 && err == nil && len(into) > 0 {
		err = io.EOF
	}
	return n, err
}

func (s *directSocket) Write(data []byte) (written int, err error) {
	for n := 0; written < len(data) && err == nil; written += n {
		s.write.data = data[written:]
		n, err = s.result("write", &s.write, s.raw.Write(s.write.try))
	}
	return written, err
}

func (s *directSocket) result(op string, t *transfer, err error) (int, error) {
	if t.data = nil; err != nil {
		return 0, err
	}
	if t.errno != 0 {
		return 0, &net.OpError{Op: op, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: os.NewSyscallError(op, t.errno)}
	}
	return t.moved, nil
}

const canPeek = true

// isQuiet reports whether an idle socket is open, and has nothing to be read.
func isQuiet(socket uintptr) bool {
	var one [1]byte
	_, errno := move(syscall.SYS_READ, socket, one[:])
	return errno == syscall.EAGAIN
}
