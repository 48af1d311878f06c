package api

import (
	"context"
	"net/http"
	"time"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	processingTimeout = 10 * time.Second
	// holdTimeout bounds the work on blocks that are to be held, once they have all arrived.
	holdTimeout = 2 * time.Minute
)

// outlastClient is for blocks that are to be held. Once `arrived` is called the request goes on even if its client leaves, and a
// client that asked is told so. It can then send its next blocks without having more to lose.
func outlastClient(w http.ResponseWriter, r *http.Request) (_ *http.Request, arrived, cancel func()) {
	ctx, end := context.WithCancel(context.WithoutCancel(r.Context()))
	untie := context.AfterFunc(r.Context(), end)
	timer := time.AfterFunc(holdTimeout, end)
	timer.Stop()
	arrived = func() {
		timer.Reset(holdTimeout)
		if untie() && r.Header.Get("Prefer") == varvepb.PreferProcessing && r.Header["Expect"] != nil {
			_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(processingTimeout))
			w.WriteHeader(http.StatusProcessing)
		}
	}
	return r.WithContext(ctx), arrived, func() { timer.Stop(); end() }
}
