package lean

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
)

// serveAsking is for a request that asks before it sends its body. If a reply leaves much of a body unread, net/http waits
// a moment before it closes, since a reset can overtake the reply. For these requests alone it does not, unless it is told to.
func (s *Server) serveAsking(w http.ResponseWriter, r *http.Request) {
	body, watched := &watchedBody{ReadCloser: r.Body}, *r
	watched.Body = body
	if s.handler.ServeHTTP(w, &watched); !body.ended.Load() {
		// The only way to tell it is a read beyond a limit.
		_, _ = http.MaxBytesReader(w, io.NopCloser(strings.NewReader("x")), 0).Read(make([]byte, 1))
	}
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
