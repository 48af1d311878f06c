// Package patient is how long every door waits for a client: for as long as its bytes keep moving, and no longer.
package patient

import (
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	// A client that moves no bytes for this long is dropped, since it holds a gateway's memory.
	clientTimeout   = 60 * time.Second
	writeChunkBytes = 1 << 20
	// A client has stalled if it keeps a door waiting for stallTimeout over one stride of its body, or of the reply.
	stallTimeout = 4 * time.Second
	strideBytes  = 256 << 10
	// leftoverTimeout is for the rest of a body that nobody wants.
	leftoverTimeout = 2 * time.Second
	// drainBytes covers what the client library sends without asking first.
	drainBytes = 2 << 20
)

// LimitLeftovers is for a request that is answered without its body. The server reads on in the hope of using the
// connection again, and would do so for as long as the client likes.
func LimitLeftovers(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength != 0 {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(leftoverTimeout))
	}
}

// Drain reads a body that is on its way already, so that a client which is told to try again keeps its connection.
// The server would do that only for the smallest. It follows LimitLeftovers.
func Drain(r *http.Request) {
	if r.ContentLength > 0 && r.ContentLength <= drainBytes && r.Header.Get("Expect") == "" {
		_, _ = io.Copy(io.Discard, r.Body) // If that fails, the server closes the connection.
	}
}

// Reader reads a request's body for as long as it keeps coming. Every failure has a code, so
// that none can be taken for the body's end.
type Reader struct {
	// Stalled, if set, is called every so often while a client has all but stopped. It runs only within a Read, which
	// it ends by returning an error.
	Stalled func() error

	body    io.Reader
	control http.ResponseController
	// Since the last whole stride, it has waited for so long and got so much.
	waited time.Duration
	bytes  int

	mu      sync.Mutex
	timer   *time.Timer
	reading bool
	dropped error
}

// Body returns the request's.
func Body(w http.ResponseWriter, r *http.Request) *Reader {
	return &Reader{body: r.Body, control: *http.NewResponseController(w)}
}

// InMemory reports whether a body has arrived whole, so that no read of it waits.
func InMemory(body io.Reader) bool {
	_, whole := body.(interface{ Len() int })
	return whole
}

func (p *Reader) Read(buffer []byte) (int, error) {
	if InMemory(p.body) {
		return p.body.Read(buffer)
	}
	began := time.Now()
	_ = p.control.SetReadDeadline(began.Add(clientTimeout))
	p.watch()
	n, err := p.body.Read(buffer)
	if dropped := p.unwatch(); dropped != nil {
		return 0, dropped
	}
	p.waited, p.bytes = p.waited+time.Since(began), p.bytes+n
	if p.bytes >= strideBytes {
		p.waited, p.bytes = 0, 0
	}
	if err == nil || errors.Is(err, io.EOF) {
		// The server goes on reading to see whether the client leaves, and a deadline would end the request.
		_ = p.control.SetReadDeadline(time.Time{})
		return n, err
	}
	return n, ReadFailure(err)
}

func (p *Reader) watch() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.reading = p.Stalled != nil
	switch {
	case !p.reading:
	case p.timer == nil:
		p.timer = time.AfterFunc(stallTimeout-p.waited, p.stall)
	default:
		p.timer.Reset(stallTimeout - p.waited)
	}
}

func (p *Reader) unwatch() (dropped error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.reading {
		p.reading = false
		p.timer.Stop()
	}
	return p.dropped
}

func (p *Reader) stall() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.reading {
		return
	}
	p.dropped = p.Stalled()
	if p.dropped != nil {
		_ = p.control.SetReadDeadline(time.Now())
	} else {
		p.timer.Reset(stallTimeout / 8)
	}
}

const stalled = "the body stopped coming"

// IsStall reports whether a request was given up because its client sent nothing for too long.
func IsStall(e *errs.Error) bool { return strings.HasPrefix(e.Message, stalled) }

// ReadFailure gives a code to whatever kept a body from being read.
func ReadFailure(err error) error {
	switch {
	case errs.Code(err) != "":
		return err
	case errors.Is(err, os.ErrDeadlineExceeded):
		return errs.New(errs.Unavailable, stalled+" for %v; nothing was applied", clientTimeout)
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return errs.New(errs.Invalid, "the body was cut short; nothing was applied")
	}
	return errs.New(errs.Invalid, "the body is malformed (%v); nothing was applied", err)
}

// patientWriter writes a reply for as long as the client keeps taking it.
type patientWriter struct {
	w      http.ResponseWriter
	wanted func() bool
}

// Writer returns the reply's.
func Writer(w http.ResponseWriter) io.Writer { return patientWriter{w: w} }

// WriterUnless is Writer for bytes that lie in memory which others may want. If they do, it drops a client that has stalled.
func WriterUnless(w http.ResponseWriter, wanted func() bool) io.Writer {
	return patientWriter{w, wanted}
}

func (p patientWriter) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		var n int
		_ = http.NewResponseController(p.w).SetWriteDeadline(time.Now().Add(clientTimeout))
		if rest := data[written:]; p.wanted != nil && len(data) > smallReplyBytes {
			n, err = p.writeWatched(rest[:min(strideBytes, len(rest))])
		} else {
			n, err = p.w.Write(rest[:min(writeChunkBytes, len(rest))])
		}
		written += n
	}
	return written, err
}

func (p patientWriter) writeWatched(stride []byte) (int, error) {
	var mu sync.Mutex
	var timer *time.Timer
	ended := false
	mu.Lock()
	timer = time.AfterFunc(stallTimeout, func() {
		mu.Lock()
		defer mu.Unlock()
		if ended {
			return
		}
		timer.Reset(stallTimeout / 8)
		if p.wanted() {
			_ = http.NewResponseController(p.w).SetWriteDeadline(time.Now())
		}
	})
	mu.Unlock()
	defer func() {
		mu.Lock()
		defer mu.Unlock()
		ended = true
		timer.Stop()
	}()
	return p.w.Write(stride)
}
