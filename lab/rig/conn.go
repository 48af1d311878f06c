package rig

import (
	"bytes"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// maxHeldBytes stands for a socket's buffer: beyond it, a write waits.
	maxHeldBytes = 1 << 20
	// linger is how long a closed connection goes on trying to deliver what it holds.
	linger = 30 * time.Second
)

// conn holds writes back while its link is cut or slow. A goroutine runs for it only while it holds some.
type conn struct {
	net.Conn
	wire *Wire

	mu        sync.Mutex
	held      []parcel
	heldBytes int
	// moved is closed and renewed whenever any of these fields changes.
	moved    chan struct{}
	deadline time.Time
	closedAt time.Time
	broken   bool
}

type parcel struct {
	data []byte
	due  time.Time
}

func (c *conn) announce() {
	close(c.moved)
	c.moved = make(chan struct{})
}

func (c *conn) Write(p []byte) (int, error) {
	link, _ := c.wire.get()
	if link.Refused {
		c.sever()
	}
	if err := c.lockWithRoom(); err != nil {
		return 0, &net.OpError{Op: "write", Net: "tcp", Err: err}
	}
	switch {
	case c.wire.happens(link.Loss):
		c.mu.Unlock()
		c.sever()
		return len(p), nil
	case len(c.held) == 0 && !link.Cut && link.Delay+link.Jitter == 0:
		c.mu.Unlock()
		return c.Conn.Write(p)
	}
	defer c.mu.Unlock()
	c.held = append(c.held, parcel{bytes.Clone(p), time.Now().Add(link.Delay + c.wire.upTo(link.Jitter))})
	if c.heldBytes += len(p); len(c.held) == 1 {
		// The deadline is for the writer's wait, and must not fail bytes that were taken in time.
		_ = c.Conn.SetWriteDeadline(time.Time{})
		go c.deliver()
	}
	return len(p), nil
}

// lockWithRoom holds the lock if it returns nil.
func (c *conn) lockWithRoom() error {
	for {
		c.mu.Lock()
		err, moved, deadline := c.obstacle(), c.moved, c.deadline
		if err == nil && c.heldBytes < maxHeldBytes {
			return nil
		}
		c.mu.Unlock()
		if err != nil {
			return err
		}
		await(deadline, moved, nil)
	}
}

func (c *conn) obstacle() error {
	switch {
	case !c.closedAt.IsZero():
		return net.ErrClosed
	case c.broken:
		return syscall.ECONNRESET
	case !c.deadline.IsZero() && !time.Now().Before(c.deadline):
		return os.ErrDeadlineExceeded
	}
	return nil
}

// deliver sends what is held. The first parcel stays in the list until it is written, so that no write overtakes it.
func (c *conn) deliver() {
	for {
		link, changed := c.wire.get()
		c.mu.Lock()
		next, moved, closedAt, broken := c.held[0], c.moved, c.closedAt, c.broken
		c.mu.Unlock()
		var giveUp time.Time
		if !closedAt.IsZero() {
			giveUp = closedAt.Add(linger)
		}
		switch {
		case broken || link.Refused || (!giveUp.IsZero() && !time.Now().Before(giveUp)):
			c.sever()
			return
		case link.Cut:
			await(giveUp, moved, changed)
		case time.Now().Before(next.due):
			await(next.due, moved, changed)
		default:
			if _, err := c.Conn.Write(next.data); err != nil {
				c.sever()
				return
			}
			if !c.delivered() {
				return
			}
		}
	}
}

// delivered drops the first parcel, and says whether there are more.
func (c *conn) delivered() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heldBytes -= len(c.held[0].data)
	c.held = c.held[1:]
	c.announce()
	switch {
	case len(c.held) > 0:
		return true
	case c.closedAt.IsZero():
		_ = c.Conn.SetWriteDeadline(c.deadline)
	default:
		_ = c.Conn.Close()
	}
	c.held = nil
	return false
}

func (c *conn) sever() {
	c.mu.Lock()
	c.broken = true
	c.announce()
	c.mu.Unlock()
	_ = c.Conn.Close()
}

// Close leaves what is held on its way, as a socket does. The end of a connection does not cross a cut either.
func (c *conn) Close() error {
	link, _ := c.wire.get()
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closedAt.IsZero() {
		return net.ErrClosed
	}
	c.closedAt = time.Now()
	c.announce()
	switch {
	case c.broken:
		return nil
	case len(c.held) == 0 && !link.Cut:
		return c.Conn.Close()
	case len(c.held) == 0:
		c.held = []parcel{{}}
		go c.deliver()
	}
	// Readers and writers must wake now, and the last delivery must not wait for ever on a peer that does not read.
	_ = c.Conn.SetReadDeadline(c.closedAt)
	return c.Conn.SetWriteDeadline(c.closedAt.Add(linger))
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closedAt.IsZero() {
		return 0, &net.OpError{Op: "read", Net: "tcp", Err: net.ErrClosed}
	}
	return n, err
}

func (c *conn) SetDeadline(at time.Time) error {
	if err := c.SetReadDeadline(at); err != nil {
		return err
	}
	return c.SetWriteDeadline(at)
}

func (c *conn) SetReadDeadline(at time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closedAt.IsZero() {
		return net.ErrClosed
	}
	return c.Conn.SetReadDeadline(at)
}

func (c *conn) SetWriteDeadline(at time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closedAt.IsZero() {
		return net.ErrClosed
	}
	c.deadline = at
	if len(c.held) > 0 {
		c.announce()
		return nil
	}
	return c.Conn.SetWriteDeadline(at)
}

// await returns at a time, unless that is zero, or when either channel is closed.
func await(until time.Time, one, other <-chan struct{}) {
	var due <-chan time.Time
	if !until.IsZero() {
		timer := time.NewTimer(time.Until(until))
		defer timer.Stop()
		due = timer.C
	}
	select {
	case <-due:
	case <-one:
	case <-other:
	}
}
