package client

import (
	"context"
	"sync"
	"time"
)

const (
	// firstHedgeFactor allows for a handshake, while nothing is known of how long answers take.
	firstHedgeFactor = 5
	// A hedge that does not help is earned back by this many attempts, so a slow cluster gets a twentieth more work at most.
	hedgePrice = 20
	maxHedges  = 2
	// processingTimeout is for a gateway that has said that it is waiting for others. It may yet be cut off from them.
	processingTimeout = 250 * time.Millisecond
	// busyTimeout is for a gateway that has said, within as long, that it has a queue. Its admission holds nothing for longer.
	busyTimeout = 1500 * time.Millisecond
)

// pace is how long a client's brief attempts take, and whether it may hedge another.
type pace struct {
	mu      sync.Mutex
	typical time.Duration
	debt    int
	busyAt  time.Time
}

func (p *pace) delay(least time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.busyAt.IsZero() && time.Since(p.busyAt) < busyTimeout {
		return max(least, busyTimeout, 5*p.typical/2)
	}
	if p.typical == 0 {
		return firstHedgeFactor * least
	}
	return max(least, 5*p.typical/2)
}

func (p *pace) hearBusy() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.busyAt = time.Now()
}

func (p *pace) busySince(t time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.busyAt.Before(t)
}

func (p *pace) note(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.typical == 0 {
		p.typical = took
	}
	// One answer that waited for an election says little about the next.
	p.typical += (min(took, 4*p.typical) - p.typical) / 8
	p.debt = max(p.debt-1, 0)
}

func (p *pace) spend() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.debt > (maxHedges-1)*hedgePrice {
		return false
	}
	p.debt += hedgePrice
	return true
}

func (p *pace) refund() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.debt = max(p.debt-hedgePrice, 0)
}

// hedged makes an attempt. If the work is brief and the answer late, it makes the same attempt at another gateway too,
// and takes the first final answer. That is safe for a write, since both bear one request ID. `drop` releases a success that is not needed.
func hedged[T any](ctx context.Context, c *Client, to route, attempt func(*watchdog) (T, *failure), drop func(T)) (T, *failure) {
	r := to.of
	if !r.brief {
		return attempt(c.watch(ctx, to))
	}
	state := takeFirstAttempt[T](c)
	first, h, delay := state.watchdog.begin(ctx, c, to), &state.hedges, c.pace.delay(c.config.HedgeAfter)
	if first.interval() <= delay {
		first.arm()
	}
	first.asksProcessing = delay < processingTimeout && c.gateways.listed > 1
	state.hedgeAfter(delay, attempt)
	value, f := attempt(first)
	if state.timer.Stop() && first.unshared() {
		defer state.giveBack(c)
	}
	h.end(r.final(f))
	switch {
	case r.final(f) && !h.won:
		took := time.Since(r.started)
		c.pace.note(took)
		c.gateways.noteAnswer(r.gateway, took, c.pace.busySince(r.started))
		if len(h.all) > 0 && h.ofSilence {
			c.pace.hearBusy() // It was alive, and too far behind to say so.
		}
		h.dropAllBut(nil, drop)
	case h.answered != nil:
		if f == nil && drop != nil {
			drop(value)
		}
		h.dropAllBut(h.answered, drop)
		h.blame(c, first, delay)
		r.gateway = h.answered.gateway
		return h.answered.value, h.answered.failure
	default:
		for _, other := range h.all {
			f.doubt = f.doubt || other.failure.doubt
		}
	}
	return value, f
}

// awaitHedge reports whether an attempt that is late by `delay` is to be hedged, and waits until then. A client that
// has used up its hedges still goes round a gateway that says nothing at all.
func (c *Client) awaitHedge(first *watchdog, delay time.Duration) bool {
	for wait := first.excuse(delay); wait > 0; wait = first.excuse(delay) {
		if !sleep(first.context(), wait) {
			return false
		}
	}
	if first.processing.Load() && c.pace.busySince(time.Now().Add(-delay)) {
		return sleep(first.context(), busyTimeout-delay) && c.pace.spend()
	}
	if !first.processing.Load() && c.pace.spend() {
		return true
	}
	return first.asksProcessing && sleep(first.context(), processingTimeout-delay) && (!first.processing.Load() || c.pace.spend())
}

// final reports whether an answer holds whatever becomes of another attempt. For a write, only the log's record does (rule 9).
func (r *retrier) final(f *failure) bool {
	return f == nil || f.answered && (f.err.Settled || r.reads && !f.passing())
}
