package client

import "time"

// firstAttempt is the state of one that may be hedged. Most are answered before anything else has heard of it. That of a
// call, whose answer is only bytes, then serves the client's next (journal 254).
type firstAttempt[T any] struct {
	watchdog watchdog
	hedges   hedges[T]
	timer    *time.Timer
	delay    time.Duration
	attempt  func(*watchdog) (T, *failure)
}

func takeFirstAttempt[T any](c *Client) *firstAttempt[T] {
	var state *firstAttempt[T]
	if ofCall, is := any(&state).(**firstAttempt[[]byte]); is {
		*ofCall = c.spare.Swap(nil)
	}
	if state == nil {
		return new(firstAttempt[T])
	}
	return state
}

func (s *firstAttempt[T]) giveBack(c *Client) {
	if ofCall, is := any(s).(*firstAttempt[[]byte]); is {
		*ofCall = firstAttempt[[]byte]{timer: s.timer}
		c.spare.Store(ofCall)
	}
}

func (s *firstAttempt[T]) hedgeAfter(delay time.Duration, attempt func(*watchdog) (T, *failure)) {
	if s.delay, s.attempt = delay, attempt; s.timer == nil {
		s.timer = time.AfterFunc(delay, s.hedge)
	} else {
		s.timer.Reset(delay)
	}
}

func (s *firstAttempt[T]) hedge() {
	first := &s.watchdog
	if first.arm(); first.client.awaitHedge(first, s.delay) {
		s.hedges.run(first.parent, first.client, first, s.attempt)
	}
}
