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
	"github.com/tidewater-imaging/varve/internal/base/socket"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/doors/access"
)

const (
	maxConnections = 64 << 10
	// A key may have this many requests under way for each that there is still room for, so it leaves an eighth of what the others have left.
	requestsForEachFree = 7
	// This part of the connections is kept for keys that have nothing under way. Of maxConnections, that is one for each key that a cluster has room for.
	firstRequestsShare = 16
	// No connection makes room before it has had the time for its first request to come, or for its last reply to leave.
	timeToSpeak, timeToReply = 200 * time.Millisecond, 10 * time.Millisecond
	// One that has been idle for this long does so first, whoever has it.
	forsakenAfter = 2 * time.Second
)

// connections is a listener that leaves half of the process's file descriptors to its disks and its own calls. An idle connection of
// whoever has most makes room for the next. Clients' requests may use only three quarters, so that a node can always get in.
type connections struct {
	net.Listener
	began time.Time
	// keyed says that the cluster has keys. Without them there is nobody to keep room for.
	keyed bool
	limit atomic.Int64
	// admitting is held from the look at the counts until they are raised, so that no place is given twice.
	admitting sync.Mutex
	busy      atomic.Int64
	refused   atomic.Uint64
	// busyByKey has an *atomic.Int64 for each of the cluster's access keys that has been used.
	busyByKey sync.Map

	mu   sync.Mutex
	open map[*connection]struct{}
}

type connection struct {
	net.Conn
	of *connections
	// idleSince counts from the listener's start. It is inUse during a request that counts, and for good once a node has called.
	idleSince atomic.Int64
	// It belongs to the key that it last showed, which that one's count stands for, or else to its host.
	key   atomic.Pointer[atomic.Int64]
	host  string
	spoke atomic.Bool

	mu sync.Mutex
	// serving is set during a client's request, and `share` is where that counts once its key is known.
	serving bool
	share   *atomic.Int64
}

const inUse = -1

func limitConnections(listener net.Listener, keyed bool) *connections {
	return &connections{Listener: listener, began: time.Now(), keyed: keyed, open: map[*connection]struct{}{}}
}

func (l *connections) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	// The limit of a process can be changed while it runs.
	l.limit.Store(int64(min(maxFiles()/2, maxConnections)))
	l.makeRoom()
	host, _, _ := net.SplitHostPort(raw.RemoteAddr().String())
	if own := socket.New(raw); own != nil {
		raw = own
	}
	return l.admit(raw, host), nil
}

func (l *connections) admit(raw net.Conn, host string) *connection {
	c := &connection{Conn: raw, of: l, host: host}
	c.rest()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open[c] = struct{}{}
	return c
}

func (l *connections) makeRoom() {
	for idle := l.surplus(); idle != nil; idle = l.surplus() {
		if rested := idle.idleFor(); rested < timeToReply || rested < timeToSpeak && !idle.spoke.Load() {
			time.Sleep(timeToReply / 10) // Another may be the one by then.
		} else {
			_ = idle.Close()
		}
	}
}

// surplus returns the connection to close before one more is taken, or nil.
func (l *connections) surplus() *connection {
	l.mu.Lock()
	defer l.mu.Unlock()
	if int64(len(l.open)) < l.limit.Load() {
		return nil
	}
	all, byOwner := holding{}, map[owner]*holding{}
	for c := range l.open {
		of, since := c.owner(), c.idleSince.Load()
		if byOwner[of] == nil {
			byOwner[of] = &holding{}
		}
		byOwner[of].add(c, since)
		all.add(c, since)
	}
	if all.idlest == nil || all.idlest.idleFor() >= forsakenAfter {
		return all.idlest
	}
	most := &holding{}
	for _, h := range byOwner {
		if h.idlest != nil && (h.count > most.count || h.count == most.count && h.since < most.since) {
			most = h
		}
	}
	return most.idlest
}

type owner struct {
	key  *atomic.Int64
	host string
}

func (c *connection) owner() owner {
	if key := c.key.Load(); key != nil {
		return owner{key: key}
	}
	return owner{host: c.host}
}

// holding sums up some connections. Its idlest is nil if all are in use.
type holding struct {
	count  int
	idlest *connection
	since  int64
}

func (h *holding) add(c *connection, idleSince int64) {
	if h.count++; idleSince != inUse && (h.idlest == nil || idleSince < h.since) {
		h.idlest, h.since = c, idleSince
	}
}

func (c *connection) idleFor() time.Duration {
	if since := c.idleSince.Load(); since != inUse {
		return time.Since(c.of.began) - time.Duration(since)
	}
	return 0
}

func (c *connection) rest() { c.idleSince.Store(int64(time.Since(c.of.began))) }

// free is how many more requests of clients may be under way.
func (l *connections) free() int64 { return l.limit.Load()*3/4 - l.busy.Load() }

func (c *connection) beginRequest() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.serving = true
	c.spoke.Store(true)
	c.rest()
}

// countFor counts the request under way in its key's share, once. One that is refused, or has shown no key, takes
// no room however long its body is awaited, and its connection may be closed like an idle one.
func (c *connection) countFor(accessKey string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.serving || c.share != nil {
		return nil
	}
	share, known := c.of.busyByKey.Load(accessKey)
	if !known {
		share, _ = c.of.busyByKey.LoadOrStore(accessKey, new(atomic.Int64))
	}
	c.of.admitting.Lock()
	defer c.of.admitting.Unlock()
	own, free := share.(*atomic.Int64), c.of.free()
	c.key.Store(own)
	switch had := own.Load(); {
	case free <= 0:
		c.of.refused.Add(1)
		return errs.New(errs.Overloaded, "this node has too many requests under way; nothing was applied")
	case c.of.keyed && had > 0 && had >= requestsForEachFree*(free-c.of.limit.Load()/firstRequestsShare):
		c.of.refused.Add(1)
		return errs.New(errs.Overloaded, "this key has too many requests under way at this node; nothing was applied")
	}
	c.share = own
	c.share.Add(1)
	c.of.busy.Add(1)
	c.idleSince.Store(inUse)
	return nil
}

func (c *connection) endRequest() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.share != nil {
		c.share.Add(-1)
		c.of.busy.Add(-1)
	}
	c.serving, c.share = false, nil
	c.rest()
}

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

// NetConn lets the layers above use the socket itself.
func (c *connection) NetConn() net.Conn { return c.Conn }

type connectionKey struct{}

// withConnection is an http.Server's ConnContext.
func withConnection(ctx context.Context, c net.Conn) context.Context {
	ctx = trust.WithConn(ctx, c)
	if secured, is := c.(*trust.Conn); is {
		c = secured.Conn
	}
	if counted, is := c.(*connection); is {
		ctx = access.WithCount(ctx, counted.countFor)
	}
	return context.WithValue(ctx, connectionKey{}, c)
}

// useConnection lets a client's request be counted, and keeps a node's connection from being closed as idle. Whoever reaches /peer/ here has been found to be a node.
func useConnection(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch c, counted := r.Context().Value(connectionKey{}).(*connection); {
		case !counted:
		case strings.HasPrefix(r.URL.Path, "/peer/") && !forS3(r):
			c.idleSince.Store(inUse)
		default:
			c.beginRequest()
			defer c.endRequest()
		}
		next.ServeHTTP(w, r)
	})
}
