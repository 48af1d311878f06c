package lean

import (
	"io"
	"net/http"
	"net/textproto"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/tidewater-imaging/varve/internal/base/recycle"
)

const (
	maxHeadBytes = 4 << 10
	maxBodyBytes = 28 << 10
	endOfHead    = "\r\n\r\n"

	usualLinesBytes = 640
)

// request is all that is allocated for one, but for the text of its head. Work that outlives it may keep it.
type request struct {
	http.Request
	url  url.URL
	ctx  requestContext
	body body
	*exchange
}

// exchange is what a request borrows until it has been answered.
type exchange struct {
	header http.Header
	values []string
	reply  reply
	// The reply's lines begin here.
	room [usualLinesBytes]byte
}

func newExchange() *exchange {
	e := &exchange{header: http.Header{}}
	e.reply.lines = e.room[:0]
	return e
}

func (e *exchange) reset() {
	clear(e.header)
	e.values, e.reply = e.values[:0], reply{lines: e.reply.lines[:0]}
}

// parseHead reads a request's lines, each with its CRLF. It takes only what every reader of HTTP/1.1 reads alike.
// http.ReadRequest would do, but allocates for every line, and takes more than net/http's server does.
func (r *request) parseHead(head string) (ok bool) {
	line, fields, _ := strings.Cut(head, "\r\n")
	r.Method, line, _ = strings.Cut(line, " ")
	r.RequestURI, r.Proto, _ = strings.Cut(line, " ")
	r.ProtoMajor, r.ProtoMinor, r.Header = 1, 1, r.header
	for fields != "" {
		line, fields, _ = strings.Cut(fields, "\r\n")
		name, value, named := strings.Cut(line, ":")
		if !named || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) ||
			!r.addField(http.CanonicalHeaderKey(name), textproto.TrimString(value)) {
			return false
		}
	}
	return r.Host != "" && httpguts.ValidHostHeader(r.Host) && r.parseURL()
}

// addField takes none twice.
func (r *request) addField(name, value string) (ok bool) {
	switch name {
	case "Host":
		ok, r.Host = r.Host == "" && value != "", value
		return ok
	case "Content-Length":
		n, err := strconv.ParseUint(value, 10, 31)
		if r.ContentLength = int64(n); err != nil {
			return false
		}
	}
	r.values = append(r.values, value)
	r.Header[name] = slices.Clip(r.values[len(r.values)-1:])
	return len(r.Header) == len(r.values)
}

func (r *request) parseURL() (ok bool) {
	if isPlainPath(r.RequestURI) {
		r.URL, r.url.Path = &r.url, r.RequestURI
		return true
	}
	var err error
	r.URL, err = url.ParseRequestURI(r.RequestURI)
	return err == nil
}

// isPlainPath reports whether a request's target is a path in which nothing is escaped, or would need to be.
func isPlainPath(target string) bool {
	for _, c := range []byte(target) {
		if (c|0x20 < 'a' || c|0x20 > 'z') && (c < '-' || c > '9') && c != '_' && c != '@' && c != '=' {
			return false
		}
	}
	return strings.HasPrefix(target, "/")
}

// body is in memory, as its Len tells those who would otherwise wait for it. It gives its buffer back as soon as it has been
// read, and so before its request waits for the cluster. A few buffers then serve all requests, and stay in the processor's cache.
type body struct{ buffer, unread []byte }

func (b *body) Len() int   { return len(b.unread) }
func (*body) Close() error { return nil }

func (b *body) Read(into []byte) (int, error) {
	if len(b.unread) == 0 {
		return 0, io.EOF
	}
	n := copy(into, b.unread)
	if b.unread = b.unread[n:]; len(b.unread) == 0 {
		b.release()
	}
	return n, nil
}

func (b *body) release() {
	recycle.Put(b.buffer)
	*b = body{}
}
