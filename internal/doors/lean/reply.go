package lean

import (
	"cmp"
	"net/http"
	"net/textproto"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/tidewater-imaging/varve/internal/base/recycle"
)

const (
	// A reply of up to heldBytes leaves in one write.
	heldBytes = 32 << 10
	// usualFields are sorted without an allocation.
	usualFields = 16
)

// reply is an http.ResponseWriter.
type reply struct {
	conn   *conn
	header http.Header
	// lines are those of AddHeader, and length is the Content-Length among them.
	lines  []byte
	length string
	status int
	// held is nil until the header has been written.
	held []byte
	// leftBytes are still owed of the Content-Length. Without one it is negative, and the connection's end is the body's.
	leftBytes int64
	err       error
}

// date is the header line of one second.
type date struct {
	unix int64
	line string
}

func (s *Server) dateLine() string {
	now, last := time.Now(), s.date.Load()
	if last == nil || last.unix != now.Unix() {
		last = &date{now.Unix(), "Date: " + now.UTC().Format(http.TimeFormat)}
		s.date.Store(last)
	}
	return last.line
}

func (s *Server) interim(status int) []byte {
	return append(s.appendBusy(appendStatus(nil, status)), "\r\n"...)
}

// appendFields writes what Header.Write would, without its pool and its replacer.
func appendFields(to []byte, header http.Header) []byte {
	names := make([]string, 0, usualFields)
	for name := range header {
		if httpguts.ValidHeaderFieldName(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	for _, name := range names {
		for _, value := range header[name] {
			to = appendField(to, name, value)
		}
	}
	return to
}

func appendField(to []byte, name, value string) []byte {
	if strings.IndexByte(value, '\r') >= 0 || strings.IndexByte(value, '\n') >= 0 {
		value = strings.NewReplacer("\r", " ", "\n", " ").Replace(value)
	}
	return append(append(append(append(to, name...), ": "...), textproto.TrimString(value)...), "\r\n"...)
}

func appendStatus(to []byte, status int) []byte {
	to = strconv.AppendInt(append(to, "HTTP/1.1 "...), int64(status), 10)
	return append(append(append(to, ' '), http.StatusText(status)...), "\r\n"...)
}

// Header is borrowed at its first use. A handler that waits first then gets one that is still in the processor's cache.
func (w *reply) Header() http.Header {
	if w.header == nil {
		w.header = w.conn.server.headers.Get().(http.Header)
	}
	return w.header
}

// AddHeader spares a handler the map, which costs more than the rest of a small reply. The name must be valid and canonical,
// and the reply must not have it yet. Header does not show it.
func (w *reply) AddHeader(name, value string) {
	if w.lines = appendField(w.lines, name, value); name == "Content-Length" {
		w.length = value
	}
}

func (w *reply) WriteHeader(status int) {
	switch {
	case w.held != nil:
		return
	case status < http.StatusOK:
		w.send(w.conn.server.interim(status))
		return
	}
	w.conn.prefetch()
	var err error
	w.status = status
	if w.leftBytes, err = strconv.ParseInt(cmp.Or(w.length, w.header.Get("Content-Length")), 10, 64); err != nil {
		w.leftBytes = -1
		w.Header().Set("Connection", "close")
	}
	w.held = append(appendFields(appendStatus(recycle.Get(heldBytes)[:0], status), w.header), w.lines...)
	w.held = append(append(w.conn.server.appendBusy(w.held), w.conn.server.dateLine()...), endOfHead...)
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
		w.conn.setAnnounces(false)
		w.err = w.conn.send(data)
	}
}

// finish reports whether the reply is whole, and another may follow it.
func (w *reply) finish() bool {
	w.WriteHeader(http.StatusOK)
	last := w.header["Connection"] != nil
	if w.header != nil {
		clear(w.header)
		w.conn.server.headers.Put(w.header)
	}
	w.send(w.held)
	recycle.Put(w.held)
	return w.err == nil && w.leftBytes == 0 && !last
}

// SetReadDeadline has nothing to do, since the body has been read.
func (w *reply) SetReadDeadline(time.Time) error { return nil }

// SetWriteDeadline only ends a write that is under way, since each has a deadline of its own.
func (w *reply) SetWriteDeadline(deadline time.Time) error {
	if deadline.IsZero() || time.Until(deadline) > 0 {
		return nil
	}
	defer w.conn.writeBy.Store(0)
	return w.conn.SetWriteDeadline(deadline)
}
