package client

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// maxPooledBody fits a socket's buffer, so it is written whether or not the gateway reads it before it refuses.
const maxPooledBody = 64 << 10

// pool makes small requests on the caller's goroutine, with one write each. net/http passes each through two more
// goroutines, which costs more than all else that the client does (journal 61). Uploads are left to it.
type pool struct {
	*http.Transport
	// scratch holds *[]byte.
	scratch sync.Pool

	mu sync.Mutex
	// idle has the one that was used last at its end.
	idle []*connection
}

type connection struct {
	net.Conn
	// socket lies beneath any TLS.
	socket       net.Conn
	in           *bufio.Reader
	scheme, host string
	used         time.Time
}

func (p *pool) RoundTrip(r *http.Request) (*http.Response, error) {
	if !canPeek || r.Body != nil && (r.GetBody == nil || r.ContentLength > maxPooledBody) || r.Header["Expect"] != nil {
		return p.Transport.RoundTrip(r)
	}
	trace := httptrace.ContextClientTrace(r.Context())
	if trace != nil && trace.GetConn != nil {
		trace.GetConn(r.URL.Host)
	}
	text, _ := p.scratch.Get().(*[]byte)
	text = cmp.Or(text, new([]byte))
	defer p.scratch.Put(text)
	var err error
	if *text, err = appendRequest((*text)[:0], r); err != nil {
		return nil, err
	}
	c, err := p.take(r.Context(), r.URL)
	if err != nil {
		return nil, err
	}
	if trace != nil && trace.GotConn != nil {
		trace.GotConn(httptrace.GotConnInfo{Conn: c})
	}
	return p.exchange(c, r, *text, trace)
}

func appendRequest(text []byte, r *http.Request) ([]byte, error) {
	line := func(parts ...string) {
		for _, part := range parts {
			text = append(text, part...)
		}
		text = append(text, "\r\n"...)
	}
	line(r.Method, " ", r.URL.RequestURI(), " HTTP/1.1\r\nHost: ", r.URL.Host)
	for name, values := range r.Header {
		for _, value := range values {
			if strings.ContainsAny(value, "\r\n") {
				return text, errors.New("the header " + name + " holds a line break")
			}
			line(name, ": ", value)
		}
	}
	if r.Method == http.MethodPost {
		line("Content-Length: ", strconv.FormatInt(r.ContentLength, 10))
	}
	if line(); r.Body == nil {
		return text, nil
	}
	head, size := len(text), int(r.ContentLength)
	text = slices.Grow(text, size)[:head+size]
	_, err := io.ReadFull(r.Body, text[head:])
	return text, err
}

func (p *pool) exchange(c *connection, r *http.Request, text []byte, trace *httptrace.ClientTrace) (response *http.Response, err error) {
	body := &pooledBody{pool: p, conn: c, keep: context.AfterFunc(r.Context(), func() { _ = c.socket.Close() })}
	_, err = c.Write(text)
	for err == nil && (response == nil || response.StatusCode < http.StatusOK) {
		response, err = http.ReadResponse(c.in, r) //nolint:bodyclose // An interim reply has none.
		if err == nil && response.StatusCode < http.StatusOK && trace != nil && trace.Got1xxResponse != nil {
			err = trace.Got1xxResponse(response.StatusCode, nil)
		}
	}
	if err != nil {
		_ = body.Close()
		return nil, err
	}
	body.Reader, body.ended, body.last = response.Body, response.Body == http.NoBody, response.Close
	response.Body = body
	return response, nil
}

// pooledBody gives its connection back if it is closed at its end.
type pooledBody struct {
	io.Reader
	pool *pool
	conn *connection
	// keep reports whether the context has left the connection open, and will.
	keep        func() bool
	ended, last bool
}

func (b *pooledBody) Read(into []byte) (int, error) {
	if b.conn == nil {
		return 0, net.ErrClosed
	}
	n, err := b.Reader.Read(into)
	b.ended = err == io.EOF
	return n, err
}

func (b *pooledBody) Close() error {
	c := b.conn
	if b.conn = nil; c == nil {
		return nil
	}
	if b.keep() && b.ended && !b.last && c.in.Buffered() == 0 {
		b.pool.put(c)
		return nil
	}
	return c.socket.Close()
}

// take passes over connections that the gateway has closed, since a request written into one would be in doubt.
func (p *pool) take(ctx context.Context, to *url.URL) (*connection, error) {
	for c := p.takeIdle(to); c != nil; c = p.takeIdle(to) {
		if time.Since(c.used) < p.IdleConnTimeout && isQuiet(c.socket) {
			return c, nil
		}
		_ = c.socket.Close()
	}
	socket, err := p.DialContext(ctx, "tcp", net.JoinHostPort(to.Hostname(), cmp.Or(to.Port(), to.Scheme)))
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: socket, socket: socket, scheme: to.Scheme, host: to.Host}
	if to.Scheme == "https" {
		config := p.TLSClientConfig.Clone()
		config.ServerName = to.Hostname()
		secured := tls.Client(socket, config)
		if err := secured.HandshakeContext(ctx); err != nil {
			_ = socket.Close()
			return nil, err
		}
		c.Conn = secured
	}
	c.in = bufio.NewReader(c.Conn)
	return c, nil
}

func (p *pool) takeIdle(to *url.URL) *connection {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, c := range slices.Backward(p.idle) {
		if c.host == to.Host && c.scheme == to.Scheme {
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
