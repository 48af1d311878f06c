package transport

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// A stream handler's read may wait stallTimeout for the caller, and its write as long for each stallBytes.
const (
	stallTimeout = 30 * time.Second
	stallBytes   = 1 << 20
)

type streamHandler = func(ctx context.Context, from Peer, header []byte, body io.Reader, w io.Writer) error

// HandleStream sets the handler for streams of a kind. It runs on a goroutine of its own, and must
// return once ctx has ended. It reads and then writes: its first write discards what is left of the
// body. A body that was cut short never ends in a clean EOF.
func (n *Net) HandleStream(kind Kind, h func(ctx context.Context, from Peer, header []byte, body io.Reader, w io.Writer) error) {
	n.streamHandlers[kind].Store(&h)
}

func (n *Net) serveStream(w http.ResponseWriter, r *http.Request, from Peer) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	s := &acceptedStream{body: r.Body, w: w, control: http.NewResponseController(w)}
	release := context.AfterFunc(n.ctx, func() {
		cancel()
		s.interrupt()
	})
	defer s.retire()
	defer release()

	h, opening, err := (&frameReader{from: s}).next()
	handle := n.streamHandlers[h.kind].Load()
	if err == nil && (h.typ != frameStream || handle == nil) {
		err = unhandled(h.kind)
	}
	if err != nil {
		refuse(w, r, err)
		return
	}
	err = (*handle)(ctx, from, opening, s, s)
	if err != nil && !s.writing {
		// An error too large to encode leaves no body, and so leaves the caller in doubt.
		frame, _ := newFrame(header{typ: frameError}, errs.From(err, errs.Unavailable))
		s.fail(r, frame)
		return
	}
	if err == nil {
		err = s.finish()
	}
	if err != nil {
		n.config.Log.Debug("a stream failed part of the way", "peer", from, "kind", h.kind, "cause", err)
		// This is net/http's way to drop a connection without ending the response properly.
		panic(http.ErrAbortHandler)
	}
}

// Announce lets a stream handler say, before its first write, that it will write just so many bytes or fail. They then need no
// framing, which would cost a small write for each of its own.
func Announce(w io.Writer, bytes int) {
	if s, ok := w.(*acceptedStream); ok {
		s.announcedBytes = bytes
	}
}

// acceptedStream is a stream handler's body and writer. It bounds each wait for the caller.
type acceptedStream struct {
	body     io.Reader
	w        http.ResponseWriter
	control  *http.ResponseController
	readErr  error // once set, what every read returns
	writeErr error
	writing  bool
	// announcedBytes is 0 if the handler has not said.
	announcedBytes int

	mu      sync.Mutex
	stopped bool
}

func (s *acceptedStream) Read(p []byte) (n int, err error) {
	if s.readErr == nil {
		s.readErr = s.extend(s.control.SetReadDeadline)
	}
	if s.readErr == nil {
		n, s.readErr = s.body.Read(p)
	}
	if errors.Is(s.readErr, io.EOF) {
		// From here net/http reads on to see if the caller leaves, and would take a time-out for that.
		_ = s.control.SetReadDeadline(time.Time{})
	}
	return n, s.readErr
}

func (s *acceptedStream) Write(p []byte) (n int, err error) {
	first := !s.writing
	if first {
		s.writing = true
		if s.writeErr = s.discardBody(); s.announcedBytes > 0 {
			s.w.Header().Set("Content-Length", strconv.Itoa(s.announcedBytes))
		}
	}
	for n < len(p) && s.writeErr == nil {
		if s.writeErr = s.extend(s.control.SetWriteDeadline); s.writeErr == nil {
			var written int
			written, s.writeErr = s.w.Write(p[n:min(n+stallBytes, len(p))])
			n += written
		}
	}
	if first && s.writeErr == nil {
		s.writeErr = s.control.Flush()
	}
	return n, s.writeErr
}

// discardBody lets the caller finish sending, since it stops when the answer starts.
func (s *acceptedStream) discardBody() error {
	skipped, err := io.Copy(io.Discard, s)
	if skipped > 0 {
		s.readErr = errors.New("a stream's body cannot be read after the first write")
	}
	return err
}

// finish makes sure that a handler's success is told only after all that it wrote.
func (s *acceptedStream) finish() error {
	if !s.writing {
		s.writeErr = s.discardBody()
	}
	if s.writeErr != nil {
		return s.writeErr
	}
	return s.extend(s.control.SetWriteDeadline)
}

// fail answers with the handler's error.
func (s *acceptedStream) fail(r *http.Request, frame []byte) {
	// Only a stream with no body has a known length. If the request is all here, its connection is kept.
	if (r.ContentLength >= 0 || s.readErr != nil) && s.finish() == nil {
		s.w.WriteHeader(statusHandlerError)
		_, _ = s.w.Write(frame)
		return
	}
	answerEarly(s.w, r, statusHandlerError, frame)
}

func (s *acceptedStream) extend(setDeadline func(time.Time) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopped {
		return errClosed
	}
	return setDeadline(time.Now().Add(stallTimeout))
}

// interrupt fails the read or write under way, and all later ones.
func (s *acceptedStream) interrupt() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.stopped {
		s.stopped = true
		_ = s.control.SetReadDeadline(time.Now())
		_ = s.control.SetWriteDeadline(time.Now())
	}
}

// retire keeps a late interrupt away from a connection that has gone on to another request.
func (s *acceptedStream) retire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopped = true
}
