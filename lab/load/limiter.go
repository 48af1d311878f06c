package load

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// limiter gives a job's operations their time limits, one after another. context.WithTimeout would make a timer, a channel
// and a map for each, and have all jobs queue for the lock of the run's context (journals 119 and 200).
type limiter struct {
	// current serves every operation until one runs out of time. It begins as `first`, which lies within the job.
	current *limited
	first   limited
}

// begin returns the context of an operation, which must not be used after end. The parent is the same in every call, and frees it by ending.
func (l *limiter) begin(parent context.Context, limit time.Duration) context.Context {
	if l.current == nil {
		l.current = l.first.start(parent)
	} else if l.current.expired.Load() {
		l.current = new(limited).start(parent)
	}
	l.current.setDeadline(time.Now().Add(limit))
	return l.current
}

func (l *limiter) end() { l.current.setDeadline(time.Time{}) }

// limited is a context whose deadline moves. Its timer is left running, and is set again when it turns out to be early.
type limited struct {
	parent, inner context.Context
	cancel        context.CancelCauseFunc
	expired       atomic.Bool
	unhook        func() bool

	mu sync.Mutex
	// deadline is zero between operations, and checkAt while the timer does not run.
	deadline, checkAt time.Time
	timer             *time.Timer
	// hook is called when the context ends, which sets `ended`.
	hook  func()
	ended bool
}

func (c *limited) start(parent context.Context) *limited {
	c.parent, c.unhook = parent, func() bool { return c.takeHook(false) != nil }
	c.inner, c.cancel = context.WithCancelCause(parent)
	context.AfterFunc(c.inner, func() {
		if hook := c.takeHook(true); hook != nil {
			hook()
		}
	})
	return c
}

func (c *limited) setDeadline(deadline time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.deadline = deadline; !deadline.IsZero() && (c.checkAt.IsZero() || deadline.Before(c.checkAt)) {
		c.arm()
	}
}

func (c *limited) arm() {
	if c.checkAt = c.deadline; c.timer == nil {
		c.timer = time.AfterFunc(time.Until(c.checkAt), c.check)
	} else {
		c.timer.Reset(time.Until(c.checkAt))
	}
}

func (c *limited) check() {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch c.checkAt = (time.Time{}); {
	case c.deadline.IsZero():
	case time.Now().Before(c.deadline):
		c.arm()
	default:
		c.expired.Store(true)
		c.cancel(context.DeadlineExceeded)
	}
}

// AfterFunc is what context.AfterFunc looks for. One function at a time costs no allocation, and its stop must be called only once.
func (c *limited) AfterFunc(f func()) (stop func() bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hook != nil || c.ended {
		return context.AfterFunc(c.inner, f)
	}
	c.hook = f
	return c.unhook
}

func (c *limited) takeHook(ending bool) (hook func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	hook, c.hook, c.ended = c.hook, nil, c.ended || ending
	return hook
}

func (c *limited) Deadline() (time.Time, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if parents, has := c.parent.Deadline(); c.deadline.IsZero() || has && parents.Before(c.deadline) {
		return parents, has
	}
	return c.deadline, true
}

func (c *limited) Done() <-chan struct{} { return c.inner.Done() }
func (c *limited) Value(key any) any     { return c.parent.Value(key) }

func (c *limited) Err() error {
	if !c.expired.Load() && c.parent.Err() == nil {
		return nil
	}
	if <-c.Done(); errors.Is(context.Cause(c.inner), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return c.inner.Err()
}
