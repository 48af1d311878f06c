package lean

import (
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// lateAfter is when a client that asks for it is told "102 Processing". It then knows that the gateway is alive and waits for
// others, as any other gateway would. Without that, one stall of a leader has all its clients try a second gateway.
//
// This leaves time for the word to arrive before a client's 200 ms are up. Sooner, it would be one more message for many
// requests just when the gateway is busiest.
const lateAfter = 120 * time.Millisecond

// wantsProcessing leaves out requests to which net/http may write an interim reply of its own, and those from a proxy.
func wantsProcessing(r *http.Request) bool {
	prefer := r.Header["Prefer"]
	return len(prefer) == 1 && prefer[0] == varvepb.PreferProcessing && r.Header["Expect"] == nil && r.Header[varvepb.HeaderDirect] != nil
}

// processing is a reply of net/http's that says so if it is late.
type processing struct {
	http.ResponseWriter
	timer *time.Timer
	// header is the handler's own until the reply begins, since an interim reply reads the real one.
	header http.Header

	mu    sync.Mutex
	begun bool
}

// handleFully calls the handler on behalf of net/http.
func (s *Server) handleFully(w http.ResponseWriter, r *http.Request) {
	if wantsProcessing(r) {
		p := &processing{ResponseWriter: w, header: http.Header{}}
		p.timer = time.AfterFunc(lateAfter, p.announce)
		defer p.begin()
		// A door changes its request in place, while an interim reply reads net/http's own.
		w, r = p, r.WithContext(r.Context())
	}
	s.handler.ServeHTTP(w, r)
}

func (p *processing) announce() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.begun {
		control := http.NewResponseController(p.ResponseWriter)
		_ = control.SetWriteDeadline(time.Now().Add(writeTimeout))
		p.ResponseWriter.WriteHeader(http.StatusProcessing)
		_ = control.SetWriteDeadline(time.Time{})
	}
}

// begin gives the writer to the handler alone.
func (p *processing) begin() http.ResponseWriter {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.begun {
		p.timer.Stop()
		maps.Copy(p.ResponseWriter.Header(), p.header)
		p.begun, p.header = true, p.ResponseWriter.Header()
	}
	return p.ResponseWriter
}

func (p *processing) Header() http.Header            { return p.header }
func (p *processing) WriteHeader(status int)         { p.begin().WriteHeader(status) }
func (p *processing) Write(data []byte) (int, error) { return p.begin().Write(data) }
func (p *processing) FlushError() error              { return http.NewResponseController(p.begin()).Flush() }

// Unwrap is for deadlines, which may be set at any time.
func (p *processing) Unwrap() http.ResponseWriter { return p.ResponseWriter }
