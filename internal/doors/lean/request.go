package lean

import (
	"bytes"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

const (
	maxHeadBytes = 4 << 10
	maxBodyBytes = 28 << 10
	endOfHead    = "\r\n\r\n"
)

// parseHead reads a request's lines, each with its CRLF, into r. It takes only what every reader of HTTP/1.1 reads alike.
// http.ReadRequest would do, but allocates for every line, and takes more than net/http's server does.
func parseHead(head string, r *http.Request) (ok bool) {
	line, fields, _ := strings.Cut(head, "\r\n")
	r.Method, line, _ = strings.Cut(line, " ")
	r.RequestURI, r.Proto, _ = strings.Cut(line, " ")
	r.ProtoMajor, r.ProtoMinor = 1, 1
	var err error
	if r.URL, err = url.ParseRequestURI(r.RequestURI); err != nil {
		return false
	}
	values := make([]string, strings.Count(fields, "\n"))
	r.Header = make(http.Header, len(values))
	for i := 0; fields != ""; i++ {
		line, fields, _ = strings.Cut(fields, "\r\n")
		name, value, named := strings.Cut(line, ":")
		if !named || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return false
		}
		values[i] = strings.Trim(value, " \t")
		// A field that comes twice makes the map no larger.
		if r.Header[http.CanonicalHeaderKey(name)] = values[i : i+1 : i+1]; len(r.Header) != i+1 {
			return false
		}
	}
	if length := r.Header["Content-Length"]; length != nil {
		n, err := strconv.ParseUint(length[0], 10, 31)
		if r.ContentLength = int64(n); err != nil {
			return false
		}
	}
	r.Host = r.Header.Get("Host")
	delete(r.Header, "Host")
	return r.Host != "" && httpguts.ValidHostHeader(r.Host)
}

// body is in memory, as its Len tells those who would otherwise wait for it.
type body struct{ bytes.Reader }

func (*body) Close() error { return nil }
