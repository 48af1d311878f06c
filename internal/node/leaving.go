package node

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/fleet/admin"
)

const (
	// finishGrace is how long clients' requests get to finish once the node is told to stop.
	finishGrace = 10 * time.Second
	// handOverGrace is short, since the other voters may be stopping too.
	handOverGrace = time.Second
	finishPause   = 5 * time.Millisecond
)

// leave makes a stop cost clients as little as it can. New requests are refused, so that they go to other gateways,
// while the node still listens and serves its peers, which the requests under way may need.
func (f *front) leave() {
	f.leaving.Store(true)
	f.handOver()
	if f.requests.Load() == 0 {
		return
	}
	for deadline := time.Now().Add(finishGrace); f.requests.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(finishPause)
	}
	f.handOver() // It may have been elected again meanwhile.
}

func (f *front) handOver() {
	if running := f.running.Load(); running != nil && running.parts.Host != nil {
		ctx, cancel := context.WithTimeout(context.Background(), handOverGrace)
		defer cancel()
		admin.HandOver(ctx, running.server)
	}
}

// errStopping asks for no pause, since another gateway can take the request at once.
func errStopping() error {
	err := errs.New(errs.Unavailable, "this node is stopping; ask another")
	err.RetryAfterMs = 0
	return err
}
