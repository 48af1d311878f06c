package load

import (
	"context"
	"errors"
	"time"
)

// limiter gives operations their time limits, one after another. context.WithTimeout would make a timer, a channel
// and a map for each, and have all jobs queue for the lock of the run's context (journal 119).
type limiter struct {
	// ctx serves every operation until one runs out of time.
	ctx   context.Context
	timer *time.Timer
}

// begin returns the context of an operation, which must not be used after end. The parent is the same in every call, and frees it by ending.
func (l *limiter) begin(parent context.Context, limit time.Duration) context.Context {
	deadline := time.Now().Add(limit)
	if l.ctx != nil {
		l.timer.Reset(limit)
		return &limited{l.ctx, deadline}
	}
	ctx, cancel := context.WithCancelCause(parent)
	l.ctx, l.timer = ctx, time.AfterFunc(limit, func() { cancel(context.DeadlineExceeded) })
	return &limited{ctx, deadline}
}

func (l *limiter) end() {
	if !l.timer.Stop() {
		l.ctx = nil
	}
}

type limited struct {
	context.Context
	deadline time.Time
}

func (c *limited) Deadline() (time.Time, bool) {
	if parents, has := c.Context.Deadline(); has && parents.Before(c.deadline) {
		return parents, true
	}
	return c.deadline, true
}

func (c *limited) Err() error {
	err := c.Context.Err()
	if err != nil && errors.Is(context.Cause(c.Context), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}
