// Package socket reads and writes TCP connections for less than package net takes, and with the same errors and deadlines.
//
// Its system calls pass by Go's scheduler (journal 145). A connection may also be parked with a Poller, which wakes the readers
// of many by the beat, where Go's own would wake a thread for each (journal 201).
package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/prefetch"
)

// Conn is a net.Conn for one reader and one writer at a time.
type Conn struct {
	// Footprint has what the layers above touch for a request. It is for the reader, and for them before they share the connection.
	Footprint        prefetch.Set
	reading, writing transfer

	mu sync.Mutex
	// file has the descriptor unless the connection is parked.
	file   file
	raw    syscall.RawConn
	closed bool
	parking
	readBy, writeBy time.Time
	local, remote   net.Addr
}

// file is a descriptor that Go's own poller watches.
type file interface {
	syscall.Conn
	io.Closer
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// transfer holds the arguments and the results of a system call, so that making one allocates nothing.
type transfer struct {
	call  func(fd uintptr) (done bool)
	data  []byte
	bytes int
	err   error
	waits bool
}

// New returns nil if the connection is not the system's own. Until the result is parked, the two may be used side by side.
func New(conn net.Conn) *Conn {
	system, ok := conn.(file)
	if !ok || !Available {
		return nil
	}
	raw, err := system.SyscallConn()
	if err != nil {
		return nil
	}
	_ = raw.Control(limitUnsent) // Only speed depends on these.
	if withinMachine(conn) {
		_ = raw.Control(stopPacing)
	}
	c := &Conn{file: system, raw: raw, local: conn.LocalAddr(), remote: conn.RemoteAddr()}
	c.turn.L = &c.mu
	r, w := &c.reading, &c.writing
	r.call = func(fd uintptr) bool {
		r.bytes, r.err = receive(fd, r.data)
		return !wouldWait(r.err)
	}
	w.call = func(fd uintptr) bool {
		w.bytes, w.err = send(fd, w.data)
		return !w.waits || !wouldWait(w.err)
	}
	return c
}

func withinMachine(conn net.Conn) bool {
	near, _ := conn.LocalAddr().(*net.TCPAddr)
	far, _ := conn.RemoteAddr().(*net.TCPAddr)
	return near != nil && far != nil && (far.IP.IsLoopback() || far.IP.Equal(near.IP))
}

// Of returns the Conn beneath the layers of a connection, each of which has the method NetConn, or nil.
func Of(conn net.Conn) *Conn {
	for {
		layer, has := conn.(interface{ NetConn() net.Conn })
		if !has {
			c, _ := conn.(*Conn)
			return c
		}
		conn = layer.NetConn()
	}
}

func wouldWait(err error) bool { return err == syscall.EAGAIN } //nolint:errorlint // It comes straight from the call.

func (c *Conn) Read(into []byte) (int, error) {
	if len(into) == 0 {
		return 0, nil
	}
	r := &c.reading
	r.data = into
	if raw := c.readParked(); raw != nil {
		if err := raw.Read(r.call); err != nil {
			r.err = err
		}
	}
	switch r.data = nil; {
	case r.err != nil:
		return 0, c.failure("read", r.err)
	case r.bytes == 0:
		return 0, io.EOF
	}
	return r.bytes, nil
}

func (c *Conn) Write(data []byte) (written int, err error) {
	for written < len(data) {
		n, err := c.write(data[written:], true)
		if wouldWait(err) {
			c.Unpark()
		} else if err != nil {
			return written, c.failure("write", err)
		}
		written += n
	}
	return written, nil
}

// Offer writes what the socket takes without waiting. A failure is left for the next Write to find.
func (c *Conn) Offer(data []byte) (taken int) {
	if c != nil && len(data) > 0 {
		taken, _ = c.write(data, false)
	}
	return taken
}

func (c *Conn) write(data []byte, waits bool) (int, error) {
	w := &c.writing
	w.data, w.waits = data, waits
	c.mu.Lock()
	raw := c.raw
	if raw == nil {
		w.call(c.fd)
	}
	c.mu.Unlock()
	if raw != nil {
		if err := raw.Write(w.call); err != nil {
			w.err = err
		}
	}
	if w.data = nil; w.err != nil {
		return 0, w.err
	}
	return w.bytes, nil
}

// failure puts an error in the words of package net.
func (c *Conn) failure(op string, err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if errno, is := errors.AsType[syscall.Errno](err); c.closed {
		err = net.ErrClosed
	} else if is {
		err = os.NewSyscallError(op, errno)
	} else if inner := errors.Unwrap(err); inner != nil {
		err = inner
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
}

// SyscallConn ends any parking.
func (c *Conn) SyscallConn() (syscall.RawConn, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unpark()
	return c.raw, nil
}

// HasEnded reports whether the other end has closed the connection, and left nothing to be read.
func (c *Conn) HasEnded() (ended bool) {
	raw, _ := c.SyscallConn()
	closed := raw.Control(func(fd uintptr) {
		n, err := peek(fd)
		ended = n <= 0 && !wouldWait(err)
	})
	return closed != nil || ended
}

// IsQuiet reports whether an idle socket is open, and has nothing to be read.
func IsQuiet(fd uintptr) bool {
	_, err := receive(fd, make([]byte, 1))
	return wouldWait(err)
}

// HasBytes reports whether a socket has something to be read, and leaves that there.
func HasBytes(fd uintptr) bool {
	n, _ := peek(fd)
	return n > 0
}

// CloseWrite is that of net.TCPConn.
func (c *Conn) CloseWrite() (err error) {
	raw, _ := c.SyscallConn()
	if closed := raw.Control(func(fd uintptr) { err = endWrites(fd) }); closed != nil {
		return c.failure("close", closed)
	}
	return err
}

func (c *Conn) Close() error {
	c.mu.Lock()
	c.unpark()
	file := c.file
	c.closed = true
	c.mu.Unlock()
	return file.Close()
}

func (c *Conn) LocalAddr() net.Addr  { return c.local }
func (c *Conn) RemoteAddr() net.Addr { return c.remote }

func (c *Conn) SetDeadline(by time.Time) error {
	return errors.Join(c.SetReadDeadline(by), c.SetWriteDeadline(by))
}

func (c *Conn) SetReadDeadline(by time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.readBy = by; c.poller == nil {
		return c.file.SetReadDeadline(by)
	}
	c.setAlarm()
	return nil
}

func (c *Conn) SetWriteDeadline(by time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.writeBy = by; c.poller == nil {
		return c.file.SetWriteDeadline(by)
	}
	if hasPassed(by) {
		c.unpark()
	}
	return nil
}

func hasPassed(deadline time.Time) bool { return !deadline.IsZero() && time.Until(deadline) <= 0 }
