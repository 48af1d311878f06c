package client

import (
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/prefetch"
	"github.com/tidewater-imaging/varve/internal/base/socket"
)

// maxPooledBody is less than a gateway reads of a body that it refuses, so the refusal is not lost.
const maxPooledBody = 192 << 10

// idleTimeout is shorter than a gateway's own limit: a write into a connection that is being closed is in doubt.
const idleTimeout = 50 * time.Second

// pool makes small requests on the caller's goroutine, with one write each. net/http passes each through two more
// goroutines, which costs more than all else that the client does (journal 61). Uploads are left to it.
type pool struct {
	// Transport has the settings, and makes the requests that do not fit the pool.
	*http.Transport

	authorization string
	maxIdle       int
	// last is the connection that the next request is likely to take.
	last atomic.Pointer[connection]

	mu sync.Mutex
	// idle has the one that was used last at its end. It begins in `room`.
	idle []idler
	room [3]idler
}

type idler struct {
	*connection
	gateway string
	since   time.Time
}

func (p *pool) open(config Config) {
	p.Transport, p.authorization, p.idle = newTransport(config), config.authorization(), p.room[:0]
	p.maxIdle = p.MaxIdleConns
}

// fitsPool leaves a path that is yet to be escaped to net/http.
func fitsPool(m *message) bool {
	return socket.Available && len(m.body) <= maxPooledBody && isPrintable(m.path) && !strings.Contains(m.path, " ")
}

func (p *pool) send(w *watchdog, m *message) (*incoming, error) {
	w.unsent.Store(true)
	if err := m.fields.check(); err != nil {
		return nil, err
	}
	for operation := w.of; ; {
		c, err := p.take(w)
		if err != nil {
			return nil, err
		}
		w.hold(c)
		err = c.send(m)
		prefetch.Object(w)
		prefetch.Object(operation)
		a := spentReplies.Get().(*incoming)
		a.body, a.pooled = &a.pooled, pooledBody{pool: p, conn: c, watchdog: w}
		if w.unsent.Store(!c.written); err == nil {
			err = a.readHead(m.method)
		}
		if err == nil {
			return a, nil
		}
		if a.close(); !errors.Is(err, errSpoiled) {
			return nil, err
		}
	}
}

// readHead passes over interim replies.
func (a *incoming) readHead(method string) error {
	b := &a.pooled
	for {
		if _, err := b.conn.in.Peek(1); err != nil {
			return cutShort(err)
		}
		if method != http.MethodHead {
			if a.head, b.plain = readPlainHead(&b.conn.in, &b.conn.lastHead); b.plain {
				b.left, b.ended = a.length, a.length == 0
				return nil
			}
		}
		response, err := http.ReadResponse(&b.conn.in, &http.Request{Method: method}) //nolint:bodyclose // That would read it to its end.
		if err != nil {
			return err
		}
		if response.StatusCode >= http.StatusOK {
			a.head, b.framed, b.ended, b.last = headOf(response), response.Body, response.Body == http.NoBody, response.Close
			return nil
		}
		b.watchdog.hearInterim(response.Header)
	}
}

func cutShort(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// pooledBody gives its connection back if it is closed at its end.
type pooledBody struct {
	pool     *pool
	conn     *connection
	watchdog *watchdog
	// A plain body has so many bytes left. Any other is framed by net/http.
	left               int64
	framed             io.Reader
	plain, ended, last bool
}

func (b *pooledBody) Read(into []byte) (n int, err error) {
	switch {
	case b.conn == nil:
		return 0, net.ErrClosed
	case !b.plain:
		n, err = b.framed.Read(into)
	case b.left > 0:
		n, err = b.conn.in.Read(into[:min(int64(len(into)), b.left)])
		b.left, err = b.left-int64(n), cutShort(err)
	}
	if b.plain && b.left == 0 {
		err = io.EOF
	}
	b.ended = err == io.EOF //nolint:errorlint // A wrapped one is not the end of the body.
	return n, err
}

// arrived reports whether the next Read is sure not to wait.
func (b *pooledBody) arrived() bool { return b.plain && b.conn != nil && b.conn.in.Buffered() > 0 }

func (b *pooledBody) Close() error {
	c := b.conn
	if b.conn = nil; c == nil {
		return nil
	}
	if b.watchdog.release() && b.ended && !b.last && c.in.Buffered() == 0 {
		b.pool.put(c)
		return nil
	}
	return c.socket.Close()
}

func (p *pool) take(w *watchdog) (*connection, error) {
	if c := p.takeIdle(w.url); c != nil {
		c.socket.Prefetch()
		return c, nil
	}
	w.setDialling(true)
	defer w.setDialling(false)
	return w.client.dial(w.context(), w.url)
}

// takeIdle makes room for a new connection if it finds none, so that a job never needs more descriptors than it may keep.
func (p *pool) takeIdle(gateway string) *connection {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.trim(p.maxIdle)
	for i, c := range slices.Backward(p.idle) {
		if c.gateway == gateway {
			p.idle = slices.Delete(p.idle, i, i+1)
			return c.connection
		}
	}
	p.trim(p.maxIdle - 1)
	return nil
}

func (p *pool) put(c *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.trim(p.maxIdle - 1)
	c.used, p.idle = true, append(p.idle, idler{c, c.gateway, time.Now()})
	p.last.Store(c)
}

// trim closes all but so many, and those that have been idle for too long.
func (p *pool) trim(keep int) {
	for len(p.idle) > keep || len(p.idle) > 0 && time.Since(p.idle[0].since) >= idleTimeout {
		_ = p.idle[0].socket.Close()
		p.idle = slices.Delete(p.idle, 0, 1)
	}
}

func (p *pool) CloseIdleConnections() {
	p.Transport.CloseIdleConnections()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.trim(0)
}
