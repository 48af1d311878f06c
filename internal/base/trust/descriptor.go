package trust

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// descriptor reads and writes a connection's socket itself. It has one reader and one writer at a time.
type descriptor struct {
	conn             net.Conn
	raw              syscall.RawConn
	reading, writing transfer
}

// transfer holds the arguments and the results of a system call, so that making one allocates nothing.
type transfer struct {
	call  func(fd uintptr) (done bool)
	data  []byte
	bytes int
	err   error
}

// descriptorOf returns nil if the connection is not the system's own.
func descriptorOf(conn net.Conn) *descriptor {
	system, ok := conn.(syscall.Conn)
	if !ok || !hasDescriptors {
		return nil
	}
	raw, err := system.SyscallConn()
	if err != nil {
		return nil
	}
	if withinMachine(conn) {
		_ = raw.Control(stopPacing) // Only speed depends on it.
	}
	d := &descriptor{conn: conn, raw: raw}
	r, w := &d.reading, &d.writing
	r.call = func(fd uintptr) bool {
		r.bytes, r.err = readSocket(fd, r.data)
		return !errors.Is(r.err, syscall.EAGAIN)
	}
	w.call = func(fd uintptr) bool {
		w.bytes, w.err = writeSocket(fd, w.data)
		return true
	}
	return d
}

func withinMachine(conn net.Conn) bool {
	near, _ := conn.LocalAddr().(*net.TCPAddr)
	far, _ := conn.RemoteAddr().(*net.TCPAddr)
	return near != nil && far != nil && (far.IP.IsLoopback() || far.IP.Equal(near.IP))
}

func (d *descriptor) Read(into []byte) (int, error) {
	if len(into) == 0 {
		return 0, nil
	}
	r := &d.reading
	r.data = into
	err := d.raw.Read(r.call)
	switch r.data = nil; {
	case err != nil || errors.Is(r.err, syscall.EINTR):
		return d.conn.Read(into) // It is closed or has timed out, and says so in the usual words.
	case r.err != nil:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: d.conn.LocalAddr(), Addr: d.conn.RemoteAddr(), Err: os.NewSyscallError("read", r.err)}
	case r.bytes == 0:
		return 0, io.EOF
	}
	return r.bytes, nil
}

// offer writes what the socket takes without waiting. A failure is left for the next ordinary write to find.
func (d *descriptor) offer(data []byte) (taken int) {
	if d == nil || len(data) == 0 {
		return 0
	}
	w := &d.writing
	w.data = data
	err := d.raw.Write(w.call)
	if w.data = nil; err != nil || w.err != nil {
		return 0
	}
	return w.bytes
}
