package lean

import (
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/recycle"
)

const (
	// A reply of up to heldBytes leaves in one write.
	heldBytes = 32 << 10
	// writePatience is for each write, as the doors have it.
	writePatience = time.Minute
)

// reply is an http.ResponseWriter.
type reply struct {
	conn   net.Conn
	header http.Header
	// held is nil until the header has been written.
	held text
	// leftBytes are still owed of the Content-Length. Without one it is negative, and the connection's end is the body's.
	leftBytes int64
	err       error
}

type text []byte

func (t *text) Write(more []byte) (int, error) {
	*t = append(*t, more...)
	return len(more), nil
}

func (t *text) WriteString(more string) (int, error) {
	*t = append(*t, more...)
	return len(more), nil
}

func appendStatus(to []byte, status int) []byte {
	to = strconv.AppendInt(append(to, "HTTP/1.1 "...), int64(status), 10)
	return append(append(append(to, ' '), http.StatusText(status)...), "\r\n"...)
}

func (w *reply) Header() http.Header { return w.header }

func (w *reply) WriteHeader(status int) {
	switch {
	case w.held != nil:
		return
	case status < http.StatusOK:
		w.send(append(appendStatus(nil, status), "\r\n"...))
		return
	}
	var err error
	if w.leftBytes, err = strconv.ParseInt(w.header.Get("Content-Length"), 10, 64); err != nil {
		w.leftBytes = -1
		w.header.Set("Connection", "close")
	}
	w.held = appendStatus(recycle.Get(heldBytes)[:0], status)
	_ = w.header.Write(&w.held)
	w.held = append(time.Now().UTC().AppendFormat(append(w.held, "Date: "...), http.TimeFormat), endOfHead...)
}

func (w *reply) Write(data []byte) (int, error) {
	if w.WriteHeader(http.StatusOK); w.leftBytes >= 0 && int64(len(data)) > w.leftBytes {
		return 0, http.ErrContentLength
	}
	w.leftBytes -= int64(len(data))
	if len(w.held)+len(data) <= heldBytes {
		w.held = append(w.held, data...)
	} else {
		w.send(w.held)
		w.send(data)
		w.held = w.held[:0]
	}
	if w.err != nil {
		return 0, w.err
	}
	return len(data), nil
}

func (w *reply) send(data []byte) {
	if w.err == nil && len(data) > 0 {
		_ = w.conn.SetWriteDeadline(time.Now().Add(writePatience)) // If the connection is broken, the write says so.
		_, w.err = w.conn.Write(data)
	}
}

// finish reports whether the reply is whole, and another may follow it.
func (w *reply) finish() bool {
	w.WriteHeader(http.StatusOK)
	w.send(w.held)
	recycle.Put(w.held)
	return w.err == nil && w.leftBytes == 0 && !endsConnection(w.header)
}

// SetReadDeadline has nothing to do, since the body has been read.
func (w *reply) SetReadDeadline(time.Time) error { return nil }

// SetWriteDeadline only ends a write that is under way, since each has a deadline of its own.
func (w *reply) SetWriteDeadline(deadline time.Time) error {
	if deadline.IsZero() || time.Until(deadline) > 0 {
		return nil
	}
	return w.conn.SetWriteDeadline(deadline)
}
