package lean

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/internal/base/socket"
)

// A write may take writeTimeout, as the doors have it, and up to writeSlack more, so that few writes move the deadline.
const writeTimeout, writeSlack = time.Minute, 5 * time.Second

// conn is a connection that has been taken over. While it is idle it holds no buffer.
//
// A request that is answered in time moves no deadline, and sets and stops one timer.
type conn struct {
	net.Conn
	// socket lies beneath, and is nil if that is not the system's own.
	socket *socket.Conn
	pace   pace
	server *Server
	remote string
	ctx    context.Context
	cancel context.CancelFunc
	busy   atomic.Bool
	// rested is when its last request ended, and writeBy is its write deadline. Both are on the server's clock.
	rested, writeBy atomic.Int64

	// arriving is cleared by whichever comes first: the request's last byte, or the timer.
	arriving atomic.Bool
	// first is the first byte of the next request. Once the timer has fired, it is onLate that reads it, and says so in watched.
	first   [1]byte
	timer   *time.Timer
	watched chan error

	mu sync.Mutex
	// announces is set while the client is to be told that its reply is late.
	announces bool
}

func (s *Server) newConn(raw net.Conn, remote string) *conn {
	c := &conn{Conn: raw, server: s, remote: remote, watched: make(chan error, 1)}
	c.ctx, c.cancel = context.WithCancel(s.connContext(context.Background(), raw))
	if c.socket = socket.Of(raw); c.socket != nil {
		c.socket.Footprint.Add(c)
	}
	return c
}

func (c *conn) serve(early []byte) {
	defer c.cancel()
	var unused []byte
	if c.server.add(c) {
		unused = c.serveLean(early)
	}
	if c.socket != nil {
		c.socket.Unpark()
	}
	if c.server.remove(c); unused != nil {
		c.server.returns.give(c.Conn, unused)
	} else {
		_ = c.Close()
	}
}

// serveLean returns the start of a request that it cannot serve, or nil if the connection is to be closed.
func (c *conn) serveLean(early []byte) (unused []byte) {
	c.rest()
	c.allow(c.server.full.IdleTimeout)
	var err error
	if copy(c.first[:], early) == 0 {
		err = c.readFirst()
	}
	for err == nil {
		c.begin()
		r, buffer := c.readRequest(append(recycle.Get(maxHeadBytes + maxBodyBytes)[:0], c.first[0]))
		if r == nil || !c.arriving.Swap(false) {
			if !c.timer.Stop() && <-c.watched != nil {
				return nil
			}
			return buffer
		}
		whole := c.answer(r)
		watching := !c.timer.Stop()
		if !whole {
			return nil
		}
		if c.rest(); watching {
			err = <-c.watched
		} else {
			c.settle()
			err = c.readFirst()
		}
	}
	return nil
}

func (c *conn) begin() {
	c.busy.Store(true)
	if c.arriving.Store(true); c.timer == nil {
		c.timer = time.AfterFunc(lateAfter, c.onLate)
	} else {
		c.timer.Reset(lateAfter)
	}
}

func (c *conn) rest() {
	c.rested.Store(int64(c.server.clock()))
	c.busy.Store(false)
}

func (c *conn) allow(wait time.Duration) {
	_ = c.SetReadDeadline(time.Now().Add(wait)) // If the connection is broken, its next read says so.
}

// readFirst moves the read deadline only when that has passed. It passes over the line end that some clients send after a body.
func (c *conn) readFirst() error {
	for passed := 0; ; {
		n, err := c.Read(c.first[:])
		if n > 0 {
			if passed++; passed > len(endOfHead) || c.first[0] != '\r' && c.first[0] != '\n' {
				return nil
			}
			continue
		}
		left := c.server.full.IdleTimeout
		if !c.busy.Load() {
			left -= c.server.clock() - time.Duration(c.rested.Load())
		}
		if err != nil && (left <= 0 || !errors.Is(err, os.ErrDeadlineExceeded)) {
			return err
		}
		c.allow(left)
	}
}

// onLate leaves a request that is still arriving to net/http and the doors' own rules. Any other learns from now on if its client leaves.
func (c *conn) onLate() {
	if c.arriving.Swap(false) {
		c.allow(-1)
		c.watched <- nil
		return
	}
	err := c.announce()
	if err == nil {
		err = c.readFirst()
	}
	if err != nil {
		c.cancel()
	}
	c.watched <- err
}

func (c *conn) announce() (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.announces {
		if err = c.send(c.server.interim(http.StatusProcessing)); err != nil {
			_ = c.Close() // No reply may follow half a line.
		}
	}
	return err
}

func (c *conn) setAnnounces(announces bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.announces = announces
}

func (c *conn) send(data []byte) error {
	if due := c.server.clock() + writeTimeout; int64(due) > c.writeBy.Load() {
		c.writeBy.Store(int64(due + writeSlack))
		_ = c.SetWriteDeadline(time.Now().Add(writeTimeout + writeSlack)) // If the connection is broken, the write says so.
	}
	_, err := c.Write(data)
	return err
}

// readRequest adds to the buffer, and returns a request if that is just what the buffer then holds.
func (c *conn) readRequest(buffer []byte) (*request, []byte) {
	more := func() bool {
		n, err := c.Read(buffer[len(buffer):cap(buffer)])
		buffer = buffer[:len(buffer)+n]
		return err == nil
	}
	end := -1
	for end < 0 {
		if len(buffer) >= maxHeadBytes || !more() {
			return nil, buffer
		}
		end = bytes.Index(buffer[:min(len(buffer), maxHeadBytes)], []byte(endOfHead))
	}
	r := &request{exchange: c.server.exchanges.Get().(*exchange)}
	if !r.parseHead(string(buffer[:end+len("\r\n")])) || !c.server.suits(&r.Request) {
		return nil, buffer
	}
	end += len(endOfHead)
	size := end + int(r.ContentLength)
	for len(buffer) < size && more() {
	}
	if len(buffer) != size {
		return nil, buffer
	}
	r.body, r.ctx.Context = body{buffer: buffer, unread: buffer[end:]}, c.ctx
	r.Body, r.RemoteAddr = &r.body, c.remote
	r.Request = *r.WithContext(&r.ctx)
	return r, buffer
}

// answer reports whether the connection can take another request. Like net/http, it lets a panic end only the connection.
func (c *conn) answer(r *request) (whole bool) {
	defer func() {
		r.ctx.end()
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // As net/http compares it.
			c.server.full.ErrorLog.Printf("http: panic serving %v: %v\n%s", c.remote, cause, debug.Stack())
		}
	}()
	if r.ContentLength == 0 {
		r.body.release()
	}
	c.setAnnounces(wantsProcessing(&r.Request))
	began := c.server.clock()
	c.pace.note(began)
	r.reply.conn = c
	c.server.handler.ServeHTTP(&r.reply, &r.Request)
	if now := c.server.clock(); now-began >= lateAfter && r.reply.status < http.StatusInternalServerError && !waitsByDesign(&r.Request) {
		c.server.lateness.note(now)
	}
	whole = r.reply.finish()
	r.body.release()
	r.exchange.reset()
	c.server.exchanges.Put(r.exchange)
	return whole
}
