package host

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// defaultNameRest is twice the hour within which an S3 call may be repeated.
const defaultNameRest = 2 * time.Hour

// countRest runs the clock by which freed names rest. Every replica of the root does so, and the first to propose a tick wins.
// A restart or an outage only makes a rest longer, and a clock that jumps can cut short only the tick that it is timing.
func (s *Server) countRest(ctx context.Context, rest time.Duration) {
	root := route.NewClient(s.net, s.maps)
	var next uint32
	var due <-chan time.Time
	for {
		changed := s.maps.Changed()
		if clock := s.maps.Map().RestClock(); clock.GetNow() == clock.GetUntil() {
			next, due = 0, nil
		} else if next != clock.Now+1 {
			next, due = clock.Now+1, time.After(rest/cluster.RestTicks)
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-due:
			if _, hosted := s.host.Status(cluster.RootGroup); hosted {
				if _, err := root.Root(ctx, &clusterpb.Command{Op: &clusterpb.Command_Tick{Tick: next}}); err != nil {
					s.log.Debug("could not count the rest of freed names", "error", err)
				}
			}
			due = time.After(rest / cluster.RestTicks)
		}
	}
}
