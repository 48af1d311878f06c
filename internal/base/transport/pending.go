package transport

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// ErrPending is the error of a Wait that ended before its call did.
var ErrPending = errors.New("no answer yet")

// Pending is a call that outlives a wait for it, so that slow work need not be asked for twice. Like any
// call, it ends when its link breaks or goes silent. It is for one goroutine.
type Pending struct {
	link     *link
	id       uint64
	answered chan answer
	recalled atomic.Bool
}

type answer struct {
	response []byte
	err      error
}

func newPending(group uint64) (*Pending, call) {
	p := &Pending{answered: make(chan answer, 1)}
	return p, call{group: group, pending: p, done: func(response []byte, err error) { p.answered <- answer{response, err} }}
}

// Error lets Attempt hand the call over in place of an error.
func (p *Pending) Error() string { return fmt.Sprintf("%v from node %v", ErrPending, p.link.to) }

// Begin starts a call and never blocks. Unless a Wait sees the call end, it must be dropped.
func (n *Net) Begin(to Peer, lane Lane, kind Kind, m Message) (*Pending, error) {
	p, c := newPending(groupOf(m))
	var err error
	p.link, p.id, err = n.queue(route{to, lane}, header{typ: frameCall, kind: kind}, m, c)
	if err != nil {
		return nil, notSent(to, err)
	}
	return p, nil
}

// Wait returns what Call would. If ctx or the timeout ends first, the error is ErrPending, and the call can be waited for again.
// So it is if the node becomes a suspect meanwhile, or the call is recalled.
func (p *Pending) Wait(ctx context.Context, timeout time.Duration) ([]byte, error) {
	const lookEvery = 100 * time.Millisecond
	r, deadline := p.link.remote, time.Now().Add(timeout)
	heard, suspected := r.heard.Load(), r.suspect.Load()
	timer := time.NewTimer(min(timeout, lookEvery))
	defer timer.Stop()
	var why error
	for why == nil {
		select {
		case a := <-p.answered:
			return a.response, a.err
		case <-ctx.Done():
			why = ctx.Err()
		case <-timer.C:
			recalled := p.recalled.Swap(false)
			switch left := time.Until(deadline); {
			case recalled:
				why = errRecalled
			case left > 0 && (suspected || !r.suspect.Load()):
				timer.Reset(min(left, lookEvery))
			default:
				why = context.DeadlineExceeded
			}
		}
	}
	p.link.suspectIfSilent(heard, why)
	return nil, fmt.Errorf("%w from node %v: %w", ErrPending, p.link.to, why)
}

// Ended reports whether Wait has something to return at once.
func (p *Pending) Ended() bool { return len(p.answered) > 0 }

// Drop forgets the call. It may still reach the handler.
func (p *Pending) Drop() { p.link.take(p.id) }
