package transport

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	maxCallsPerLink = 1 << 16
	// expiryGrain spaces a link's searches for overdue calls, and so is how late a time-out may come.
	expiryGrain = 5 * time.Millisecond
)

// call is a request that waits for its answer. Whoever removes it from its link's map ends it.
type call struct {
	done     func(response []byte, err error)
	deadline time.Time // zero if a context ends it instead
	heard    uint64    // the remote's count when the call began
	stays    bool      // open past its deadline, as a Pending
	group    uint64    // that its message names, for Recall
	pending  *Pending  // that stands for it, or nil
	echoed   bool      // it is no call, but a message of SendEchoed
}

// Send queues a one-way message, and reports false if it was dropped at once. It never blocks.
func (n *Net) Send(to Peer, lane Lane, kind Kind, m Message) bool {
	_, _, err := n.queue(route{to, lane}, header{typ: frameSend, kind: kind}, m, call{})
	return err == nil
}

// SendEchoed is Send for a message whose sender finds out by other means whether it has arrived, and calls the peer if not.
// So the link asks for no sign of life on its account.
func (n *Net) SendEchoed(to Peer, lane Lane, kind Kind, m Message) bool {
	_, _, err := n.queue(route{to, lane}, header{typ: frameSend, kind: kind}, m, call{echoed: true})
	return err == nil
}

// Go starts a call and never blocks. done is called exactly once, maybe before Go returns, and must
// not block. ErrNotSent explains its error. A call that has timed out may still reach the handler.
func (n *Net) Go(to Peer, lane Lane, kind Kind, m Message, timeout time.Duration, done func(response []byte, err error)) {
	if timeout <= 0 {
		done(nil, notSent(to, "no time was left"))
		return
	}
	n.start(route{to, lane}, kind, m, call{done: done, deadline: time.Now().Add(timeout)})
}

// Attempt is Go for a call that is to stay open if it is slow. After `timeout`, done's error is the *Pending that stands for it.
func (n *Net) Attempt(to Peer, lane Lane, kind Kind, m Message, timeout time.Duration, done func(response []byte, err error)) {
	n.start(route{to, lane}, kind, m, call{done: done, deadline: time.Now().Add(timeout), stays: true, group: groupOf(m)})
}

func (n *Net) start(r route, kind Kind, m Message, c call) {
	if _, _, err := n.queue(r, header{typ: frameCall, kind: kind}, m, c); err != nil {
		c.done(nil, notSent(r.to, err))
	}
}

// Call is Go for a caller that can wait. It gives up when ctx ends.
func (n *Net) Call(ctx context.Context, to Peer, lane Lane, kind Kind, m Message) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("%w to node %v: %w", ErrNotSent, to, err)
	}
	answered := make(chan answer, 1)
	c := call{done: func(response []byte, err error) { answered <- answer{response, err} }}
	l, id, err := n.queue(route{to, lane}, header{typ: frameCall, kind: kind}, m, c)
	if err != nil {
		return nil, notSent(to, err)
	}
	select {
	case a := <-answered:
		return a.response, a.err
	case <-ctx.Done():
		if c, ok := l.take(id); ok {
			l.abandon(c, ctx.Err())
		}
		a := <-answered
		return a.response, a.err
	}
}

// queue puts a frame on the route's link. If it fails, nothing was queued and c will not be ended.
func (n *Net) queue(r route, h header, m Message, c call) (l *link, id uint64, err error) {
	// A link may end between being found and being used, and the second try finds its successor.
	for range 2 {
		l, err = n.link(r)
		if err != nil {
			break
		}
		var due bool
		id, due, err = l.add(h, m, c)
		if due {
			l.outbox.flush()
		}
		if !errors.Is(err, errLinkEnded) {
			break
		}
	}
	return l, id, err
}

func (l *link) add(h header, m Message, c call) (id uint64, due bool, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if h.typ == frameCall {
		if len(l.calls) >= maxCallsPerLink {
			return 0, false, errQueueFull
		}
		// IDs rise in the order of the queue, so one number tells the written calls from the rest.
		l.lastID++
		h.id = l.lastID
	}
	due, err = l.outbox.put(h, m, l.outbox.usualHaste())
	if err != nil {
		return 0, false, err
	}
	l.used, l.sentBlind = true, l.sentBlind || h.typ != frameCall && !c.echoed
	if h.typ == frameCall {
		c.heard = l.remote.heard.Load()
		l.calls[h.id] = c
		l.outbox.noteOpen(1)
		l.expireBy(c.deadline)
	}
	return h.id, due, nil
}

func (l *link) take(id uint64) (call, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c, ok := l.calls[id]
	if ok {
		delete(l.calls, id)
		l.outbox.noteOpen(-1)
	}
	if len(l.calls) == 0 && !l.expiresAt.IsZero() {
		l.expiresAt = time.Time{}
		l.expiry.Stop()
	}
	return c, ok
}

// abandon ends a call whose caller will wait no longer.
func (l *link) abandon(c call, why error) {
	l.suspectIfSilent(c.heard, why)
	c.done(nil, fmt.Errorf("no answer from node %v: %w", l.to, why))
}

// suspectIfSilent blames the node if a wait has timed out with nothing heard from it since the count was taken.
func (l *link) suspectIfSilent(heard uint64, why error) {
	if !errors.Is(why, context.DeadlineExceeded) || l.remote.heard.Load() != heard {
		return
	}
	if was := l.remote.suspect.Swap(true); !was && l.net.config.Silent != nil {
		l.net.config.Silent(l.to.Node)
	}
}

// expireBy makes the link's one timer fire no later than deadline. Only the answer to the last open call stops it, so a
// busy link sets it about once in a time-out, and a quiet one wakes nobody.
func (l *link) expireBy(deadline time.Time) {
	if deadline.IsZero() || (!l.expiresAt.IsZero() && !deadline.Before(l.expiresAt)) {
		return
	}
	l.expiresAt = deadline
	wait := max(time.Until(deadline), expiryGrain)
	if l.expiry == nil {
		l.expiry = time.AfterFunc(wait, l.expire)
	} else {
		l.expiry.Reset(wait)
	}
}

// leaveOpen turns an attempt into a Pending. It needs the lock.
func (l *link) leaveOpen(id uint64, attempt call) *Pending {
	p, waiter := newPending(attempt.group)
	p.link, p.id, l.calls[id] = l, id, waiter
	return p
}

func (l *link) expire() {
	var overdue []call
	var next time.Time
	l.mu.Lock()
	now, silent := time.Now(), false
	// Once one attempt has heard nothing in all its time, the younger ones need not each find that out.
	for _, c := range l.calls {
		silent = silent || c.stays && !c.deadline.After(now) && c.heard == l.remote.heard.Load()
	}
	for id, c := range l.calls {
		switch {
		case c.deadline.IsZero():
		case c.stays && (silent || !c.deadline.After(now)):
			c.pending = l.leaveOpen(id, c)
			overdue = append(overdue, c)
		case !c.deadline.After(now):
			overdue = append(overdue, c)
			delete(l.calls, id)
			l.outbox.noteOpen(-1)
		case next.IsZero() || c.deadline.Before(next):
			next = c.deadline
		}
	}
	l.expiresAt = time.Time{}
	l.expireBy(next)
	l.mu.Unlock()
	for _, c := range overdue {
		if c.stays {
			l.suspectIfSilent(c.heard, context.DeadlineExceeded)
			c.done(nil, c.pending)
		} else {
			l.abandon(c, context.DeadlineExceeded)
		}
	}
}
