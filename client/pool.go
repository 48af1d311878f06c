package client

import (
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

// maxPooledBody fits a socket's buffer, so it is written whether or not the gateway reads it before it refuses.
const maxPooledBody = 64 << 10

// pool makes small requests on the caller's goroutine, with one write each. net/http passes each through two more
// goroutines, which costs more than all else that the client does (journal 61). Uploads are left to it.
type pool struct {
	// Transport has the settings, and makes the requests that do not fit the pool.
	*http.Transport

	mu sync.Mutex
	// idle has the one that was used last at its end.
	idle []*connection
}

// fitsPool leaves a path that is yet to be escaped to net/http.
func fitsPool(m *message) bool {
	return canPeek && len(m.body) <= maxPooledBody && isPrintable(m.path) && !strings.Contains(m.path, " ")
}

func (p *pool) send(w *watchdog, m *message) (*incoming, error) {
	w.unsent.Store(true)
	for _, f := range m.fields.all() {
		if strings.Contains(f.value, "\r") || strings.Contains(f.value, "\n") {
			return nil, errors.New("the header " + f.name + " holds a line break")
		}
	}
	for {
		c, err := p.take(w)
		if err != nil {
			return nil, err
		}
		a := &incoming{pooled: pooledBody{pool: p, conn: c, watchdog: w}}
		a.body = &a.pooled
		w.hold(c)
		err = c.send(m)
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
			if a.head, b.plain = readPlainHead(b.conn.in); b.plain {
				b.left, b.ended = a.length, a.length == 0
				return nil
			}
		}
		response, err := http.ReadResponse(b.conn.in, &http.Request{Method: method}) //nolint:bodyclose // That would read it to its end.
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
	for c := p.takeIdle(w.url); c != nil; c = p.takeIdle(w.url) {
		if time.Since(c.used) < p.IdleConnTimeout {
			return c, nil
		}
		_ = c.socket.Close()
	}
	w.setDialling(true)
	defer w.setDialling(false)
	return dial(w.context(), p.Transport, w.url)
}

func (p *pool) takeIdle(gateway string) *connection {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, c := range slices.Backward(p.idle) {
		if c.gateway == gateway {
			p.idle = slices.Delete(p.idle, i, i+1)
			return c
		}
	}
	return nil
}

func (p *pool) put(c *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c.used, p.idle = time.Now(), append(p.idle, c)
	for len(p.idle) > p.MaxIdleConns || c.used.Sub(p.idle[0].used) > p.IdleConnTimeout {
		_ = p.idle[0].socket.Close()
		p.idle = slices.Delete(p.idle, 0, 1)
	}
}

func (p *pool) CloseIdleConnections() {
	p.Transport.CloseIdleConnections()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.idle {
		_ = c.socket.Close()
	}
	p.idle = nil
}
