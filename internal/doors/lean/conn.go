package lean

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/recycle"
)

const (
	// restPatience is for the rest of a request whose first bytes have come. A slower one is for net/http and the doors' own rules.
	restPatience = 20 * time.Millisecond
	// A request that has taken watchAfter learns if its client leaves.
	watchAfter = 100 * time.Millisecond
)

// conn is a connection that has been taken over. While it is idle it holds no buffer.
type conn struct {
	net.Conn
	server *Server
	remote string
	ctx    context.Context
	cancel context.CancelFunc
	busy   atomic.Bool

	// first is the first byte of the next request. Once watch has fired, it is watch that reads it, and says so in watched.
	first   [1]byte
	watch   *time.Timer
	watched chan error
}

func (s *Server) newConn(raw net.Conn, remote string) *conn {
	c := &conn{Conn: raw, server: s, remote: remote, watched: make(chan error, 1)}
	c.ctx, c.cancel = context.WithCancel(s.connContext(context.Background(), raw))
	return c
}

func (c *conn) serve(early []byte) {
	defer c.cancel()
	var unused []byte
	if c.server.add(c) {
		unused = c.serveLean(early)
	}
	if c.server.remove(c); unused != nil {
		c.server.returns.give(c.Conn, unused)
	} else {
		_ = c.Close()
	}
}

// serveLean returns the start of a request that it cannot serve, or nil if the connection is to be closed.
func (c *conn) serveLean(early []byte) (unused []byte) {
	c.allow(c.server.full.IdleTimeout)
	var err error
	if copy(c.first[:], early) == 0 {
		err = c.readFirst()
	}
	for err == nil {
		c.busy.Store(true)
		buffer := append(recycle.Get(maxHeadBytes + maxBodyBytes)[:0], c.first[0])
		r, buffer := c.readRequest(buffer)
		if r == nil {
			return buffer
		}
		c.allow(c.server.full.IdleTimeout)
		c.startWatch()
		whole := c.answer(r)
		watching := !c.watch.Stop()
		if recycle.Put(buffer); !whole {
			return nil
		}
		if c.busy.Store(false); watching {
			c.allow(c.server.full.IdleTimeout)
			err = <-c.watched
		} else {
			err = c.readFirst()
		}
	}
	return nil
}

func (c *conn) allow(wait time.Duration) {
	_ = c.SetReadDeadline(time.Now().Add(wait)) // If the connection is broken, its next read says so.
}

func (c *conn) readFirst() error {
	for {
		if n, err := c.Read(c.first[:]); n > 0 {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (c *conn) startWatch() {
	if c.watch != nil {
		c.watch.Reset(watchAfter)
		return
	}
	c.watch = time.AfterFunc(watchAfter, func() {
		err := c.readFirst()
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			c.cancel()
		}
		c.watched <- err
	})
}

// readRequest adds to the buffer, and returns a request if that is just what the buffer then holds.
func (c *conn) readRequest(buffer []byte) (*http.Request, []byte) {
	c.allow(restPatience)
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
	r := &http.Request{RemoteAddr: c.remote}
	if !parseHead(string(buffer[:end+len("\r\n")]), r) || !c.server.suits(r) {
		return nil, buffer
	}
	end += len(endOfHead)
	size := end + int(r.ContentLength)
	for len(buffer) < size && more() {
	}
	if len(buffer) != size {
		return nil, buffer
	}
	content := &body{}
	content.Reset(buffer[end:])
	r.Body = content
	return r, buffer
}

// answer reports whether the connection can take another request. Like net/http, it lets a panic end only the connection.
func (c *conn) answer(r *http.Request) (whole bool) {
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // As net/http compares it.
			c.server.full.ErrorLog.Printf("http: panic serving %v: %v\n%s", c.remote, cause, debug.Stack())
		}
	}()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	w := &reply{conn: c.Conn, header: http.Header{}}
	c.server.handler.ServeHTTP(w, r.WithContext(ctx))
	return w.finish()
}
