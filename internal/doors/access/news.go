package access

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A gateway in use asks the root this often, in the background. Changes of the map usually reach it in
	// milliseconds, but through other nodes, which may be cut off while the root is not.
	askEvery = 3 * time.Second
	// After staleAfter without asking, as when the gateway has been idle or paused, a request waits for the answer.
	staleAfter = 8 * time.Second
	// That wait is all that a root which is down costs a request, once the node has been up for as long.
	staleTimeout = 250 * time.Millisecond
	// A request that would otherwise be refused waits longer.
	refusalTimeout = 2 * time.Second
	// askGap bounds the work that refused requests can make for the root.
	askGap = 100 * time.Millisecond
)

// news brings this node's map up to the root's, with one question under way at a time.
type news struct {
	root    RootGroup
	started time.Time
	// askedAt is when the last question that has ended began, or nil.
	askedAt atomic.Pointer[time.Time]
	// heardAt is the same for the last that was answered. It lapses after trustFor, unless that is 0.
	heardAt  atomic.Pointer[time.Time]
	trustFor time.Duration
	// Until there is one, relayedAt is that of another gateway, whose map this node has taken, or nil. compared is that of membership.Hearsay.
	relayedAt atomic.Pointer[time.Time]
	compared  atomic.Bool
	// whole says that the map has had every deposited change at some time since the start.
	whole atomic.Bool

	mu sync.Mutex
	// current is under way, and next begins once it has ended. Either may be nil.
	current, next *question
}

type question struct {
	began    time.Time
	ended    chan struct{}
	answered bool
}

// keepUp costs one look at the clock, unless the map is due to be checked.
func (n *news) keepUp(ctx context.Context) {
	age, timeout := staleAfter, staleTimeout
	if at := n.askedAt.Load(); at != nil {
		age = time.Since(*at)
	} else if time.Since(n.started) < staleAfter {
		// The map is from the node's disk, and of any age, and no link is open yet.
		timeout = refusalTimeout
	}
	if age < askEvery {
		return
	}
	n.mu.Lock()
	if n.current == nil {
		n.begin(&question{ended: make(chan struct{})})
	}
	q := n.current
	n.mu.Unlock()
	if age >= staleAfter {
		q.await(ctx, timeout-time.Since(q.began))
	}
}

// catchUp reports whether the map now holds all that the root had done when it was called.
func (n *news) catchUp(ctx context.Context) bool {
	n.mu.Lock()
	q := n.next
	if q == nil {
		q = &question{ended: make(chan struct{})}
	}
	if n.current == nil {
		n.begin(q)
	} else {
		n.next = q
	}
	n.mu.Unlock()
	return q.await(ctx, refusalTimeout)
}

// begin needs the lock.
func (n *news) begin(q *question) {
	q.began, n.current, n.next = time.Now(), q, nil
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), refusalTimeout)
		defer cancel()
		_, err := n.root.Refresh(ctx)
		q.answered = err == nil
		if q.answered {
			n.heardAt.Store(&q.began)
		}
		n.askedAt.Store(&q.began)
		close(q.ended)
		time.Sleep(askGap - time.Since(q.began))
		n.mu.Lock()
		defer n.mu.Unlock()
		n.current = nil
		if n.next != nil {
			n.begin(n.next)
		}
	}()
}

func (q *question) await(ctx context.Context, timeout time.Duration) (answered bool) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-q.ended:
		return q.answered
	case <-timer.C:
	case <-ctx.Done():
	}
	return false
}
