package gateway

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/admission"
	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// DefaultQueueDelay is about the mean of a namespace whose slowest commits just take 50 ms (journal 62).
const DefaultQueueDelay = 30 * time.Millisecond

// newLimiters lets reads wait longer than commits, so that where both queue it is the commits that give way.
func newLimiters(delay time.Duration) (commits, reads *admission.Limiter) {
	return admission.NewLimiter("commits", delay), admission.NewLimiter("reads", delay*3/2)
}

// newPace is for one large block, on its way in or out. At full speed it would take all of a small gateway's cores for a second.
// The rate must stay above 16 MiB/s, or its stores would seem to lag.
func (g *Gateway) newPace() *background.Pace {
	const fewCores, bytesPerSecondPerCore = 2, 24 << 20
	if g.cores == 0 || g.cores > fewCores {
		return nil
	}
	return &background.Pace{BytesPerSecond: g.cores * bytesPerSecondPerCore, Needed: g.batches.busy}
}

func flowOf(ctx context.Context, ns *clusterpb.Namespace) admission.Flow {
	return admission.Flow{Namespace: ns.Id, Key: CallerOf(ctx)}
}

// served reports whether a request went all the way to an answer.
func served(err error) bool {
	return err == nil || errs.Is(err, errs.Conflict) || errs.Is(err, errs.NotFound)
}

// askAdmitted is ask for the first question of a client's read, which is the only one that may be refused.
func (g *Gateway) askAdmitted(ctx context.Context, ns *clusterpb.Namespace, query *pb.Query) (*pb.Answer, error) {
	flow := flowOf(ctx, ns)
	if err := g.reads.Check(flow); err != nil {
		return nil, err
	}
	began := time.Now()
	work := g.reads.Begin(flow)
	answer, err := g.ask(ctx, ns, query)
	work.End(served(err))
	g.records.read(began, err)
	return answer, err
}

// Refusals counts the requests that this gateway has turned away, by reason.
func (g *Gateway) Refusals() map[string]uint64 {
	return map[string]uint64{
		"commit_queue": g.commits.Refused(),
		"read_queue":   g.reads.Refused(),
		"memory":       g.changes.Refused() + g.smallUploads.Refused() + g.largeUploads.Refused() + g.fetched.Refused() + g.refusals.buffers.Load(),
		"staging":      g.refusals.staging.Load(),
		"stalled":      g.refusals.stalled.Load(),
	}
}
