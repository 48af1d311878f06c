// Package lean serves small requests for much less than net/http takes, and leaves all others to it.
//
// For each request net/http starts a goroutine that watches for the client's leaving, wakes it again, and moves several
// deadlines. So a connection that has had one small request is taken over, and its next ones are read, handled and answered
// on one goroutine. A request that is large, slow or in any way unusual goes back to net/http, unread, with its connection.
// Nothing is ever refused here, so the limits and the errors are those of net/http. The handler is the same either way.
package lean

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/poison"
	"github.com/tidewater-imaging/varve/internal/base/socket"
)

const stopPoll = 5 * time.Millisecond

// Server is an http.Server with the lean path in front.
type Server struct {
	// Strain may be set before Serve. It is transport.Net.Strain, which counts as 1 without it.
	Strain func() float64

	full    *http.Server
	handler http.Handler
	// connContext is the one that full came with.
	connContext func(context.Context, net.Conn) context.Context
	prefix      string
	returns     *returns
	started     time.Time
	exchanges   poison.Pool // of *exchange
	headers     poison.Pool // of replies
	lateness    lateness
	date        atomic.Pointer[date]
	poller      socket.Poller
	crowded     atomic.Bool

	mu       sync.Mutex
	conns    map[*conn]struct{}
	stopping bool
}

// New takes a server that has a Handler, a ConnContext, an IdleTimeout and an ErrorLog. Requests whose paths have the
// prefix may take the lean path. Their replies should have a Content-Length, and their writers can neither flush nor hijack.
// Nothing may use a request's or a reply's Header once the handler has returned. The strings in them stay valid.
func New(full *http.Server, prefix string) *Server {
	s := &Server{full: full, handler: full.Handler, connContext: full.ConnContext, prefix: prefix, returns: newReturns(), conns: map[*conn]struct{}{}}
	s.Strain = func() float64 { return 1 }
	s.started, s.exchanges.New = time.Now(), func() any { return newExchange() }
	s.headers.New = func() any { return http.Header{} }
	full.Handler = http.HandlerFunc(s.serveFully)
	full.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		c, _ = unwrap(c)
		return s.connContext(ctx, c)
	}
	return s
}

func (s *Server) clock() time.Duration { return time.Since(s.started) }

// Serve is that of http.Server.
func (s *Server) Serve(listener net.Listener) error {
	go func() { _ = s.full.Serve(s.returns) }() // It fails only by being stopped.
	return s.full.Serve(listener)
}

// Stop lets the requests under way finish until ctx ends, and closes every connection.
func (s *Server) Stop(ctx context.Context) {
	s.closeConns(false)
	if s.full.Shutdown(ctx) != nil {
		_ = s.full.Close() // It can fail only to close the listener, which Shutdown has done.
	}
	_ = s.returns.Close()
	for s.closeConns(ctx.Err() != nil) > 0 {
		time.Sleep(stopPoll)
	}
}

func (s *Server) closeConns(busyToo bool) (left int) {
	var doomed []*conn
	s.mu.Lock()
	s.stopping = true
	for c := range s.conns {
		if busyToo || !c.busy.Load() {
			doomed = append(doomed, c)
			delete(s.conns, c)
		}
	}
	left = len(s.conns)
	s.mu.Unlock()
	for _, c := range doomed {
		c.cancel()
		go c.Close() //nolint:errcheck // A farewell of TLS may wait for seconds.
	}
	return left
}

func (s *Server) add(c *conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.stopping {
		s.conns[c] = struct{}{}
	}
	s.crowded.Store(len(s.conns) >= crowd)
	return !s.stopping
}

func (s *Server) remove(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.conns, c)
	s.crowded.Store(len(s.conns) >= crowd)
}

// serveFully is net/http's handler. It takes the connection over after a request that could have been lean, and after
// any PUT, since net/http passes over a line end that follows a body only if that is a POST's.
func (s *Server) serveFully(w http.ResponseWriter, r *http.Request) {
	s.setBusy(w.Header())
	put := r.Method == http.MethodPut && r.Proto == "HTTP/1.1" && !r.Close && r.Header["Upgrade"] == nil
	switch {
	case r.Header["Expect"] != nil && r.ContentLength != 0:
		if ended := s.serveAsking(w, r); ended && put {
			s.takeOver(w, r)
		}
	case put || s.suits(r):
		body, watched := &watchedBody{ReadCloser: r.Body}, *r
		watched.Body = body
		if s.handleFully(w, &watched); !endsConnection(w.Header()) && body.finish(r.ContentLength) {
			s.takeOver(w, r)
		}
	default:
		s.handleFully(w, r)
	}
}

// takeOver follows a request whose body has been read to its end.
func (s *Server) takeOver(w http.ResponseWriter, r *http.Request) {
	control := http.NewResponseController(w)
	if endsConnection(w.Header()) || control.Flush() != nil {
		return
	}
	raw, buffered, err := control.Hijack()
	if err != nil {
		return
	}
	raw, ahead := unwrap(raw)
	early, _ := buffered.Peek(buffered.Reader.Buffered())
	// net/http's watch may have read the next request's first byte. A client that is further ahead is for net/http.
	if early = bytes.TrimLeft(slices.Concat(early, ahead), "\r\n"); len(early) > 1 {
		s.returns.give(raw, early)
		return
	}
	go s.newConn(raw, r.RemoteAddr).serve(early)
}

// suits reports whether a request is of the plainest kind: its body's length is known, and it asks nothing of the connection.
func (s *Server) suits(r *http.Request) bool {
	h, connection := r.Header, r.Header["Connection"]
	return (r.Method == http.MethodGet || r.Method == http.MethodPost || r.Method == http.MethodPut) && r.Proto == "HTTP/1.1" &&
		strings.HasPrefix(r.RequestURI, s.prefix) && r.ContentLength >= 0 && r.ContentLength <= maxBodyBytes &&
		h["Expect"] == nil && h["Transfer-Encoding"] == nil && h["Upgrade"] == nil &&
		(connection == nil || len(connection) == 1 && strings.EqualFold(connection[0], "keep-alive"))
}

func endsConnection(reply http.Header) bool {
	return reply["Content-Length"] == nil || reply["Connection"] != nil
}
