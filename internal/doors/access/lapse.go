package access

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/trust"
)

// TrustFor has the guard open no namespace after so long without word from the root, and from its start until the first.
// Else a gateway that is cut off would take a revoked key for ever. It must come before the first request.
func (g *Guard) TrustFor(limit time.Duration) {
	if !g.Open() {
		g.news.trustFor = limit
	}
}

// KeepWord asks the root now and then until the context ends, so that an outage finds an idle gateway with its time before it.
func (g *Guard) KeepWord(ctx context.Context) {
	usual := g.news.trustFor / trust.RenewalsPerLapse
	var asking sync.WaitGroup
	var saving atomic.Bool
	defer asking.Wait()
	if usual > 0 && g.gateways.Ask != nil {
		asking.Go(func() { g.askGateways(ctx) })
	}
	for retry := askGap; usual > 0 && ctx.Err() == nil; {
		pause := usual
		if g.news.catchUp(ctx) {
			// Saved word serves only a map with no other admin. A disk that hangs must not hold up the next question.
			word := g.LastWord()
			retry = askGap
			if g.sightOtherAdmin() == nil && g.gateways.SaveWord != nil && !saving.Swap(true) {
				asking.Go(func() { g.gateways.SaveWord(word); saving.Store(false) })
			}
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

// askGateways goes on from a start until there is word from the root, which as a rule comes before the first question.
func (g *Guard) askGateways(ctx context.Context) {
	for pause := staleTimeout; ; pause = min(2*pause, askEvery) {
		background.Sleep(ctx, pause)
		if ctx.Err() != nil || g.news.heardAt.Load() != nil || g.news.whole.Load() && !g.LastWord().IsZero() {
			return
		}
		said := g.gateways.Ask(ctx)
		g.news.compared.CompareAndSwap(false, said.Compared)
		g.news.whole.CompareAndSwap(false, said.Whole)
		if !said.LastWord.IsZero() {
			g.news.relayedAt.CompareAndSwap(nil, &said.LastWord)
		}
	}
}

// LastWord returns when this node last had word from the root, be it through another gateway, or zero if it has had none since its start.
func (g *Guard) LastWord() time.Time {
	return *cmp.Or(g.news.heardAt.Load(), g.news.relayedAt.Load(), new(time.Time))
}

// trustsHearsay lets a key work after a restart while the root is down, for the rest of another gateway's time, if the map is known to
// have every revocation. Else only the first key does, and only if the map shows no other admin, without whom that cannot be revoked.
// A gateway that has run since it had word was told of any revocation. If all have restarted, only their disks can tell, and two of those
// may be old. With enough of them it is for the rest of the time that this node had.
func (g *Guard) trustsHearsay(accessKey string) bool {
	since := g.LastWord()
	switch {
	case g.news.whole.Load() && !since.IsZero():
	case accessKey != trust.FirstAccessKey || otherAdmin(g.maps.Map()) != nil:
		return false
	case since.IsZero() && g.news.compared.Load():
		since = g.gateways.SavedWord
	}
	return !since.IsZero() && !since.After(time.Now()) && !trust.HasLapsed(since, g.news.trustFor)
}

// checkWord refuses a key if the map is too old to say whether it holds.
func (g *Guard) checkWord(ctx context.Context, accessKey string) error {
	n := &g.news
	trusted := func() bool { return !n.lapsed() || g.trustsHearsay(accessKey) }
	if trusted() {
		return nil
	}
	n.catchUp(ctx)
	if trusted() {
		return nil
	}
	why := "has restarted, and has had no word from the root group since"
	if n.heardAt.Load() != nil {
		why = "has had no word from the root group for over " + n.trustFor.String()
	}
	return errs.New(errs.Unavailable, "this node %s, so it cannot tell which keys still hold; the first admin key, or any admin's once that is revoked, can still ask it for `varve status`", why)
}
