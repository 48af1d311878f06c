// Package transporttest gives tests real Nets on loopback, and the means to cut, stop and restart them.
package transporttest

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
)

// ClusterID is the cluster that every Net of a Mesh belongs to.
const ClusterID = "test-cluster"

// Mesh is a set of nodes, numbered from 1, that can all reach each other until told otherwise.
type Mesh struct {
	nodes map[uint32]*node

	mu      sync.Mutex    // also guards the nodes' fields
	changed chan struct{} // closed and replaced whenever a node is healed
	noDials atomic.Bool
	atEase  atomic.Bool
}

type node struct {
	// The port stays bound while the node is stopped, so that no other test can take it meanwhile.
	dial    func(context.Context) (net.Conn, error)
	net     *transport.Net
	conns   map[net.Conn]struct{} // accepted, and not links, which the Net closes by itself
	broken  func(node uint32)
	cut     bool
	deaf    bool
	stopped bool
}

// New starts nodes 1 to n as incarnation 1, and stops them when the test ends.
func New(t testing.TB, nodes int) *Mesh {
	t.Helper()
	return start(t, nodes, func(n *node) net.Listener {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		n.dial = func(ctx context.Context) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
		}
		return listener
	})
}

func start(t testing.TB, nodes int, listen func(*node) net.Listener) *Mesh {
	m := &Mesh{nodes: map[uint32]*node{}, changed: make(chan struct{})}
	for id := uint32(1); id <= uint32(nodes); id++ {
		m.nodes[id] = &node{conns: map[net.Conn]struct{}{}}
	}
	for id, n := range m.nodes {
		listener := listen(n)
		n.net = m.newNet(transport.Peer{Node: id, Incarnation: 1})
		server := &http.Server{
			Handler:   http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { m.Net(id).ServeHTTP(w, r) }),
			ConnState: func(conn net.Conn, state http.ConnState) { m.track(n, conn, state) },
		}
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() {
			m.Stop(id)
			_ = server.Close()
		})
	}
	return m
}

func (m *Mesh) newNet(self transport.Peer) *transport.Net {
	return transport.New(transport.Config{
		ClusterID: ClusterID,
		Self:      self,
		Strain: func() float64 {
			if m.atEase.Load() {
				return 0
			}
			return 1
		},
		// The dialler needs to know which node it joins, so a node's number stands for its address.
		Address: func(node uint32) (string, bool) { return strconv.Itoa(int(node)), m.nodes[node] != nil },
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			to, err := strconv.Atoi(address)
			if err != nil {
				return nil, err
			}
			return m.dial(ctx, m.nodes[self.Node], m.nodes[uint32(to)])
		},
		Broken: func(peer uint32) {
			m.mu.Lock()
			broken := m.nodes[self.Node].broken
			m.mu.Unlock()
			if broken != nil {
				broken(peer)
			}
		},
	})
}

func (m *Mesh) track(n *node, conn net.Conn, state http.ConnState) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch state {
	case http.StateNew:
		n.conns[conn] = struct{}{}
	case http.StateHijacked, http.StateClosed:
		delete(n.conns, conn)
	}
}

// Net returns the node's newest Net.
func (m *Mesh) Net(node uint32) *transport.Net {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.nodes[node].net
}

// OnBroken sets the node's transport.Config.Broken, for this Net and later ones.
func (m *Mesh) OnBroken(node uint32, broken func(peer uint32)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.nodes[node].broken = broken
}

// Cut parts the node from all others in silence: no byte passes and nobody is told. As with TCP, what
// was sent meanwhile arrives after Heal, unless the connection has been given up.
func (m *Mesh) Cut(node uint32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.nodes[node].cut = true
}

// Deafen is Cut for just the bytes that go to the node.
func (m *Mesh) Deafen(node uint32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.nodes[node].deaf = true
}

// Heal undoes Cut and Deafen.
func (m *Mesh) Heal(node uint32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.nodes[node].cut, m.nodes[node].deaf = false, false
	close(m.changed)
	m.changed = make(chan struct{})
}

// Stop closes the node's Net and its connections, and refuses new ones.
func (m *Mesh) Stop(node uint32) {
	m.mu.Lock()
	n := m.nodes[node]
	n.stopped = true
	for conn := range n.conns {
		_ = conn.Close()
	}
	current := n.net
	m.mu.Unlock()
	current.Close()
}

// Restart stops the node if it is running, and starts a new Net, with no handlers, on the same address.
func (m *Mesh) Restart(node, incarnation uint32) *transport.Net {
	m.Stop(node)
	restarted := m.newNet(transport.Peer{Node: node, Incarnation: incarnation})
	m.mu.Lock()
	defer m.mu.Unlock()
	m.nodes[node].net, m.nodes[node].stopped = restarted, false
	return restarted
}

// StopDials leaves every connection as it is, and lets no new one be made.
func (m *Mesh) StopDials() { m.noDials.Store(true) }

// SpareCores has every node find, at its next measure, that it is under no strain. Until then they are under the most.
func (m *Mesh) SpareCores() { m.atEase.Store(true) }

func (m *Mesh) dial(ctx context.Context, from, to *node) (net.Conn, error) {
	if m.noDials.Load() {
		return nil, net.ErrClosed
	}
	if !m.awaitPath(from, to, ctx.Done()) {
		return nil, ctx.Err()
	}
	m.mu.Lock()
	stopped := to.stopped
	m.mu.Unlock()
	if stopped {
		return nil, errors.New("connection refused")
	}
	conn, err := to.dial(ctx)
	if err != nil {
		return nil, err
	}
	return &cuttableConn{Conn: conn, mesh: m, from: from, to: to, closed: make(chan struct{})}, nil
}

// awaitPath waits until bytes pass from a to b, and reports false if giveUp came first.
func (m *Mesh) awaitPath(a, b *node, giveUp <-chan struct{}) bool {
	for {
		m.mu.Lock()
		open, changed := !a.cut && !b.cut && !b.deaf, m.changed
		m.mu.Unlock()
		if open {
			return true
		}
		select {
		case <-changed:
		case <-giveUp:
			return false
		}
	}
}

// cuttableConn is the dialler's end of a connection. It holds back both directions during a cut.
type cuttableConn struct {
	net.Conn
	mesh     *Mesh
	from, to *node
	closed   chan struct{}
	once     sync.Once
}

func (c *cuttableConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if !c.mesh.awaitPath(c.to, c.from, c.closed) {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *cuttableConn) Write(p []byte) (int, error) {
	if !c.mesh.awaitPath(c.from, c.to, c.closed) {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(p)
}

func (c *cuttableConn) Close() error {
	c.once.Do(func() { close(c.closed) })
	return c.Conn.Close()
}
