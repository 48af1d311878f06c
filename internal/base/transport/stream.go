package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
)

const (
	maxPooledPerNode = 16
	pooledTimeout    = time.Minute
	// streamBufferBytes holds one of net/http's 32 KiB pieces with its framing, so each is one write.
	streamBufferBytes = 36 << 10
	// pieceBytes of a body in memory are sent at a time.
	pieceBytes = 512 << 10
	// statusHandlerError marks a response whose body is one frameError.
	statusHandlerError = http.StatusUnprocessableEntity
)

func (n *Net) newPool(r *remote) *http.Transport {
	return &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			conn, err := n.dial(ctx, r.node)
			if err != nil && ctx.Err() == nil && n.ctx.Err() == nil {
				n.blame(r, err)
			}
			return conn, err
		},
		DisableCompression:     true,
		MaxIdleConnsPerHost:    maxPooledPerNode,
		IdleConnTimeout:        pooledTimeout,
		MaxResponseHeaderBytes: maxGreetingBytes,
		WriteBufferSize:        streamBufferBytes,
	}
}

// stream is the calling side of one stream, from its start until its reader is closed.
type stream struct {
	to         Peer
	ctx        context.Context
	abort      context.CancelCauseFunc
	response   io.ReadCloser
	moved      atomic.Bool // since the last sweep
	quietTicks int         // only the sweep uses it
}

// Stream sends header and then body, which may be nil, to a stream handler, and returns what that
// writes, which the caller must close. ErrNotSent explains its error. If the handler fails after its
// first write, so does the reader: a clean EOF means that the handler succeeded.
//
// Once Stream has returned, body is no longer being read, so it waits for a Read that is under way. A body
// that is a *net.Buffers is not copied.
// Only the header is checksummed here: bulk bytes carry their owners' checksums, from end to end.
func (n *Net) Stream(ctx context.Context, to Peer, kind Kind, header Message, body io.Reader) (io.ReadCloser, error) {
	opening, err := openingFrame(kind, header)
	if err != nil {
		return nil, notSent(to, err)
	}
	if n.ctx.Err() != nil {
		return nil, notSent(to, errClosed)
	}
	n.beat.written.Add(2)
	r := n.remote(to.Node)
	s := n.watchStream(ctx, r, to)
	content := io.Reader(bytes.NewReader(opening))
	if body != nil {
		lent := &lentReader{ctx: s.ctx, from: body, moved: &s.moved}
		defer lent.takeBack()
		content = io.MultiReader(content, lent)
	}
	if err := n.open(s, r, content); err != nil {
		_ = s.Close()
		return nil, err
	}
	return s, nil
}

func openingFrame(kind Kind, m Message) ([]byte, error) {
	return newFrame(header{typ: frameStream, kind: kind}, m)
}

// watchStream returns a stream that ends with ctx, with the Net, or when the node goes silent.
func (n *Net) watchStream(ctx context.Context, r *remote, to Peer) *stream {
	s := &stream{to: to, response: http.NoBody}
	s.ctx, s.abort = context.WithCancelCause(ctx)
	release := context.AfterFunc(n.ctx, func() { s.abort(errClosed) })
	r.mu.Lock()
	r.streams[s] = struct{}{}
	r.mu.Unlock()
	context.AfterFunc(s.ctx, func() {
		release()
		r.mu.Lock()
		delete(r.streams, s)
		r.mu.Unlock()
	})
	return s
}

// open makes the request, and leaves the response's body in s.
func (n *Net) open(s *stream, r *remote, content io.Reader) error {
	var connected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }}
	request, err := http.NewRequestWithContext(httptrace.WithClientTrace(s.ctx, trace), http.MethodPost, "http://peer"+streamPath, content)
	if err != nil {
		return notSent(s.to, err)
	}
	// With no way to get the body again, net/http cannot send a request twice.
	request.GetBody = nil
	n.greet(request.Header, s.to)
	response, err := r.pool.RoundTrip(request) //nolint:bodyclose // s.Close does
	if err != nil && !connected.Load() {
		return notSent(s.to, err)
	}
	if err != nil {
		if s.ctx.Err() == nil {
			// If the peer has restarted, the pool's other connections are as dead as this one was.
			r.pool.CloseIdleConnections()
		}
		return s.broken(err)
	}
	s.response = response.Body
	from, err := n.checkAnswerer(response, s.to)
	if err != nil && response.Header.Get(refusedHeader) != "" {
		return notSent(s.to, err)
	}
	if err != nil {
		return inDoubt(s.to, err)
	}
	r.noteAnswer(from)
	if response.StatusCode == http.StatusOK {
		return nil
	}
	h, payload, err := (&frameReader{from: response.Body}).next()
	if err != nil || h.typ != frameError {
		return inDoubt(s.to, response.Status)
	}
	return decodeError(s.to, payload)
}

// broken describes a failure in mid-stream, and keeps a context's error recognisable.
func (s *stream) broken(err error) error {
	cause := context.Cause(s.ctx)
	if ended := s.ctx.Err(); ended != nil && errors.Is(cause, ended) {
		return fmt.Errorf("no answer from node %v: %w", s.to, ended)
	}
	if cause != nil {
		err = cause
	}
	return inDoubt(s.to, err)
}

func (s *stream) Read(p []byte) (int, error) {
	n, err := s.response.Read(p)
	s.moved.Store(true)
	if err != nil && !errors.Is(err, io.EOF) {
		err = s.broken(err)
	}
	return n, err
}

// Close returns the connection to the pool if the stream was read to its end.
func (s *stream) Close() error {
	err := s.response.Close()
	s.abort(nil)
	return err
}

// lentReader lets net/http, which may go on reading a request's body after it has returned the
// response, use the caller's reader only until it is taken back.
type lentReader struct {
	ctx   context.Context
	moved *atomic.Bool
	mu    sync.Mutex
	from  io.Reader
}

var errTakenBack = errors.New("the stream was answered before its body was sent")

func (l *lentReader) Read(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.from == nil {
		return 0, errTakenBack
	}
	n, err := l.from.Read(p)
	if n > 0 {
		l.moved.Store(true)
	}
	return n, err
}

// WriteTo sends a body that is net.Buffers from where it lies, and not by copies of 32 KiB with a system call each.
func (l *lentReader) WriteTo(w io.Writer) (written int64, err error) {
	l.mu.Lock()
	parts, inMemory := l.from.(*net.Buffers)
	l.mu.Unlock()
	if !inMemory {
		return io.Copy(w, struct{ io.Reader }{l})
	}
	pace := background.PaceOf(l.ctx)
	for _, part := range *parts {
		for len(part) > 0 {
			n := pace.Step(l.ctx, min(len(part), pieceBytes))
			if err := l.send(w, part[:n]); err != nil {
				return written, err
			}
			part, written = part[n:], written+int64(n)
		}
	}
	return written, nil
}

func (l *lentReader) send(w io.Writer, piece []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.from == nil {
		return errTakenBack
	}
	_, err := w.Write(piece)
	l.moved.Store(true)
	return err
}

func (l *lentReader) takeBack() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.from = nil
}
