package transport

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	kindEcho = KindStore + iota
	kindTest
)

// pair is a caller and a server joined by pipes, in simulated time, so that tests can state the real
// time limits exactly. The fields between them spoil the network.
type pair struct {
	t              *testing.T
	caller, server *Net
	listener       atomic.Pointer[pipeServer] // what answers at the server's address; nil refuses
	dials, broken  atomic.Int64
	wrote          atomic.Int64 // bytes, by the caller
	writes         atomic.Int64
	silent         atomic.Bool // dials hang, and what the caller writes is lost
	stuck          atomic.Bool // the caller's writes block
	deaf           atomic.Bool // the caller's reads block
	flip           atomic.Bool // the caller's writes are damaged
	bytesPerSecond atomic.Int64

	mu    sync.Mutex
	conns []*faultyConn
}

func withPair(t *testing.T, test func(t *testing.T, p *pair)) {
	synctest.Test(t, func(t *testing.T) {
		p := &pair{t: t}
		p.server = p.newNet("c", Peer{2, 1})
		p.listen(p.server)
		p.caller = New(Config{
			ClusterID: "c", Self: Peer{1, 1}, Dial: p.dial,
			Address: func(node uint32) (string, bool) { return strconv.Itoa(int(node)), node == 2 },
			Broken:  func(uint32) { p.broken.Add(1) },
		})
		t.Cleanup(p.caller.Close)
		test(t, p)
	})
}

// newNet returns a Net that echoes, and that can dial only the caller.
func (p *pair) newNet(cluster string, self Peer) *Net {
	n := New(Config{
		ClusterID: cluster, Self: self,
		Address: func(node uint32) (string, bool) { return "caller", node == 1 },
		Dial:    func(ctx context.Context, _ string) (net.Conn, error) { return p.caller.local.dial(ctx) },
	})
	p.t.Cleanup(n.Close)
	n.Handle(kindEcho, echo)
	return n
}

func echo(_ Peer, request []byte, reply Reply) { reply(Raw(request), nil) }

func (p *pair) listen(h http.Handler) {
	listener := servePipes(h)
	p.t.Cleanup(listener.shutDown)
	p.listener.Store(listener)
}

func (p *pair) dial(ctx context.Context, _ string) (net.Conn, error) {
	p.dials.Add(1)
	if p.silent.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	listener := p.listener.Load()
	if listener == nil {
		return nil, errors.New("connection refused")
	}
	conn, err := listener.dial(ctx)
	if err != nil {
		return nil, err
	}
	c := &faultyConn{Conn: conn, pair: p, closed: make(chan struct{})}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.conns = append(p.conns, c)
	return c, nil
}

// reset breaks every connection.
func (p *pair) reset() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.conns {
		_ = c.Conn.Close()
	}
	p.conns = nil
}

type faultyConn struct {
	net.Conn
	pair   *pair
	closed chan struct{}
	once   sync.Once
}

func (c *faultyConn) wait(d time.Duration) error {
	select {
	case <-c.closed:
		return net.ErrClosed
	case <-time.After(d):
		return nil
	}
}

func (c *faultyConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	for c.pair.deaf.Load() {
		if err := c.wait(time.Millisecond); err != nil {
			return 0, err
		}
	}
	return n, err
}

func (c *faultyConn) Write(b []byte) (int, error) {
	p := c.pair
	p.writes.Add(1)
	p.wrote.Add(int64(len(b)))
	for p.stuck.Load() {
		if err := c.wait(time.Millisecond); err != nil {
			return 0, err
		}
	}
	if p.silent.Load() {
		return len(b), nil
	}
	if p.flip.Load() {
		b = append([]byte(nil), b...)
		b[len(b)-1] ^= 1
	}
	if rate := int(p.bytesPerSecond.Load()); rate > 0 {
		return c.trickle(b, rate)
	}
	return c.Conn.Write(b)
}

func (c *faultyConn) trickle(b []byte, bytesPerSecond int) (n int, err error) {
	for n < len(b) && err == nil {
		piece := b[n:min(n+bytesPerSecond/10, len(b))]
		if _, err = c.Conn.Write(piece); err == nil {
			n += len(piece)
			err = c.wait(100 * time.Millisecond)
		}
	}
	return n, err
}

func (c *faultyConn) Close() error {
	c.once.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

func (p *pair) call(kind Kind, m Message) ([]byte, error) {
	return p.caller.Call(p.t.Context(), p.server.Self(), Calls, kind, m)
}

// start makes a call with Go, and returns where its error will arrive.
func (p *pair) start(kind Kind, m Message, timeout time.Duration) chan error {
	ended := make(chan error, 2)
	p.caller.Go(p.server.Self(), Calls, kind, m, timeout, func(_ []byte, err error) { ended <- err })
	return ended
}

func (p *pair) connect() {
	p.t.Helper()
	if response, err := p.call(kindEcho, Raw("hello")); err != nil || string(response) != "hello" {
		p.t.Fatalf("an echo gave %q, %v", response, err)
	}
}

func wantNotSent(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, ErrNotSent) || errs.Code(err) != "" {
		t.Fatalf("got %v, want ErrNotSent", err)
	}
}

func wantInDoubt(t *testing.T, err error) {
	t.Helper()
	if err == nil || errors.Is(err, ErrNotSent) || errs.Code(err) != "" {
		t.Fatalf("got %v, want an error that leaves doubt", err)
	}
}

// within fails the test unless the condition comes to hold inside the limit.
func within(t *testing.T, limit time.Duration, what string, holds func() bool) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		held := holds()
		if time.Since(start) > limit {
			t.Fatalf("%s took over %v", what, limit)
		}
		if held {
			return
		}
	}
}
