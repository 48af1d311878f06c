package lean

import (
	"net"
	"sync"
	"time"
)

// returns is the listener through which net/http gets connections back.
type returns struct {
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newReturns() *returns { return &returns{conns: make(chan net.Conn), closed: make(chan struct{})} }

// give takes the bytes that have been read from the connection and not used.
func (r *returns) give(c net.Conn, unused []byte) {
	_ = c.SetDeadline(time.Time{}) // If the connection is broken, its next read says so.
	select {
	case r.conns <- &returned{c, unused}:
	case <-r.closed:
		_ = c.Close()
	}
}

func (r *returns) Accept() (net.Conn, error) {
	select {
	case c := <-r.conns:
		return c, nil
	case <-r.closed:
		return nil, net.ErrClosed
	}
}

func (r *returns) Close() error {
	r.once.Do(func() { close(r.closed) })
	return nil
}

func (r *returns) Addr() net.Addr { return &net.UnixAddr{Net: "pipe", Name: "lean"} }

// returned is a connection with some bytes put back.
type returned struct {
	net.Conn
	ahead []byte
}

func (r *returned) Read(into []byte) (int, error) {
	if len(r.ahead) == 0 {
		r.ahead = nil
		return r.Conn.Read(into)
	}
	n := copy(into, r.ahead)
	r.ahead = r.ahead[n:]
	return n, nil
}

// CloseWrite lets net/http's last answer arrive though the request is still coming.
func (r *returned) CloseWrite() error {
	if half, ok := r.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

func unwrap(c net.Conn) (raw net.Conn, ahead []byte) {
	if r, is := c.(*returned); is {
		return r.Conn, r.ahead
	}
	return c, nil
}
