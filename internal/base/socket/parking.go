package socket

import (
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/prefetch"
)

// parking is the state of a connection that a Poller watches. The Conn's lock guards it, and is held during system calls.
type parking struct {
	poller *Poller
	fd     uintptr
	// readable is cleared by a read that empties the socket, unless the other end has gone.
	readable, hungUp bool
	// waiting is set while the reader waits for its turn, and is in no chain yet.
	waiting bool
	turn    sync.Cond
	// next is woken by this one's reader.
	next *Conn
	// alarm wakes the reader at its deadline.
	alarm *time.Timer
}

// Park moves the connection from Go's poller to another, if it can. No read or write may be under way.
// It stays there until Unpark, or until a write has to wait.
func (c *Conn) Park(p *Poller) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.poller != nil || c.closed {
		return
	}
	// Go lets go of a descriptor only by closing it, so the poller takes a copy.
	var taken bool
	if c.raw.Control(func(fd uintptr) { c.fd, taken = p.add(fd, c) }) != nil || !taken {
		return
	}
	_ = c.file.Close()
	c.poller, c.file, c.raw, c.readable = p, nil, nil, true
	c.setAlarm()
}

// Unpark gives the connection back to Go's poller.
func (c *Conn) Unpark() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unpark()
}

func (c *Conn) unpark() {
	if c.poller == nil {
		return
	}
	c.poller.remove(c.fd)
	c.poller, c.file = nil, os.NewFile(c.fd, "socket")
	// If Go's poller has no room for it, its next wait fails.
	c.raw, _ = c.file.SyscallConn()
	_, _ = c.file.SetReadDeadline(c.readBy), c.file.SetWriteDeadline(c.writeBy)
	c.setAlarm()
	c.turn.Signal()
}

func (c *Conn) setAlarm() {
	if c.alarm != nil {
		c.alarm.Stop()
	}
	if c.poller != nil && !c.readBy.IsZero() {
		c.alarm = time.AfterFunc(time.Until(c.readBy), func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.turn.Signal()
		})
	}
}

// readParked makes the read, or else returns the way to make it.
func (c *Conn) readParked() syscall.RawConn {
	c.mu.Lock()
	defer c.mu.Unlock()
	for r := &c.reading; c.poller != nil; c.awaitTurn() {
		if hasPassed(c.readBy) {
			r.err = os.ErrDeadlineExceeded
			return nil
		}
		if c.readable {
			done := r.call(c.fd)
			if c.readable = done && (r.bytes == len(r.data) || r.bytes <= 0 || c.hungUp); done {
				return nil
			}
		}
	}
	return c.raw
}

// awaitTurn wakes the next reader of its chain. Go runs that on the same thread once this one waits again, with the code
// and the shared data that both need still in the cache. If that takes long, another thread takes it.
func (c *Conn) awaitTurn() {
	c.waiting = true
	c.turn.Wait()
	prefetch.Callers()
	c.Footprint.Fetch()
	if c.next != nil {
		c.next.turn.Signal()
	}
	c.waiting, c.next = false, nil
}

// hear reports whether the connection has a reader to be woken, which will then wake the next.
func (c *Conn) hear(hungUp bool, next *Conn) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.readable, c.hungUp = true, c.hungUp || hungUp; !c.waiting {
		return false
	}
	c.waiting, c.next = false, next
	return true
}
