package access

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
)

// TrustFor has the guard take only the token's own key after so long without word from the root, and from its start until the first.
// Else a gateway that is cut off would take a revoked key for ever. It must come before the first request.
func (g *Guard) TrustFor(limit time.Duration) {
	if !g.Open() {
		g.news.trustFor = limit
	}
}

// KeepWord asks the root now and then until the context ends, so that an outage finds an idle gateway with its time before it.
func (g *Guard) KeepWord(ctx context.Context) {
	usual := g.news.trustFor / trust.RenewalsPerLapse
	for retry := askGap; usual > 0 && ctx.Err() == nil; {
		pause := usual
		if g.news.catchUp(ctx) {
			retry = askGap
		} else {
			retry = min(2*retry, usual)
			pause = retry
		}
		background.Sleep(ctx, pause-rand.N(pause/2)) //nolint:gosec // It only spreads the questions.
	}
}

func (n *news) lapsed() bool {
	heard := n.heardAt.Load()
	return n.trustFor > 0 && (heard == nil || trust.HasLapsed(*heard, n.trustFor))
}

// checkWord refuses a key if the map is too old to say whether it holds.
func (n *news) checkWord(ctx context.Context, accessKey string) error {
	if accessKey == trust.FirstAccessKey || !n.lapsed() || n.catchUp(ctx) && !n.lapsed() {
		return nil
	}
	why := "has restarted, and has had no word from the root group since"
	if n.heardAt.Load() != nil {
		why = "has had no word from the root group for over " + n.trustFor.String()
	}
	return errs.New(errs.Unavailable, "this node %s, so it cannot tell which keys still hold, and serves only the holder of the cluster's token", why)
}
