package node

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
)

const maxConnections = 64 << 10

// connections is a listener that leaves half of the process's file descriptors to its disks and its own calls. The connection that has
// been idle longest makes room for the next. Clients' requests may use only three quarters, so that a node can always get in.
type connections struct {
	net.Listener
	began time.Time
	limit atomic.Int64
	busy  atomic.Int64

	mu   sync.Mutex
	open map[*connection]struct{}
}

type connection struct {
	net.Conn
	of *connections
	// idleSince counts from the listener's start. It is inUse during a request, and for good once a node has called.
	idleSince atomic.Int64
}

const inUse = -1

func limitConnections(listener net.Listener) *connections {
	return &connections{Listener: listener, began: time.Now(), open: map[*connection]struct{}{}}
}

func (l *connections) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	// The limit of a process can be changed while it runs.
	l.limit.Store(int64(min(maxFiles()/2, maxConnections)))
	for idle := l.surplus(); idle != nil; idle = l.surplus() {
		_ = idle.Close()
	}
	c := &connection{Conn: raw, of: l}
	c.rest()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open[c] = struct{}{}
	return c, nil
}

// surplus returns the connection to close before one more is taken, or nil.
func (l *connections) surplus() (idlest *connection) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if int64(len(l.open)) < l.limit.Load() {
		return nil
	}
	var earliest int64
	for c := range l.open {
		if since := c.idleSince.Load(); since != inUse && (idlest == nil || since < earliest) {
			idlest, earliest = c, since
		}
	}
	return idlest
}

func (c *connection) rest() { c.idleSince.Store(int64(time.Since(c.of.began))) }

func (c *connection) Close() error {
	c.of.mu.Lock()
	delete(c.of.open, c)
	c.of.mu.Unlock()
	return c.Conn.Close()
}

// CloseWrite lets a server's last answer arrive though the request is still coming.
func (c *connection) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

type connectionKey struct{}

// withConnection is an http.Server's ConnContext.
func withConnection(ctx context.Context, c net.Conn) context.Context {
	ctx = trust.WithConn(ctx, c)
	if secured, is := c.(*trust.Conn); is {
		c = secured.Conn
	}
	return context.WithValue(ctx, connectionKey{}, c)
}

// useConnection keeps a request's connection from being closed as idle. Whoever reaches /peer/ here has been found to be a node.
func useConnection(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c, counted := r.Context().Value(connectionKey{}).(*connection)
		if counted {
			c.idleSince.Store(inUse)
		}
		if counted && (!strings.HasPrefix(r.URL.Path, "/peer/") || forS3(r)) {
			defer c.rest()
			defer c.of.busy.Add(-1)
			if c.of.busy.Add(1) > c.of.limit.Load()*3/4 {
				w.Header().Set("Connection", "close")
				refuse(w, r, errs.New(errs.Overloaded, "this node has too many requests under way; nothing was applied"))
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}
