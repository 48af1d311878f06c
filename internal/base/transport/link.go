package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	minBackoff = 50 * time.Millisecond
	maxBackoff = time.Second
)

var errIdle = errors.New("the link was idle")

// route is where a message goes. The incarnation is part of it, so that checking it once, in the
// greeting, covers every message on the link.
type route struct {
	to   Peer
	lane Lane
}

// link is one attempt to connect along a route, and then that connection's life. Requests go out on
// it and answers come back. It is never revived: a new link takes its place.
type link struct {
	route
	net         *Net
	remote      *remote
	outbox      *outbox
	backoff     time.Duration           // how long to fail fast if the dial fails
	heardAtDial uint64                  // the remote's count; any more, and the backoff is called off
	abort       context.CancelCauseFunc // ends the link; the first cause counts
	ended       atomic.Pointer[ending]
	up          atomic.Bool // the greeting has succeeded
	heard       atomic.Bool // since the last sweep

	mu        sync.Mutex
	calls     map[uint64]call
	lastID    uint64
	expiry    *time.Timer
	expiresAt time.Time
	// Since the last sweep: whether anything was queued, and whether some of that has no answer to show that it arrived.
	used, sentBlind bool

	// Only the sweep uses these.
	owed                  bool // something was queued, and nothing heard since
	quietTicks, idleTicks int
}

// ending is what a link leaves for its successor.
type ending struct {
	cause   error
	retryAt time.Time // zero unless the dial failed
}

// Linked reports whether a message on that lane would need no dial. A node may be unable to dial another that it still talks to.
func (n *Net) Linked(to Peer, lane Lane) bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	l := n.links[route{to, lane}]
	return l != nil && l.up.Load() && l.ended.Load() == nil
}

// link returns the route's link, and starts one if there is none and no recent dial has failed.
func (n *Net) link(r route) (*link, error) {
	n.mu.RLock()
	l := n.links[r]
	n.mu.RUnlock()
	if l != nil && l.ended.Load() == nil {
		return l, nil
	}
	remote := n.remote(r.to.Node)
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ctx.Err() != nil {
		return nil, errClosed
	}
	backoff := minBackoff
	if l = n.links[r]; l != nil {
		e := l.ended.Load()
		if e == nil {
			return l, nil
		}
		if !e.retryAt.IsZero() && !remote.heardSince(l.heardAtDial, r.to) {
			if time.Now().Before(e.retryAt) {
				return nil, e.cause
			}
			backoff = min(2*l.backoff, maxBackoff)
		}
	}
	ctx, abort := context.WithCancelCause(n.ctx)
	l = &link{
		route: r, net: n, remote: remote, outbox: newOutbox(&n.beat, r.lane),
		heardAtDial: remote.heard.Load(), backoff: backoff, abort: abort, calls: map[uint64]call{},
	}
	n.links[r] = l
	n.running.Go(func() { l.run(ctx) })
	return l, nil
}

func (l *link) run(ctx context.Context) {
	conn, err := l.net.dial(ctx, l.to.Node)
	if err == nil {
		var from Peer
		if from, err = l.net.upgrade(ctx, conn, l.route); err == nil {
			l.carry(ctx, conn, from)
		}
		_ = conn.Close()
	}
	l.abort(err)
	l.end(context.Cause(ctx))
}

// carry moves frames both ways until ctx has ended.
func (l *link) carry(ctx context.Context, conn net.Conn, from Peer) {
	heard := func(int) {
		l.heard.Store(true)
		l.remote.noteAnswer(from)
	}
	heard(0)
	l.up.Store(true)
	l.remote.cold.Store(false)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	l.net.running.Go(func() { l.abort(l.outbox.writeTo(conn)) })
	frames := newLinkReader(conn, heard)
	for {
		h, payload, err := frames.next()
		if err == nil {
			err = l.receive(h, payload)
		}
		if err != nil {
			l.abort(err)
			return
		}
	}
}

func (l *link) receive(h header, payload []byte) error {
	var err error
	switch h.typ {
	case framePong:
		return nil
	case frameResponse:
	case frameError:
		payload, err = nil, decodeError(l.to, payload)
	case frameUnhandled:
		payload, err = nil, notSent(l.to, unhandled(h.kind))
	case frameDropped:
		payload, err = nil, inDoubt(l.to, "its answer was too large, or found the queue full")
	default:
		return fmt.Errorf("a frame of type %d is no answer", h.typ)
	}
	if c, ok := l.take(h.id); ok {
		c.done(payload, err)
	}
	return nil
}

// end fails the calls that are left, each with the strongest thing that is true of it.
func (l *link) end(cause error) {
	n := l.net
	if n.ctx.Err() != nil {
		cause = errClosed
	}
	// The verdict comes first, so that it cannot overrule what a successor hears, and so that a
	// callback that tries again sees it.
	broke := !errors.Is(cause, errClosed) && !errors.Is(cause, errIdle) && !errors.Is(cause, errOtherIncarnation)
	if broke {
		n.blame(l.remote, cause)
	}
	e := &ending{cause: cause}
	if !l.up.Load() {
		e.retryAt = time.Now().Add(l.backoff)
	}
	l.mu.Lock()
	l.ended.Store(e)
	takenID := l.outbox.close()
	calls := l.calls
	l.calls = nil
	l.outbox.noteOpen(-len(calls))
	if l.expiry != nil {
		l.expiry.Stop()
	}
	l.mu.Unlock()

	unsent, unanswered := notSent(l.to, cause), inDoubt(l.to, cause)
	for id, c := range calls {
		if id > takenID {
			c.done(nil, unsent)
		} else {
			c.done(nil, unanswered)
		}
	}
}
