package host

import (
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestCommandsAreAnsweredWhileSyncsAreSlowerThanAnAttempt(t *testing.T) {
	for _, takes := range []time.Duration{1700 * time.Millisecond, 2800 * time.Millisecond} {
		withTrio(t, func(g *trio) {
			g.syncs.Store(int64(takes))
			defer g.syncs.Store(0)
			var callers sync.WaitGroup
			// They meet the syncs at every phase.
			for range 20 {
				callers.Go(func() {
					if _, err := g.client.Propose(g.t.Context(), g.ns, &pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}}, new(route.Doubt)); err != nil {
						g.t.Errorf("with syncs of %v: %v", takes, err)
					}
				})
				time.Sleep(takes / 7)
			}
			callers.Wait()
		})
	}
}

func TestACommandThatIsTooSlowEndsAndDoesNotBlameTheLeader(t *testing.T) {
	withTrio(t, func(g *trio) {
		g.syncs.Store(int64(13 * time.Second))
		defer g.syncs.Store(0)
		start, doubt := time.Now(), route.Doubt(false)
		_, err := g.client.Propose(g.t.Context(), g.ns, &pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}}, &doubt)
		if g.expectSlowness(err); !bool(doubt) || time.Since(start) > 12*time.Second {
			g.t.Errorf("it took %v, and its doubt is %v", time.Since(start), doubt)
		}
	})
}

func TestAQueryThatNeedsLongerThanASearchLastsIsAnsweredAtLast(t *testing.T) {
	withTrio(t, func(g *trio) {
		g.takes.Store(int64(route.SlowTimeout + 3*time.Second))
		err := g.list(false)
		for tries := 1; err != nil && tries < 5; tries++ {
			g.expectSlowness(err)
			err = g.list(false)
		}
		if err != nil {
			g.t.Errorf("a query that needs over 10 s fails however often it is sent: %v", err)
		}
	})
}

// Such is a command that waits for slow logs, and then for slow notaries.
func TestACommandIsWaitedForAsLongAsItsLeaderIsAtWorkOnIt(t *testing.T) {
	withTrio(t, func(g *trio) {
		for _, s := range g.servers[1:] {
			s.handle(route.KindPropose, func(c call) {
				send := c.reply
				c.reply = func(m transport.Message, err error) {
					if reply, _ := m.(*metapb.Reply); len(reply.GetBody()) > 0 {
						reply = reply.CloneVT()
						time.AfterFunc(route.SlowTimeout*9/5, func() { send(reply, err) })
					} else {
						send(m, err)
					}
				}
				s.propose(c)
			})
		}
		_, err := g.client.Propose(g.t.Context(), g.ns, &pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}}, new(route.Doubt))
		if err != nil {
			g.t.Error(err)
		}
	})
}
