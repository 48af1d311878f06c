package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	// A hedge is hedged in its turn, since its gateway may lie behind the same cut as the first. If either has said that it is waiting,
	// that is only once a lost leader would have been replaced, since all the namespace's jobs would else connect anew.
	electionTimeout  = 1500 * time.Millisecond
	hedgesPerAttempt = 3
)

// hedge is a further attempt, at another gateway, beside one that is late. Its outcome may be read once all have ended.
type hedge[T any] struct {
	*watchdog
	gateway int
	took    time.Duration
	value   T
	failure *failure
}

// hedges are those of one attempt. None is called off before there is a final answer, since that would turn a refusal into a doubt.
type hedges[T any] struct {
	mu      sync.Mutex
	running sync.WaitGroup
	all     []*hedge[T]
	// answered is the first that has had a final answer.
	answered *hedge[T]
	// over is set once the first attempt has ended, and won if a hedge had a final answer before that.
	over, won bool
	// ofSilence is set if the first gateway had said nothing when the first hedge began.
	ofSilence bool
}

func (h *hedges[T]) run(ctx context.Context, c *Client, first *watchdog, attempt func(*watchdog) (T, *failure)) {
	one := h.begin(ctx, c, first)
	if one == nil {
		return
	}
	defer h.running.Done()
	began, forSilence := time.Now(), firstHedgeFactor*c.config.HedgeAfter
	next := time.AfterFunc(forSilence, func() {
		silent := first.asksProcessing && !first.processing.Load() && !one.processing.Load()
		if silent || sleep(one.context(), electionTimeout-forSilence) {
			h.run(ctx, c, first, attempt)
		}
	})
	one.value, one.failure = attempt(one.watchdog)
	next.Stop()
	one.took = time.Since(began)
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.answered == nil && first.of.final(one.failure) {
		h.answered, h.won = one, !h.over
		if h.won {
			first.cancel(errors.New("another gateway answered first"))
		}
		h.callOffAllBut(one)
	}
}

// begin returns nil if there is to be no more.
func (h *hedges[T]) begin(ctx context.Context, c *Client, first *watchdog) *hedge[T] {
	h.mu.Lock()
	defer h.mu.Unlock()
	r := first.of
	if h.over || h.answered != nil || len(h.all) == hedgesPerAttempt || len(h.all) > 0 && c.pace.busySince(r.started.Add(-busyTimeout)) {
		return nil
	}
	tried := append(slices.Clip(r.tried), r.gateway)
	for _, other := range h.all {
		tried = append(tried, other.gateway)
	}
	gateway := r.pick(tried)
	if gateway < 0 {
		return nil
	}
	one := &hedge[T]{watchdog: c.watch(ctx, route{c.gateways.url(gateway), r}), gateway: gateway}
	one.asksProcessing = first.asksProcessing
	if len(h.all) == 0 {
		h.ofSilence = first.asksProcessing && !first.processing.Load()
	}
	h.all = append(h.all, one)
	h.running.Add(1)
	return one
}

func (h *hedges[T]) callOffAllBut(kept *hedge[T]) {
	for _, one := range h.all {
		if one != kept {
			one.cancel(context.Canceled)
		}
	}
}

// end waits for those that have begun.
func (h *hedges[T]) end(callOff bool) {
	h.mu.Lock()
	h.over = true
	if callOff && !h.won {
		h.callOffAllBut(nil)
	}
	h.mu.Unlock()
	h.running.Wait()
}

func (h *hedges[T]) dropAllBut(kept *hedge[T], drop func(T)) {
	for _, one := range h.all {
		if one != kept && one.failure == nil && drop != nil {
			drop(one.value)
		}
	}
}

// blame follows a hedge's answer. If that was prompt, the trouble is with the gateways that were asked before, and not with the namespace.
func (h *hedges[T]) blame(c *Client, first *watchdog, delay time.Duration) {
	answered, late := h.answered, first.of.gateway
	// So it is too if they have long said nothing, while this one has said that it was waiting.
	outspoken := answered.processing.Load() && !first.processing.Load() && answered.took >= firstHedgeFactor*c.config.HedgeAfter/2
	switch before := h.all[:slices.Index(h.all, answered)]; {
	case answered.took >= delay && !outspoken:
		if h.ofSilence {
			c.pace.hearBusy()
		}
		return
	case len(before) == 0:
		c.gateways.avoidLate(late, first.processing.Load())
	default:
		c.gateways.avoidAs(late, true)
		for _, one := range before {
			c.gateways.avoidAs(one.gateway, true)
		}
	}
	c.pace.refund()
}
