package lean

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
)

const maxLeftoverBytes = 256 << 10

// serveAsking is for a request that asks before it sends its body. If a reply leaves much of a body unread, net/http waits
// a moment before it closes, since a reset can overtake the reply. For these requests alone it does not, unless it is told to.
func (s *Server) serveAsking(w http.ResponseWriter, r *http.Request) (ended bool) {
	body, watched := &watchedBody{ReadCloser: r.Body}, *r
	watched.Body = body
	if s.handler.ServeHTTP(w, &watched); !body.ended.Load() {
		// The only way to tell it is a read beyond a limit.
		_, _ = http.MaxBytesReader(w, io.NopCloser(strings.NewReader("x")), 0).Read(make([]byte, 1))
		return false
	}
	return true
}

type watchedBody struct {
	io.ReadCloser
	ended atomic.Bool
}

func (b *watchedBody) Read(into []byte) (int, error) {
	n, err := b.ReadCloser.Read(into)
	if err == io.EOF {
		b.ended.Store(true)
	}
	return n, err
}

// finish reads what the handler has left of a short body, as net/http would, and reports whether the body has ended.
func (b *watchedBody) finish(length int64) bool {
	if !b.ended.Load() && length >= 0 && length <= maxLeftoverBytes {
		_, _ = io.Copy(io.Discard, b) // If it fails, it has not ended.
	}
	return b.ended.Load()
}
