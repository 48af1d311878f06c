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
	"strings"
	"syscall"

	"github.com/tidewater-imaging/varve/internal/base/prefetch"
	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/internal/base/socket"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// usualHeadBytes is a generous guess at a request's head, without its path.
const usualHeadBytes = 512

// errSpoiled means that the gateway closed a connection, or spoke on it, while it was idle. A request written into it would be in doubt.
var errSpoiled = errors.New("the idle connection cannot be used")

// connection is one of the pool's.
type connection struct {
	net.Conn
	client *Client
	in     bufio.Reader
	// lastHead is the text of the last reply's.
	lastHead string
	// socket lies beneath any TLS.
	socket *socket.Conn
	raw    syscall.RawConn
	// gateway is a URL, and host and root are its parts.
	gateway, host, root string
	// used is set once it has been idle.
	used bool
	// usual is what follows the path in each request that is meant for that cluster. It begins in `room`.
	usual   []byte
	cluster *[]string
	room    [224]byte

	// These are made once, since each would be an allocation. interrupt closes the socket under whoever uses it.
	interrupt func()
	whenReady func(fd uintptr) bool

	// The request that is being sent. written is set if any of it may have left.
	text    []byte
	written bool
	err     error
}

func (c *Client) dial(ctx context.Context, gateway string) (*connection, error) {
	to, err := url.Parse(gateway)
	if err != nil {
		return nil, unsendable{err}
	}
	plain, err := c.own.DialContext(ctx, "tcp", net.JoinHostPort(to.Hostname(), cmp.Or(to.Port(), to.Scheme)))
	if err != nil {
		return nil, err
	}
	s := socket.New(plain)
	conn := &connection{Conn: s, client: c, socket: s, gateway: gateway, host: to.Host, root: to.EscapedPath()}
	conn.interrupt, conn.whenReady = func() { _ = s.Close() }, conn.writeIfQuiet
	conn.raw, _ = s.SyscallConn() // It never fails.
	if s.CoverPolling(); to.Scheme == "https" {
		config := c.own.TLSClientConfig.Clone()
		config.ServerName = to.Hostname()
		secured := tls.Client(s, config)
		if err := secured.HandshakeContext(ctx); err != nil {
			_ = s.Close()
			return nil, err
		}
		conn.Conn = secured
		s.CoverTLS(secured)
	}
	conn.in.Reset(conn.Conn)
	return conn, nil
}

// dialForUploads takes the place of net/http's own TLS, which makes a system call for each 16 KiB, and so wakes the gateway as often (journal 252).
func (p *pool) dialForUploads(ctx context.Context, network, address string) (net.Conn, error) {
	plain, err := p.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	config := p.TLSClientConfig.Clone()
	config.ServerName, _, _ = net.SplitHostPort(address) // It has just been dialled.
	ctx, cancel := context.WithTimeout(ctx, p.TLSHandshakeTimeout)
	defer cancel()
	return socket.Client(ctx, plain, config)
}

// send writes a request, unless the connection is spoiled.
func (c *connection) send(m *message) error {
	if c.written = false; c.usual == nil || c.cluster != m.cluster {
		if err := c.meanFor(m.cluster); err != nil {
			return err
		}
	}
	buffer := recycle.Get(usualHeadBytes + len(m.path) + len(m.body))
	c.text, c.err = c.appendRequest(buffer[:0], m), nil
	if !c.used {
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
func (c *connection) writeIfQuiet(fd uintptr) (done bool) {
	switch prefetch.Object(c); {
	case c.written:
		prefetch.Callers()
		prefetch.Object(c.client)
		c.socket.Prefetch()
		return true
	case socket.IsQuiet(fd):
		c.write()
	default:
		c.err = errSpoiled
	}
	return c.err != nil
}

// hasSpoken reports whether some of an answer has come, and is yet to be read. It may be called while another goroutine waits for that.
func (c *connection) hasSpoken() (spoken bool) {
	_ = c.raw.Control(func(fd uintptr) { spoken = socket.HasBytes(fd) }) // One that is closed has not.
	return spoken
}

func (c *connection) write() {
	_, c.err = c.Write(c.text)
	recycle.Put(c.text)
	c.text, c.written = nil, true
}

func (c *connection) meanFor(cluster *[]string) error {
	var fs fields
	fs.add("Host", c.host)
	if fs.add("Authorization", c.client.own.authorization); cluster != nil {
		fs.add(varvepb.HeaderCluster, (*cluster)[0])
	}
	if err := fs.check(); err != nil {
		return err
	}
	c.usual, c.cluster = fs.appendTo(append(c.room[:0], " HTTP/1.1\r\n"...)), cluster
	return nil
}

func (c *connection) appendRequest(text []byte, m *message) []byte {
	text = append(append(append(append(text, m.method...), ' '), c.root...), m.path...)
	text = m.fields.appendTo(append(text, c.usual...))
	if m.method == http.MethodPost {
		text = append(strconv.AppendInt(append(text, "Content-Length: "...), int64(len(m.body)), 10), "\r\n"...)
	}
	return append(append(text, "\r\n"...), m.body...)
}

func (fs *fields) check() error {
	for _, f := range fs.all() {
		if strings.Contains(f.value, "\r") || strings.Contains(f.value, "\n") {
			return errors.New("the header " + f.name + " holds a line break")
		}
	}
	return nil
}

func (fs *fields) appendTo(text []byte) []byte {
	for _, f := range fs.all() {
		text = append(append(append(append(text, f.name...), ": "...), f.value...), "\r\n"...)
	}
	return text
}
