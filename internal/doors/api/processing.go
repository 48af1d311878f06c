package api

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// processingAfter leaves time for the word to arrive before a client's 200 ms are up. Sooner, it would be one more
	// message for many requests just when the gateway is busiest.
	processingAfter   = 120 * time.Millisecond
	processingTimeout = 10 * time.Second
	// holdTimeout bounds the work on blocks that are to be held, once they have all arrived.
	holdTimeout = 2 * time.Minute
)

// processing is a reply that says "102 Processing" if it is late. The client then knows that the gateway is alive and
// waits for others, as any other gateway would. Without that, one stall of a leader has all its clients try a second gateway.
type processing struct {
	http.ResponseWriter
	timer *time.Timer
	// gateways wait for the real reply, since the timer reads the header.
	gateways []string

	mu    sync.Mutex
	begun bool
}

// wantsProcessing leaves out requests to which net/http may write an interim reply of its own.
func wantsProcessing(r *http.Request) bool {
	prefer := r.Header["Prefer"]
	return len(prefer) == 1 && prefer[0] == varvepb.PreferProcessing && r.Header["Expect"] == nil
}

// newProcessing's caller must call begin before it returns.
func newProcessing(w http.ResponseWriter) *processing {
	p := &processing{ResponseWriter: w}
	p.timer = time.AfterFunc(processingAfter, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if !p.begun {
			sayProcessing(w)
		}
	})
	return p
}

func sayProcessing(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(processingTimeout))
	w.WriteHeader(http.StatusProcessing)
}

// outlastClient is for blocks that are to be held. Once `arrived` is called the request goes on even if its client leaves, and a
// client that asked is told so. It can then send its next blocks without having more to lose.
func outlastClient(w http.ResponseWriter, r *http.Request) (_ *http.Request, arrived, cancel func()) {
	ctx, end := context.WithCancel(context.WithoutCancel(r.Context()))
	untie := context.AfterFunc(r.Context(), end)
	timer := time.AfterFunc(holdTimeout, end)
	timer.Stop()
	arrived = func() {
		timer.Reset(holdTimeout)
		if untie() && r.Header.Get("Prefer") == varvepb.PreferProcessing && !wantsProcessing(r) {
			sayProcessing(w)
		}
	}
	return r.WithContext(ctx), arrived, func() { timer.Stop(); end() }
}

// begin gives the writer to the handler alone.
func (p *processing) begin() http.ResponseWriter {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.begun {
		p.timer.Stop()
		if p.begun = true; p.gateways != nil {
			p.ResponseWriter.Header()[varvepb.HeaderGateways] = p.gateways
		}
	}
	return p.ResponseWriter
}

func (p *processing) Header() http.Header            { return p.begin().Header() }
func (p *processing) WriteHeader(status int)         { p.begin().WriteHeader(status) }
func (p *processing) Write(data []byte) (int, error) { return p.begin().Write(data) }

// Unwrap is for deadlines, which may be set at any time.
func (p *processing) Unwrap() http.ResponseWriter { return p.ResponseWriter }
