package client

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// watchdog ends an attempt whose gateway has gone quiet. No one time-out could do that well: a paused
// gateway should be left soon, but leaving one that is about to refuse turns "unavailable" into "unknown".
// So after a short wait it asks, on another connection, whether the gateway is alive at all.
type watchdog struct {
	route
	// ctx is the attempt's own context.
	ctx       context.Context
	cancel    context.CancelCauseFunc
	transport http.RoundTripper
	timer     *time.Timer
	// unsent says that the request has had no connection, and processing that the gateway has said it is at work on it.
	unsent, processing atomic.Bool
	asksProcessing     bool

	mu              sync.Mutex
	silence, answer time.Duration
	// since is when the present wait began, and zero while it is not the gateway that is waited for.
	since time.Time
}

// watch starts the wait for a gateway. The caller must call stop.
func (c *Client) watch(ctx context.Context, gateway route) *watchdog {
	w := &watchdog{transport: c.transport, route: gateway, silence: c.config.SilenceTimeout, answer: c.config.AnswerTimeout}
	w.ctx, w.cancel = context.WithCancelCause(ctx)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.since = time.Now()
	w.timer = time.AfterFunc(w.interval(), w.check)
	return w
}

func (w *watchdog) interval() time.Duration { return min(w.silence/2, w.answer) }

// relax multiplies the time-outs, for a transfer that is slow by nature or dear to repeat.
func (w *watchdog) relax(silenceFactor, answerFactor time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.silence *= silenceFactor
	w.answer *= answerFactor
}

// wait starts a new wait: the gateway has made progress, or it is its turn again.
func (w *watchdog) wait() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.since = time.Now()
	w.timer.Reset(w.interval())
}

// rest suspends the wait, so that a slow caller is not held against the gateway.
func (w *watchdog) rest() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.since = time.Time{}
	w.timer.Stop()
}

func (w *watchdog) stop() {
	w.rest()
	w.cancel(nil)
}

func (w *watchdog) check() {
	w.mu.Lock()
	since, timeout := w.since, w.silence/2
	w.mu.Unlock()
	if since.IsZero() {
		return
	}
	alive := probe(w.ctx, w.transport, w.url, timeout)

	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case !w.since.Equal(since) || w.ctx.Err() != nil:
	case !alive:
		w.cancel(errors.New("it shows no sign of life"))
	case time.Since(since) >= w.answer:
		w.cancel(errors.New("it is alive, but has stalled"))
	default:
		w.timer.Reset(w.interval())
	}
}

// probe reports whether the gateway answers anything at all.
func probe(ctx context.Context, transport http.RoundTripper, gateway string, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, gateway+"/v1/", nil)
	if err != nil {
		return false
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return false
	}
	_ = response.Body.Close()
	return true
}

// lost describes an exchange that ended without an answer.
func (w *watchdog) lost(err error) *failure {
	if cause := context.Cause(w.ctx); cause != nil {
		err = cause
	}
	if f := distrust(w.url, err); f != nil {
		return f
	}
	return noAnswer(w.url, err)
}
