package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	// maxServing bounds the links and streams that others hold open to one node.
	maxServing = 1 << 14
	// lingerTimeout bounds the wait for a caller to notice that it was refused.
	lingerTimeout = 5 * time.Second
)

// ServeHTTP accepts links and streams. It belongs at /peer/, on a server that speaks HTTP/1.1.
func (n *Net) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	from, err := n.checkCaller(r)
	n.greet(w.Header(), from)
	if err == nil && n.config.Screen != nil {
		err = n.config.Screen(from, CallerAddress(r))
	}
	if err == nil {
		err = n.admit(from)
	}
	if err != nil {
		refuse(w, r, err)
		return
	}
	defer n.running.Done()
	defer n.serving.Add(-1)
	remote := n.remote(from.Node)
	remote.noteHeard(from)
	switch {
	case r.URL.Path == linkPath && r.Header.Get("Upgrade") == linkProtocol:
		n.serveLink(w, r, from, remote)
	case r.URL.Path == streamPath && r.Method == http.MethodPost:
		n.serveStream(w, r, from)
	default:
		refuse(w, r, errors.New("neither a link nor a stream"))
	}
}

// admit counts one more link or stream in, unless there is no room for it.
func (n *Net) admit(from Peer) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case n.ctx.Err() != nil:
		return errClosed
	case n.serving.Load() >= maxServing:
		return errors.New("too many links and streams")
	case n.remotes[from.Node] == nil && len(n.remotes) >= maxRemotes:
		return errors.New("too many peers")
	}
	n.serving.Add(1)
	n.running.Add(1)
	return nil
}

// refuse tells the caller that no handler has seen its request.
func refuse(w http.ResponseWriter, r *http.Request, why error) {
	w.Header().Set(refusedHeader, why.Error())
	answerEarly(w, r, http.StatusMisdirectedRequest, nil)
}

// answerEarly answers a request whose body may still be coming. Closing a connection with bytes unread
// resets it, which can destroy the answer, so it reads on until the caller stops.
func answerEarly(w http.ResponseWriter, r *http.Request, status int, body []byte) {
	// If any of this fails the caller sees a broken connection, which is all that could be told it.
	control := http.NewResponseController(w)
	_ = control.EnableFullDuplex()
	_ = control.SetWriteDeadline(time.Now().Add(lingerTimeout))
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.Header().Set("Connection", "close")
	w.WriteHeader(status)
	_, _ = w.Write(body)
	_ = control.Flush()
	_ = control.SetReadDeadline(time.Now().Add(lingerTimeout))
	_, _ = io.Copy(io.Discard, r.Body)
}

func unhandled(kind Kind) error { return fmt.Errorf("it has no handler for kind %d", kind) }

// acceptedLink is the far end of a link: requests come in, and answers go out.
type acceptedLink struct {
	from       Peer
	outbox     *outbox
	abort      context.CancelCauseFunc
	heardBytes atomic.Int64 // since the last sweep
	unanswered atomic.Int64

	busyTicks, quietTicks int // only the sweep uses these
}

func (n *Net) serveLink(w http.ResponseWriter, r *http.Request, from Peer, remote *remote) {
	askUpgrade(w.Header())
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		refuse(w, r, err)
		return
	}
	ctx, abort := context.WithCancelCause(n.ctx)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	a := &acceptedLink{from: from, outbox: newOutbox(&n.beat, laneOf(r)), abort: abort}
	n.mu.Lock()
	n.accepted[a] = struct{}{}
	n.mu.Unlock()

	if err = switchProtocols(conn, buffered, w.Header()); err == nil {
		cleared := false
		frames := newLinkReader(conn, func(bytes int) {
			a.heardBytes.Add(int64(bytes))
			cleared = remote.noteHeard(from) || cleared
		})
		// Handlers get the new goroutine: on this one, net/http would swallow a failed assertion.
		n.running.Go(func() {
			abort(n.dispatch(a, frames))
			a.outbox.close()
			// When a process ends, one link may be seen to break before the last bytes of another are read.
			if cleared {
				n.probe(from.Node)
			}
		})
		err = a.outbox.writeTo(conn)
	}
	abort(err)
	n.config.Log.Debug("a link from a peer ended", "peer", from, "cause", context.Cause(ctx))
	n.mu.Lock()
	delete(n.accepted, a)
	n.mu.Unlock()
}

func switchProtocols(conn net.Conn, buffered *bufio.ReadWriter, h http.Header) error {
	if buffered.Reader.Buffered() > 0 {
		return errors.New("it sent frames before it was greeted")
	}
	if err := conn.SetDeadline(time.Time{}); err != nil {
		return err
	}
	// A failed write sticks to the buffer, and Flush reports it.
	_, _ = buffered.WriteString("HTTP/1.1 101 Switching Protocols\r\n")
	_ = h.Write(buffered)
	_, _ = buffered.WriteString("\r\n")
	return buffered.Flush()
}

// dispatch hands each request to its handler, until the link fails.
func (n *Net) dispatch(a *acceptedLink, frames *frameReader) error {
	var together *company
	for n.ctx.Err() == nil {
		h, request, err := frames.next()
		if err != nil {
			return err
		}
		more := frames.buffer.Buffered() > 0
		if more && together == nil && h.typ == frameCall {
			together = new(company)
			together.Add(1) // It stands for the calls that have yet to be read.
		}
		handle := n.handlers[h.kind].Load()
		switch {
		case h.typ == framePing:
			a.signal(header{typ: framePong})
		case h.typ == frameSend && handle != nil:
			(*handle)(a.from, request, nil)
		case h.typ == frameSend:
		case h.typ == frameCall && handle != nil:
			(*handle)(a.from, request, a.owe(h.id, together))
		case h.typ == frameCall:
			a.signal(header{frameUnhandled, h.kind, h.id})
		default:
			return fmt.Errorf("a frame of type %d is no request", h.typ)
		}
		if !more && together != nil {
			if together.Add(-1) == 0 {
				a.outbox.flush()
			}
			together = nil
		}
	}
	return errClosed
}

// company counts the unanswered calls among those that have arrived together. Their answers leave together too, unless one is slow.
type company struct{ atomic.Int32 }

// owe counts a call until it is answered. together is nil if it came alone.
func (a *acceptedLink) owe(id uint64, together *company) Reply {
	a.unanswered.Add(1)
	if a.outbox.noteOpen(1); together != nil {
		together.Add(1)
	}
	return func(response Message, err error) {
		when := a.outbox.usualHaste()
		if a.outbox.noteOpen(-1); a.unanswered.Add(-1) == 0 {
			when = atOnce
		}
		if together != nil && together.Add(-1) > 0 {
			when = withCompany
		}
		a.reply(id, when, response, err)
	}
}

func (a *acceptedLink) reply(id uint64, when haste, response Message, err error) {
	h := header{typ: frameResponse, id: id}
	if err != nil {
		h.typ, response = frameError, errs.From(err, errs.Unavailable)
	}
	if due, err := a.outbox.put(h, response, when); err != nil {
		a.signal(header{typ: frameDropped, id: id})
	} else if due {
		a.outbox.flush()
	}
}

// signal queues a frame with no payload. A peer that leaves no room even for that has stopped reading.
func (a *acceptedLink) signal(h header) {
	if err := a.outbox.add(h, nil); err != nil {
		a.abort(err)
	}
}
