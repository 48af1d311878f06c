package trust

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/tidewater-imaging/varve/internal/base/socket"
)

// handshakeRecord is the first byte of TLS, and of no HTTP request.
const handshakeRecord = 0x16

// Port is how a node receives connections. Nodes, clients with TLS and clients without all come to the same address.
type Port struct {
	identity   *Identity
	strangers  *strangers
	handshakes *handshakes
	// config is for once the node has joined a cluster. Before that, no session may be kept to be resumed.
	config, before *tls.Config
	joined         atomic.Bool
	// links has, for each open connection from a node, the certificates that it showed.
	links sync.Map
}

// Port returns a port that shows clients the operator's certificate, or the identity's own if that is nil.
func (id *Identity) Port(operator *OperatorCertificate) *Port {
	paced := new(handshakes)
	config := &tls.Config{
		MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1"}, DynamicRecordSizingDisabled: true,
		GetCertificate: id.clientsCertificate,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if hello.ServerName == peerName {
				return id.peers, nil
			}
			return nil, paced.await(hello.Conn)
		},
	}
	if operator != nil {
		config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return operator.get(), nil }
	}
	p := &Port{identity: id, strangers: newStrangers(), handshakes: paced, config: config, before: config.Clone()}
	p.before.SessionTicketsDisabled = true
	p.joined.Store(operator != nil) // An operator's certificate says nothing of the cluster.
	return p
}

// Listener wraps a listener, whose connections are then of the type *Conn.
func (p *Port) Listener(plain net.Listener) net.Listener { return listener{plain, p} }

type listener struct {
	net.Listener
	port *Port
}

func (l listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: raw, port: l.port}
	l.port.strangers.admit(c)
	return c, nil
}

// Conn is a connection to a Port. Its first read finds out whether it speaks TLS, under that read's deadline.
type Conn struct {
	net.Conn
	port *Port

	opening sync.Once
	inner   io.ReadWriter
	failure error
	tls     atomic.Pointer[socket.Encrypted]
	peer    bool
	// unplaced says that its handshake began before the port's Join.
	unplaced bool
	// known is set once it is no stranger.
	known atomic.Bool
}

func (c *Conn) open() {
	s, first := socket.NewGathering(c.Conn), make([]byte, 1)
	if _, c.failure = io.ReadFull(c.Conn, first); c.failure != nil {
		return
	}
	if first[0] != handshakeRecord {
		c.inner = plain{c.Conn, &first}
		return
	}
	config := c.port.config
	if c.unplaced = !c.port.joined.Load(); c.unplaced {
		config = c.port.before
	}
	s.Unread(first)
	e := socket.Server(s, config)
	if c.failure = e.Handshake(); c.failure != nil {
		c.failure = &net.OpError{Op: "read", Net: "tls", Err: c.failure}
		return
	}
	// Only the config for peers asks for a certificate, and it has checked it.
	if c.peer = len(e.ConnectionState().PeerCertificates) > 0; c.peer {
		e.Abrupt.Store(true)
		c.Vouch()
		c.port.links.Store(c, e.ConnectionState().PeerCertificates)
		// The ring may have given its token up during the handshake, and before it was listed.
		c.failure = c.port.identity.ring.verifyPeer(e.ConnectionState())
	}
	if d := s.Descriptor(); d != nil && !c.peer {
		d.CoverTLS(e.Conn)
		d.Footprint.Add(e, "socket")
		d.Footprint.Add(c, "Conn")
	}
	c.inner = e
	c.tls.Store(e)
}

// plain gives back the byte that was looked at.
type plain struct {
	net.Conn
	first *[]byte
}

func (p plain) Read(into []byte) (int, error) {
	if n := copy(into, *p.first); n > 0 {
		*p.first = nil
		return n, nil
	}
	return p.Conn.Read(into)
}

func (c *Conn) Read(into []byte) (int, error) {
	if c.opening.Do(c.open); c.failure != nil {
		return 0, c.failure
	}
	return c.inner.Read(into)
}

func (c *Conn) Write(data []byte) (int, error) {
	if c.opening.Do(c.open); c.failure != nil {
		return 0, c.failure
	}
	if !c.known.Load() {
		c.port.strangers.serve(c)
	}
	return c.inner.Write(data)
}

// Offerer returns the connection's way to write without waiting, or nil. See socket.Encrypted.Offerer.
func (c *Conn) Offerer() func(data []byte) (whole bool) {
	if e := c.tls.Load(); e != nil {
		return e.Offerer()
	}
	return nil
}

// NetConn returns the connection beneath.
func (c *Conn) NetConn() net.Conn { return c.Conn }

// Close never waits for the first read.
func (c *Conn) Close() error {
	c.Vouch()
	c.port.links.Delete(c)
	if e := c.tls.Load(); e != nil {
		return e.Close()
	}
	return c.Conn.Close()
}

// CloseWrite lets a server's last answer arrive though the request is still coming.
func (c *Conn) CloseWrite() error {
	if half, ok := c.inner.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// Peer reports whether the other end has proved that it holds the token. Like Encrypted, it is known after the first read.
func (c *Conn) Peer() bool { return c != nil && c.peer }

// Encrypted reports whether the connection has TLS.
func (c *Conn) Encrypted() bool { return c != nil && c.tls.Load() != nil }

// Vouch says that the other end has shown a key, so that the connection is not closed to make room for others.
func (c *Conn) Vouch() {
	if c != nil && !c.known.Load() {
		c.known.Store(true)
		c.port.strangers.forget(c)
	}
}

type connKey struct{}

// WithConn is an http.Server's ConnContext.
func WithConn(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, c)
}

// ConnOf returns the connection that a request came on, or nil if that is not a Port's.
func ConnOf(ctx context.Context) *Conn {
	c, _ := ctx.Value(connKey{}).(*Conn)
	return c
}
