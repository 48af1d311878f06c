package client

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"syscall"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/recycle"
)

// usualHeadBytes is a generous guess at a request's head, without its path.
const usualHeadBytes = 512

// errSpoiled means that the gateway closed a connection, or spoke on it, while it was idle. A request written into it would be in doubt.
var errSpoiled = errors.New("the idle connection cannot be used")

// connection is one of the pool's.
type connection struct {
	net.Conn
	in *bufio.Reader
	// socket lies beneath any TLS.
	socket net.Conn
	raw    syscall.RawConn
	// gateway is a URL, and host and root are its parts.
	gateway, host, root string
	// used is zero until it has been idle.
	used time.Time

	// These are made once, since each would be an allocation. interrupt closes the socket under whoever uses it.
	interrupt func()
	whenReady func(socket uintptr) bool

	// The request that is being sent. written is set if any of it may have left.
	text    []byte
	written bool
	err     error
}

func dial(ctx context.Context, like *http.Transport, gateway string) (*connection, error) {
	to, err := url.Parse(gateway)
	if err != nil {
		return nil, unsendable{err}
	}
	socket, err := like.DialContext(ctx, "tcp", net.JoinHostPort(to.Hostname(), cmp.Or(to.Port(), to.Scheme)))
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: socket, socket: socket, gateway: gateway, host: to.Host, root: to.EscapedPath()}
	c.interrupt, c.whenReady = func() { _ = socket.Close() }, c.writeIfQuiet
	if c.raw, err = socket.(syscall.Conn).SyscallConn(); err != nil {
		_ = socket.Close()
		return nil, err
	}
	if to.Scheme == "https" {
		config := like.TLSClientConfig.Clone()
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

// send writes a request, unless the connection is spoiled.
func (c *connection) send(m *message) error {
	buffer := recycle.Get(usualHeadBytes + len(m.path) + len(m.body))
	c.text, c.written, c.err = c.appendRequest(buffer[:0], m), false, nil
	if c.used.IsZero() {
		c.write()
		return c.err
	}
	if err := c.raw.Read(c.whenReady); err != nil {
		return err
	}
	return c.err
}

// writeIfQuiet has Go wait for the answer once it has written, and is then called again. So the read that finds the socket
// quiet also stands for the one that Go would try in vain before it waits.
func (c *connection) writeIfQuiet(socket uintptr) (done bool) {
	switch {
	case c.written:
		return true
	case isQuiet(socket):
		c.write()
	default:
		c.err = errSpoiled
	}
	return c.err != nil
}

// hasSpoken reports whether some of an answer has come, and is yet to be read. It may be called while another goroutine waits for that.
func (c *connection) hasSpoken() (spoken bool) {
	_ = c.raw.Control(func(socket uintptr) { spoken = hasBytes(socket) }) // One that is closed has not.
	return spoken
}

func (c *connection) write() {
	_, c.err = c.Write(c.text)
	recycle.Put(c.text)
	c.text, c.written = nil, true
}

func (c *connection) appendRequest(text []byte, m *message) []byte {
	line := func(parts ...string) {
		for _, part := range parts {
			text = append(text, part...)
		}
		text = append(text, "\r\n"...)
	}
	line(m.method, " ", c.root, m.path, " HTTP/1.1\r\nHost: ", c.host)
	for _, f := range m.fields.all() {
		line(f.name, ": ", f.value)
	}
	if m.method == http.MethodPost {
		text = strconv.AppendInt(append(text, "Content-Length: "...), int64(len(m.body)), 10)
		line()
	}
	line()
	return append(text, m.body...)
}
