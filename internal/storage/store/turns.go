package store

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
)

// turns lets one large write, or one large read, at the disk at a time, so that a small shard's sync finds a short queue. The oldest upload goes
// first. If they shared the disk evenly all would end together, and it would idle while their senders read the next blocks.
type turns struct {
	tickets atomic.Uint64

	mu      sync.Mutex
	taken   bool
	waiting []waiter // oldest first
}

type waiter struct {
	ticket uint64
	called chan struct{}
}

// ticket gives an upload its place.
func (t *turns) ticket() uint64 { return t.tickets.Add(1) }

// run does work in the ticket's turn, unless ctx ends or the store closes first.
func (t *turns) run(ctx context.Context, closing <-chan struct{}, ticket uint64, work func() error) error {
	me := waiter{ticket, make(chan struct{})}
	t.mu.Lock()
	at, _ := slices.BinarySearchFunc(t.waiting, ticket, func(w waiter, ticket uint64) int { return cmp.Compare(w.ticket, ticket) })
	t.waiting = slices.Insert(t.waiting, at, me)
	t.callNext()
	t.mu.Unlock()
	defer t.leave(me)
	select {
	case <-me.called:
		return work()
	case <-ctx.Done():
		return ctx.Err()
	case <-closing:
		return errClosed()
	}
}

func (t *turns) leave(me waiter) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if at := slices.Index(t.waiting, me); at >= 0 {
		t.waiting = slices.Delete(t.waiting, at, at+1)
		return
	}
	t.taken = false
	t.callNext()
}

func (t *turns) callNext() {
	if !t.taken && len(t.waiting) > 0 {
		t.taken = true
		close(t.waiting[0].called)
		t.waiting = slices.Delete(t.waiting, 0, 1)
	}
}
