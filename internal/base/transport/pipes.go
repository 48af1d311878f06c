package transport

import (
	"context"
	"net"
	"net/http"
	"sync"
)

// pipeServer serves HTTP over pipes in memory. A node reaches itself through one, so that it touches
// no socket and yet runs the same code, with the same promises, as for any other peer.
type pipeServer struct {
	server *http.Server
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func servePipes(h http.Handler) *pipeServer {
	p := &pipeServer{server: &http.Server{Handler: h}, conns: make(chan net.Conn), closed: make(chan struct{})}
	go func() { _ = p.server.Serve(p) }() // it fails only by being shut down
	return p
}

func (p *pipeServer) dial(ctx context.Context) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case p.conns <- far:
		return near, nil
	case <-p.closed:
		return nil, errClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p *pipeServer) shutDown() { _ = p.server.Close() }

// Accept, Close and Addr make it a net.Listener.
func (p *pipeServer) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *pipeServer) Close() error {
	p.once.Do(func() { close(p.closed) })
	return nil
}

func (p *pipeServer) Addr() net.Addr { return &net.UnixAddr{Net: "pipe", Name: "self"} }
