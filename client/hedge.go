package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	// firstHedgeFactor allows for a handshake, while nothing is known of how long answers take.
	firstHedgeFactor = 5
	// A hedge that does not help is earned back by this many attempts, so a slow cluster gets a twentieth more work at most.
	hedgePrice = 20
	maxHedges  = 2
	// processingPatience is for a gateway that has said that it is waiting for others. It may yet be cut off from them.
	processingPatience = 250 * time.Millisecond
	// busyPatience is for a gateway that has said, within as long, that it has a queue. Its admission holds nothing for longer.
	busyPatience = 1500 * time.Millisecond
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
	if !p.busyAt.IsZero() && time.Since(p.busyAt) < busyPatience {
		return max(least, busyPatience, 5*p.typical/2)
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

// hedge is a second attempt, at another gateway, beside one that is late.
type hedge[T any] struct {
	mu sync.Mutex
	// over is set once the first attempt has ended, and won if this one had a final answer before that.
	over, won bool
	// watchdog is nil unless it has begun. The rest may be read once done is closed.
	watchdog *watchdog
	done     chan struct{}
	gateway  int
	// ofSilence is set if the first gateway had said nothing when it began.
	ofSilence bool
	// next is the gateway that is to take the place of a silent one, or -1. It is not chosen once the attempt there has ended.
	next    int
	ended   bool
	took    time.Duration
	value   T
	failure *failure
}

// hedged makes an attempt. If the work is brief and the answer late, it makes the same attempt at another gateway too,
// and takes the first final answer. That is safe for a write, since both bear one request ID. `drop` releases a success that is not needed.
func hedged[T any](ctx context.Context, c *Client, to route, attempt func(*watchdog) (T, *failure), drop func(T)) (T, *failure) {
	r := to.of
	if !r.brief {
		return attempt(c.watch(ctx, to))
	}
	first, h, delay := c.unarmed(ctx, to), &hedge[T]{}, c.pace.delay(c.config.HedgeAfter)
	if first.interval() <= delay {
		first.arm()
	}
	first.asksProcessing = delay < processingPatience && c.gateways.listed > 1
	timer := time.AfterFunc(delay, func() {
		if first.arm(); c.awaitHedge(first, delay) {
			h.run(ctx, c, first, attempt)
		}
	})
	value, f := attempt(first)
	timer.Stop()
	hedging := h.end(r.final(f))
	switch {
	case r.final(f) && !h.won:
		took := time.Since(r.started)
		c.pace.note(took)
		c.gateways.noteAnswer(r.gateway, took, c.pace.busySince(r.started))
		if hedging && h.ofSilence {
			c.pace.hearBusy() // It was alive, and too far behind to say so.
		}
		if hedging && h.failure == nil && drop != nil {
			drop(h.value)
		}
	case hedging && r.final(h.failure):
		if f == nil && drop != nil {
			drop(value)
		}
		if h.took < delay || h.outspoke(first, c.config.HedgeAfter) { // The trouble is this gateway's, and not the namespace's.
			c.gateways.avoidLate(r.gateway)
			c.pace.refund()
		} else if h.ofSilence {
			c.pace.hearBusy()
		}
		r.gateway = h.gateway
		return h.value, h.failure
	case hedging:
		f.doubt = f.doubt || h.failure.doubt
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
		return sleep(first.context(), busyPatience-delay) && c.pace.spend()
	}
	if !first.processing.Load() && c.pace.spend() {
		return true
	}
	return first.asksProcessing && sleep(first.context(), processingPatience-delay) && (!first.processing.Load() || c.pace.spend())
}

func (h *hedge[T]) run(ctx context.Context, c *Client, first *watchdog, attempt func(*watchdog) (T, *failure)) {
	if !h.begin(ctx, c, first) {
		return
	}
	defer close(h.done)
	began := time.Now()
	h.ofSilence = first.asksProcessing && !first.processing.Load()
	silence := time.AfterFunc(firstHedgeFactor*c.config.HedgeAfter, func() { h.giveUpIfSilent(c, first) })
	h.value, h.failure = attempt(h.watchdog)
	if silence.Stop(); h.moveOn(ctx, c, first) {
		doubt := h.failure.doubt
		began = time.Now()
		if h.value, h.failure = attempt(h.watchdog); h.failure != nil {
			h.failure.doubt = h.failure.doubt || doubt
		}
	}
	h.took = time.Since(began)
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.won = !h.over && first.of.final(h.failure); h.won {
		first.cancel(errors.New("another gateway answered first"))
	}
}

func (h *hedge[T]) begin(ctx context.Context, c *Client, first *watchdog) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.over {
		return false
	}
	r := first.of
	if h.gateway = r.pick(append(slices.Clip(r.tried), r.gateway)); h.gateway < 0 {
		return false
	}
	h.done, h.next = make(chan struct{}), -1
	h.watch(ctx, c, first)
	return true
}

func (h *hedge[T]) watch(ctx context.Context, c *Client, first *watchdog) {
	h.watchdog = c.watch(ctx, route{c.gateways.url(h.gateway), first.of})
	h.watchdog.asksProcessing = first.asksProcessing
}

// giveUpIfSilent ends a hedge whose gateway says nothing, like the first, as when both lie in a zone that is cut off.
func (h *hedge[T]) giveUpIfSilent(c *Client, first *watchdog) {
	h.mu.Lock()
	defer h.mu.Unlock()
	r := first.of
	if h.over || h.ended || !h.ofSilence || first.processing.Load() || h.watchdog.processing.Load() || c.pace.busySince(r.started) {
		return
	}
	if h.next = r.pick(append(slices.Clip(r.tried), r.gateway, h.gateway)); h.next >= 0 {
		h.watchdog.cancel(errors.New("it shows no sign of life"))
	}
}

// moveOn reports whether a hedge that has been given up is to be made again.
func (h *hedge[T]) moveOn(ctx context.Context, c *Client, first *watchdog) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.ended = true; h.over || h.next < 0 || first.of.final(h.failure) {
		return false
	}
	c.gateways.avoidLate(h.gateway)
	h.gateway = h.next
	h.watch(ctx, c, first)
	return true
}

// outspoke reports whether the hedge's gateway has said that it was waiting, while the first has long said nothing at all.
func (h *hedge[T]) outspoke(first *watchdog, hedgeAfter time.Duration) bool {
	return h.watchdog.processing.Load() && !first.processing.Load() && h.took >= firstHedgeFactor*hedgeAfter/2
}

// end reports whether the hedge had begun, and if so waits for it.
func (h *hedge[T]) end(callOff bool) bool {
	h.mu.Lock()
	h.over = true
	callOff = callOff && !h.won
	h.mu.Unlock()
	if h.watchdog == nil {
		return false
	}
	if callOff {
		h.watchdog.cancel(context.Canceled)
	}
	<-h.done
	return true
}

// final reports whether an answer holds whatever becomes of another attempt. For a write, only the log's record does (rule 9).
func (r *retrier) final(f *failure) bool {
	return f == nil || f.answered && (f.err.Settled || r.reads && !f.passing())
}
