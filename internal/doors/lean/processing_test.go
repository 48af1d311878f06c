package lean

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// It is for the race detector, and on the real clock, since a simulated one would order the two.
func TestAHandlerMayChangeItsRequestWhileItsReplyIsAnnounced(t *testing.T) {
	s := &Server{handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(2 * lateAfter)
		*r = *r.WithContext(t.Context())
		w.WriteHeader(http.StatusAccepted)
	})}
	server := httptest.NewServer(http.HandlerFunc(s.handleFully))
	defer server.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Prefer", varvepb.PreferProcessing)
	request.Header.Set(varvepb.HeaderDirect, "trailers")
	response, err := server.Client().Do(request)
	if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusAccepted {
		t.Fatalf("got %v, %v", response, err)
	}
}
