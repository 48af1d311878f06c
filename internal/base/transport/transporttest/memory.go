package transporttest

import (
	"context"
	"net"
	"runtime"
	"testing"
)

// InMemory is New without sockets, for a test on simulated time.
// It empties Pebble's pools around the test, since their channels may not pass into a bubble or out of it.
func InMemory(t testing.TB, nodes int) *Mesh {
	emptyPools := func() { runtime.GC(); runtime.GC() }
	emptyPools()
	t.Cleanup(emptyPools)
	return start(t, nodes, func(n *node) net.Listener {
		open, shut := context.WithCancel(context.Background())
		listener := &pipes{conns: make(chan net.Conn), closed: open.Done(), shut: shut}
		n.dial = listener.dial
		return listener
	})
}

type pipes struct {
	conns  chan net.Conn
	closed <-chan struct{}
	shut   func()
}

func (p *pipes) dial(context.Context) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case p.conns <- far:
		return near, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *pipes) Close() error   { p.shut(); return nil }
func (p *pipes) Addr() net.Addr { return &net.UnixAddr{Net: "pipe"} }
