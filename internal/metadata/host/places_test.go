package host

import (
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestATransactionThatHasNoPlaceIsRefusedBeforeTheLog(t *testing.T) {
	withTrio(t, func(g *trio) {
		hold := func() (doubt route.Doubt, err error) {
			begin := &pb.Begin{Kind: pb.Transaction_KIND_READ_ONLY, LifeMs: 3600_000}
			result, err := g.client.Propose(g.t.Context(), g.ns, &pb.Command{Op: &pb.Command_Begin{Begin: begin}}, &doubt)
			if err == nil && result.Error != nil {
				err = result.Error
			}
			return doubt, err
		}
		var filling sync.WaitGroup
		for range 64 {
			filling.Go(func() {
				for _, err := hold(); err == nil; {
					_, err = hold()
				}
			})
		}
		filling.Wait()
		applied := func() uint64 { status, _ := g.hosts[g.leaderNode()].Status(g.ns.Id); return status.Commit }
		before := applied()
		for range 100 {
			if doubt, err := hold(); !errs.Is(err, errs.Overloaded) || bool(doubt) {
				g.t.Fatalf("got %v, in doubt: %v", err, doubt)
			}
		}
		if entries := applied() - before; entries > 0 {
			g.t.Errorf("100 refusals took %d entries", entries)
		}
	})
}
