package host

import (
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestARootWhoseTwoRunningVotersDifferGoesOnWithoutTheThird(t *testing.T) {
	goesOn := func(spoil func(*clusterpb.Namespace)) (changed bool) {
		withTrio(t, func(g *trio) {
			g.nets[3].Close()
			g.startRoot(spoil, 1, 2)
			for began := time.Now(); !changed && time.Since(began) < 5*time.Minute; time.Sleep(10 * time.Second) {
				deleted := g.deleteElsewhere()
				_, read := g.client.Refresh(g.t.Context())
				changed = deleted == nil && read == nil
			}
		})
		return changed
	}
	if !goesOn(func(*clusterpb.Namespace) {}) {
		t.Fatal("two voters that agree do not go on")
	}
	knownbug.Expect(t, "root-differs-for-good", !goesOn(misname), "the map stands still, though a majority of the root runs")
}
