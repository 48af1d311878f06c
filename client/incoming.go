package client

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"net/textproto"
	"strconv"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/poison"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// incoming is a gateway's reply, whose body is yet to be read.
type incoming struct {
	head
	body io.ReadCloser
	// pooled is the body, if the answer came through the client's own pool.
	pooled pooledBody
}

func (a *incoming) close() { _ = a.body.Close() }

var spentReplies = poison.Pool{New: func() any { return new(incoming) }}

// release is close for a caller that is done with the head too.
func (a *incoming) release() {
	a.close()
	*a = incoming{}
	spentReplies.Put(a)
}

// head is all that the client heeds of a reply's status line and headers.
type head struct {
	code   int
	status string
	// length is negative if it is not known.
	length int64
	// unframed is set if only the connection's end marks the body's, so that a part cannot be told from the whole.
	unframed bool

	contentType, contentRange, etag, modified                 string
	at, version, metadata, gateways, namespace, cluster, busy string
	// namesGateways is set even if it names none.
	namesGateways bool
}

// place returns where the header of that canonical name is kept, or nil.
func (h *head) place(name string) *string {
	switch name {
	case "Content-Type":
		return &h.contentType
	case "Content-Range":
		return &h.contentRange
	case "Etag":
		return &h.etag
	case "Last-Modified":
		return &h.modified
	case varvepb.HeaderAt:
		return &h.at
	case varvepb.HeaderVersion:
		return &h.version
	case varvepb.HeaderMetadata:
		return &h.metadata
	case varvepb.HeaderGateways:
		return &h.gateways
	case varvepb.HeaderNamespace:
		return &h.namespace
	case varvepb.HeaderBusy:
		return &h.busy
	case varvepb.HeaderCluster:
		return &h.cluster
	}
	return nil
}

func headOf(response *http.Response) head {
	h := head{code: response.StatusCode, status: response.Status, length: response.ContentLength}
	h.unframed = h.length < 0 && response.Close && response.TransferEncoding == nil && !response.Uncompressed
	for name, values := range response.Header {
		if place := h.place(name); place != nil && len(values) > 0 {
			*place = values[0]
		}
	}
	h.cluster, h.namesGateways = clusterOf(response), len(response.Header[varvepb.HeaderGateways]) > 0
	return h
}

func incomingOf(response *http.Response, err error) (*incoming, error) {
	if err != nil {
		return nil, err
	}
	return &incoming{head: headOf(response), body: response.Body}, nil
}

// readPlainHead takes a head that has come whole, and is of the form that a gateway gives a small reply: final, with a
// Content-Length, and on a connection that stays open. Any other it leaves unread, for http.ReadResponse, which reads these
// alike but allocates for every line (journal 119). Those of a second's commits are the same, and share the text in `last`.
func readPlainHead(in *bufio.Reader, last *string) (h head, ok bool) {
	const endOfHead = "\r\n\r\n"
	buffered, _ := in.Peek(in.Buffered())
	size := bytes.Index(buffered, []byte(endOfHead))
	if size < 0 {
		return h, false
	}
	if *last != string(buffered[:size]) {
		*last = string(buffered[:size])
	}
	line, fields, _ := strings.Cut(*last, "\r\n")
	if h.status, ok = strings.CutPrefix(line, "HTTP/1.1 "); !ok || strings.IndexByte(h.status, ' ') != 3 || !isPrintable(line) {
		return h, false
	}
	h.code, _ = strconv.Atoi(h.status[:3])
	if h.code < http.StatusOK || h.code == http.StatusNoContent || h.code == http.StatusNotModified {
		return h, false
	}
	var length string
	for fields != "" {
		line, fields, _ = strings.Cut(fields, "\r\n")
		name, value, _ := strings.Cut(line, ":")
		if value = textproto.TrimString(value); value == "" || !isPlainName(name) || !isPrintable(line) {
			return h, false
		}
		place := &length
		switch name = textproto.CanonicalMIMEHeaderKey(name); name {
		case "Connection", "Transfer-Encoding", "Trailer":
			return h, false
		case "Content-Length":
		default:
			if place = h.place(name); place == nil {
				continue
			}
		}
		if *place != "" {
			return h, false
		}
		*place = value
	}
	n, err := strconv.ParseUint(length, 10, 63)
	if err != nil {
		return h, false
	}
	h.length, h.namesGateways = int64(n), h.gateways != ""
	_, _ = in.Discard(size + len(endOfHead))
	return h, true
}

func isPrintable(text string) bool {
	for i := range len(text) {
		if text[i] < ' ' || text[i] > '~' {
			return false
		}
	}
	return true
}

func isPlainName(name string) bool {
	for i := range len(name) {
		if c := name[i]; c != '-' && (c|0x20 < 'a' || c|0x20 > 'z') {
			return false
		}
	}
	return name != ""
}
