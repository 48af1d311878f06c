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
//
// Most attempts are over in milliseconds, so it makes its context and its timer only when they are needed.
type watchdog struct {
	route
	client *Client
	// parent is the operation's context.
	parent context.Context
	// unsent says that the request has had no connection, and processing that the gateway has said it is at work on it.
	unsent, processing atomic.Bool
	asksProcessing     bool

	mu              sync.Mutex
	silence, answer time.Duration
	// since is when the present wait began, and zero while it is not the gateway that is waited for.
	since time.Time
	timer *time.Timer
	// cause is set once the attempt has been cancelled, which ends its context and closes the connection that it holds.
	cause     error
	ctx       context.Context
	cancelCtx context.CancelCauseFunc
	held      *connection
	// dialling is set while the pool connects for it, and connected is when it has done so.
	dialling  bool
	connected time.Time
	// unhook reports whether the parent has left that connection open, and will.
	unhook func() bool
}

// watch starts the wait for a gateway. The caller must call stop.
func (c *Client) watch(ctx context.Context, gateway route) *watchdog {
	w := c.unarmed(ctx, gateway)
	w.arm()
	return w
}

// unarmed is watch for a caller that will call arm before the first interval is over.
func (c *Client) unarmed(ctx context.Context, gateway route) *watchdog {
	return new(watchdog).begin(ctx, c, gateway)
}

func (w *watchdog) begin(ctx context.Context, c *Client, gateway route) *watchdog {
	*w = watchdog{route: gateway, client: c, parent: ctx, silence: c.config.SilenceTimeout, answer: c.config.AnswerTimeout, since: time.Now()}
	return w
}

// unshared reports whether it has had neither a timer nor a context, by which alone other goroutines come to know it.
func (w *watchdog) unshared() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.timer == nil && w.ctx == nil
}

func (w *watchdog) arm() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer == nil && !w.since.IsZero() {
		w.checkIn(w.interval() - time.Since(w.since))
	}
}

func (w *watchdog) checkIn(d time.Duration) {
	if w.timer == nil {
		w.timer = time.AfterFunc(d, w.check)
	} else {
		w.timer.Reset(d)
	}
}

// context returns the attempt's own.
func (w *watchdog) context() context.Context {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ctx == nil {
		if w.ctx, w.cancelCtx = context.WithCancelCause(w.parent); w.cause != nil {
			w.cancelCtx(w.cause)
		}
	}
	return w.ctx
}

func (w *watchdog) cancel(cause error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.cancelLocked(cause)
}

func (w *watchdog) cancelLocked(cause error) {
	if w.cause != nil {
		return
	}
	if w.cause = context.Cause(w.parent); w.cause == nil {
		w.cause = cause
	}
	if w.ctx != nil {
		w.cancelCtx(w.cause)
	}
	if w.held != nil {
		w.held.interrupt()
	}
}

// ended returns why the attempt is over, or nil.
func (w *watchdog) ended() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.cause != nil {
		return w.cause
	}
	return context.Cause(w.parent)
}

// hold has the end of the attempt close a connection, until release.
func (w *watchdog) hold(c *connection) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.held, w.unhook = c, afterEnd(w.parent, c.interrupt); w.cause != nil {
		c.interrupt()
	}
}

// afterEnd is context.AfterFunc, which would put a context of its own around one that has the method.
func afterEnd(ctx context.Context, f func()) (stop func() bool) {
	if able, is := ctx.(interface{ AfterFunc(func()) func() bool }); is {
		return able.AfterFunc(f)
	}
	return context.AfterFunc(ctx, f)
}

func (w *watchdog) setDialling(dialling bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.dialling, w.connected = dialling, time.Now()
}

// excuse returns how much longer to wait before an attempt counts as late by `delay`. Time that went into a handshake is no
// reason for a second one, and an answer that this process has had no time to read is no reason to ask again. Hedges for
// either make more of both, until nothing else gets done (journal 149).
func (w *watchdog) excuse(delay time.Duration) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.dialling:
		return min(delay, firstHedgeFactor*w.client.config.HedgeAfter-time.Since(w.since))
	case w.held != nil && w.held.hasSpoken():
		return delay
	}
	return delay - time.Since(w.connected)
}

// release reports whether the connection has been left open.
func (w *watchdog) release() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.held = nil
	return w.unhook() && w.cause == nil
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
	w.checkIn(w.interval())
}

// rest suspends the wait, so that a slow caller is not held against the gateway.
func (w *watchdog) rest() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.since = (time.Time{}); w.timer != nil {
		w.timer.Stop()
	}
}

func (w *watchdog) stop() {
	w.rest()
	w.cancel(context.Canceled)
}

func (w *watchdog) check() {
	w.mu.Lock()
	since, timeout := w.since, w.silence/2
	w.mu.Unlock()
	if since.IsZero() {
		return
	}
	alive := w.client.probe(w.context(), w.url, timeout)

	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case !w.since.Equal(since) || w.ctx.Err() != nil:
	case !alive:
		w.cancelLocked(errors.New("it shows no sign of life"))
	case time.Since(since) >= w.answer:
		w.cancelLocked(errors.New("it is alive, but has stalled"))
	default:
		w.timer.Reset(w.interval())
	}
}

// probe reports whether the gateway answers anything at all.
func (c *Client) probe(ctx context.Context, gateway string, timeout time.Duration) bool {
	return c.headStatus(ctx, gateway, "/v1/", timeout) != 0
}

// isReady is for a gateway that is avoided. One that is cut off from its cluster is alive, and would hold up each job that went back to it.
func (c *Client) isReady(gateway string) bool {
	status := c.headStatus(context.Background(), gateway, "/readyz", c.config.SilenceTimeout)
	return status != 0 && status != http.StatusServiceUnavailable
}

// headStatus is 0 if there is no answer.
func (c *Client) headStatus(ctx context.Context, gateway, path string, timeout time.Duration) int {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	a, err := c.unarmed(ctx, route{url: gateway}).send(&message{method: http.MethodHead, path: path})
	if err != nil {
		return 0
	}
	defer a.close()
	return a.code
}

// lost describes an exchange that ended without an answer.
func (w *watchdog) lost(err error) *failure {
	if local, is := errors.AsType[unsendable](err); is {
		return localFailure(local.error)
	}
	if cause := w.ended(); cause != nil {
		err = cause
	}
	if f := distrust(w.url, err); f != nil {
		return f
	}
	return noAnswer(w.url, err)
}
