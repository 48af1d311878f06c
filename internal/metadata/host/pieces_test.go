package host

import (
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestASlowPieceMakesTheNextSmallUntilTheyAreQuickAgain(t *testing.T) {
	withClocks(t, func(c clocks, a, _ *replica) {
		a.pieces.took(time.Now().Add(-time.Minute))
		for want := namespace.MaxHalvings; want >= -1; want-- {
			data, entry := entryOf(a), &pb.Entry{}
			if err := entry.UnmarshalVT(data); err != nil || int(entry.Halvings) != max(want, 0) {
				t.Fatalf("got %d halvings and %v, want %d", entry.Halvings, err, max(want, 0))
			}
			c.apply(data, a)
		}
	})
}
