package network

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// One read in shortReadOneIn ends early, as where a packet ends.
const shortReadOneIn = 16

// conn is one end of a connection.
type conn struct {
	host *Host
	peer *conn
	// inbox holds what the peer has written, also what is still on its way.
	inbox      []segment
	inboxBytes int
	// ending, if set, is what a read returns from endsAt on, once the inbox is empty. Any but io.EOF fails writes too.
	ending           error
	endsAt           time.Time
	closed           bool
	reading, writing side
}

type segment struct {
	data []byte
	due  time.Time
}

// side is where a reader, or a writer, waits.
type side struct {
	// turn admits one at a time, as Go does to a socket.
	turn     sync.Mutex
	deadline time.Time
	woken    chan struct{}
	timer    *time.Timer
}

func newConn(host *Host) *conn {
	c := &conn{host: host}
	for _, s := range []*side{&c.reading, &c.writing} {
		s.woken, s.timer = make(chan struct{}, 1), time.NewTimer(0)
	}
	host.conns = append(host.conns, c)
	return c
}

func (s *side) wake() {
	select {
	case s.woken <- struct{}{}:
	default:
	}
}

// wait returns when woken, at the deadline, or at `until` if that is not zero.
func (s *side) wait(until time.Time) {
	if until.IsZero() || !s.deadline.IsZero() && s.deadline.Before(until) {
		until = s.deadline
	}
	if until.IsZero() {
		<-s.woken
		return
	}
	s.timer.Reset(time.Until(until))
	select {
	case <-s.woken:
	case <-s.timer.C:
	}
}

func reached(at time.Time) bool { return !at.IsZero() && time.Until(at) <= 0 }

func (c *conn) obstacle(s *side) error {
	switch {
	case c.closed:
		return net.ErrClosed
	case reached(s.deadline):
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (c *conn) Read(p []byte) (int, error) {
	c.reading.turn.Lock()
	defer c.reading.turn.Unlock()
	for {
		switch err := c.obstacle(&c.reading); {
		case err != nil:
			return 0, failure("read", err)
		case len(c.inbox) > 0 && reached(c.inbox[0].due):
			return c.take(p), nil
		case len(c.inbox) > 0:
			c.reading.wait(c.inbox[0].due)
		case !reached(c.endsAt):
			c.reading.wait(c.endsAt)
		case c.ending == io.EOF: //nolint:errorlint // It is never wrapped.
			return 0, io.EOF
		default:
			return 0, failure("read", c.ending)
		}
	}
}

func (c *conn) take(p []byte) (taken int) {
	if most := min(len(p), len(c.inbox[0].data)); most > 1 && rand.N(shortReadOneIn) == 0 {
		p = p[:1+rand.N(most)]
	}
	for taken < len(p) && len(c.inbox) > 0 && reached(c.inbox[0].due) {
		n := copy(p[taken:], c.inbox[0].data)
		if taken, c.inbox[0].data = taken+n, c.inbox[0].data[n:]; len(c.inbox[0].data) == 0 {
			c.inbox = slices.Delete(c.inbox, 0, 1)
		}
	}
	c.inboxBytes -= taken
	c.peer.writing.wake()
	return taken
}

func (c *conn) Write(p []byte) (written int, err error) {
	c.writing.turn.Lock()
	defer c.writing.turn.Unlock()
	for written < len(p) {
		var brokenAt time.Time
		if c.ending != io.EOF { //nolint:errorlint // It is never wrapped.
			brokenAt = c.endsAt
		}
		switch room, err := c.host.network.bufferBytes-c.peer.inboxBytes, c.obstacle(&c.writing); {
		case err != nil:
			return written, failure("write", err)
		case reached(brokenAt):
			return written, failure("write", c.ending)
		case room == 0:
			c.writing.wait(brokenAt)
		default:
			part := p[written:min(len(p), written+room)]
			c.send(part)
			written += len(part)
		}
	}
	return written, nil
}

func (c *conn) arrival(data []byte) time.Time {
	return time.Now().Add(c.host.network.carry(string(c.host.address), string(c.peer.host.address), data))
}

func (c *conn) send(data []byte) {
	due := c.arrival(data)
	c.peer.inboxBytes += len(data)
	switch {
	case !c.peer.closed:
		if c.peer.inbox = append(c.peer.inbox, segment{bytes.Clone(data), due}); len(c.peer.inbox) == 1 {
			c.peer.reading.wake()
		}
	case c.peer.host.booted == nil:
		c.endAt(due, syscall.ECONNRESET)
	}
}

// endAt has no effect on a connection that fails sooner. An end of file that has come stays one for the reader of a
// real socket, but here turns into the failure; no caller can count on which it sees.
func (c *conn) endAt(at time.Time, ending error) {
	if c.ending == nil || ending != io.EOF && (c.ending == io.EOF || at.Before(c.endsAt)) { //nolint:errorlint // It is never wrapped.
		c.ending, c.endsAt = ending, at
		c.reading.wake()
		c.writing.wake()
	}
}

// dropLate loses the last of what has not arrived yet.
func (c *conn) dropLate() {
	for len(c.inbox) > 0 && !reached(c.inbox[len(c.inbox)-1].due) && rand.N(2) == 0 {
		c.inbox = c.inbox[:len(c.inbox)-1]
	}
}

// Close resets the connection if anything is left unread.
func (c *conn) Close() error {
	if c.closed {
		return failure("close", net.ErrClosed)
	}
	ending := io.EOF
	if c.inboxBytes > 0 {
		ending = syscall.ECONNRESET
	}
	c.closed, c.inbox = true, nil
	c.host.conns = slices.DeleteFunc(c.host.conns, func(other *conn) bool { return other == c })
	c.peer.endAt(c.arrival(nil), ending)
	c.reading.wake()
	c.writing.wake()
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return c.host.address }
func (c *conn) RemoteAddr() net.Addr { return c.peer.host.address }

func (c *conn) SetReadDeadline(at time.Time) error  { return c.reading.limit(at) }
func (c *conn) SetWriteDeadline(at time.Time) error { return c.writing.limit(at) }

func (c *conn) SetDeadline(at time.Time) error {
	_ = c.reading.limit(at)
	return c.writing.limit(at)
}

func (s *side) limit(at time.Time) error {
	s.deadline = at
	s.wake()
	return nil
}
