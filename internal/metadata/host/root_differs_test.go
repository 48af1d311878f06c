package host

import (
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// Neither can tell whose rows are wrong. Two voters that agree go on without the third.
func TestARootWhoseTwoRunningVotersDifferWaitsForTheThird(t *testing.T) {
	for differ, spoil := range map[bool]func(*clusterpb.Namespace){false: func(*clusterpb.Namespace) {}, true: misname} {
		withPreparedTrio(t, func(g *trio) { g.compareEvery = neverInATest }, func(g *trio) {
			heal := g.cutOff(3)
			g.startRoot(spoil, 1, 2, 3)
			if g.changesMapWithin(5*time.Minute) == differ {
				g.t.Fatalf("the two voters differ: %v, and so does whether the map changes", differ)
			}
			g.expectNoCacheToHave("a name", isMisnamed)
			heal()
			if !g.changesMapWithin(time.Minute) || !route.IsDeleted(g.clientMaps.Map(), elsewhere) {
				g.t.Error("the map stands still, though the third voter is back")
			}
			g.expectNoCacheToHave("a name", isMisnamed)
		})
	}
}

// changesMapWithin fails the test at any refusal that does not say to try again.
func (g *trio) changesMapWithin(limit time.Duration) bool {
	for began := time.Now(); time.Since(began) < limit; time.Sleep(10 * time.Second) {
		deleted := g.deleteElsewhere()
		_, read := g.client.Refresh(g.t.Context())
		for _, err := range []error{deleted, read} {
			if err != nil && !errs.Is(err, errs.Unavailable) && !errs.Is(err, errs.Unknown) {
				g.t.Fatal(err)
			}
		}
		if deleted == nil && read == nil {
			return true
		}
	}
	return false
}
