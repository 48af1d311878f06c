// Package network is the simulation's TCP: connections in memory, whose bytes take simulated time.
//
// It promises what TCP does: bytes arrive in order or not at all, a writer waits for a reader that lags, the end of a
// process closes or resets its connections, and a machine without power says nothing. Cuts and delays are laid over
// it by lab/rig. It takes no locks, since the simulation runs one goroutine at a time.
package network

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"syscall"
	"time"
)

// These are Linux's times, with the keep-alive probes that Go turns on.
const (
	dialLimit   = 127 * time.Second
	probeEvery  = 15 * time.Second
	probesLimit = 150 * time.Second
	maxBacklog  = 4096
)

// Carry is called with each write, or with nil for a connection's start or end. It returns how long that is on its way.
type Carry func(from, to string, data []byte) time.Duration

// Network joins hosts.
type Network struct {
	carry       Carry
	bufferBytes int
	hosts       map[string]*Host
}

// New returns a network in which a connection holds up to bufferBytes each way.
func New(carry Carry, bufferBytes int) *Network {
	return &Network{carry: carry, bufferBytes: bufferBytes, hosts: map[string]*Host{}}
}

// Host is a machine with one address.
type Host struct {
	network  *Network
	address  address
	listener *listener
	conns    []*conn
	// booted is nil while the host has power.
	booted chan struct{}
}

type address string

func (address) Network() string  { return "tcp" }
func (a address) String() string { return string(a) }

// Add returns a host that has power, and does not listen yet.
func (n *Network) Add(at string) *Host {
	n.hosts[at] = &Host{network: n, address: address(at)}
	return n.hosts[at]
}

func failure(op string, err error) error { return &net.OpError{Op: op, Net: "tcp", Err: err} }

// Dial succeeds once the other host has queued the connection, whether or not its process runs.
func (h *Host) Dial(ctx context.Context, to string) (net.Conn, error) {
	other := h.network.hosts[to]
	if other == nil {
		return nil, failure("dial", syscall.EHOSTUNREACH)
	}
	answer, limit := time.After(2*h.network.carry(string(h.address), to, nil)), time.After(dialLimit)
	for answer != nil || other.booted != nil {
		select {
		case <-answer:
			answer = nil
		case <-other.booted:
		case <-limit:
			return nil, failure("dial", syscall.ETIMEDOUT)
		case <-ctx.Done():
			return nil, failure("dial", ctx.Err())
		}
	}
	if other.listener == nil || len(other.listener.backlog) == maxBacklog {
		return nil, failure("dial", syscall.ECONNREFUSED)
	}
	near, far := newConn(h), newConn(other)
	near.peer, far.peer = far, near
	other.listener.backlog <- far
	return near, nil
}

// Listen gives the host power, if it had none. Those who still have connections to it learn so with their next probe.
func (h *Host) Listen() net.Listener {
	if h.booted != nil {
		close(h.booted)
		for _, c := range h.conns {
			c.peer.endAt(time.Now().Add(rand.N(probeEvery)), syscall.ECONNRESET)
		}
		h.booted, h.conns = nil, nil
	}
	h.listener = &listener{host: h, backlog: make(chan *conn, maxBacklog), closed: make(chan struct{})}
	return h.listener
}

// Hangup is what the end of a process does to its sockets.
func (h *Host) Hangup() {
	if h.listener != nil {
		_ = h.listener.Close()
	}
	for _, c := range slices.Clone(h.conns) {
		_ = c.Close()
	}
}

// PowerOff ends the host's sockets without a word. What it was still sending may be cut short.
func (h *Host) PowerOff() {
	if h.booted == nil {
		h.booted, h.listener = make(chan struct{}), nil
	}
	for _, c := range h.conns {
		c.closed = true
		c.peer.dropLate()
		c.peer.endAt(time.Now().Add(probesLimit), syscall.ETIMEDOUT)
	}
}

type listener struct {
	host    *Host
	backlog chan *conn
	closed  chan struct{}
}

func (l *listener) Addr() net.Addr { return l.host.address }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.backlog:
		return c, nil
	case <-l.closed:
		return nil, failure("accept", net.ErrClosed)
	}
}

func (l *listener) Close() error {
	if l.host.listener != l {
		return failure("close", net.ErrClosed)
	}
	l.host.listener = nil
	close(l.closed)
	for len(l.backlog) > 0 {
		_ = (<-l.backlog).Close()
	}
	return nil
}
