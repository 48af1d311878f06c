package lean

import (
	"context"
	"sync/atomic"
)

// requestContext is its connection's, but also ends with its request. It is context.WithCancel, put off until somebody
// waits for the end, which few small requests do.
type requestContext struct {
	context.Context
	ended atomic.Bool
	own   atomic.Pointer[cancellable]
}

type cancellable struct {
	context.Context
	cancel context.CancelFunc
}

func (c *requestContext) Done() <-chan struct{} {
	if c.own.Load() == nil {
		ctx, cancel := context.WithCancel(c.Context)
		if !c.own.CompareAndSwap(nil, &cancellable{ctx, cancel}) {
			cancel()
		}
	}
	if c.ended.Load() {
		c.end()
	}
	return c.own.Load().Done()
}

func (c *requestContext) Err() error {
	if !c.ended.Load() && c.Context.Err() == nil {
		return nil
	}
	<-c.Done()
	return context.Canceled
}

// Value lets the context package find the one that it has made, and so tie others to it without a goroutine.
func (c *requestContext) Value(key any) any {
	if own := c.own.Load(); own != nil {
		return own.Value(key)
	}
	return c.Context.Value(key)
}

func (c *requestContext) end() {
	c.ended.Store(true)
	if own := c.own.Load(); own != nil {
		own.cancel()
	}
}
