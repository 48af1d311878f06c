package host

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func aCensus() *pb.Query { return &pb.Query{Op: &pb.Query_Census{Census: &pb.Census{}}} }

// triesUntilAnswered gives up after ten.
func triesUntilAnswered(ask func() error) (tries int, longest time.Duration, err error) {
	for first := true; first || err != nil && tries < 10; first = false {
		began := time.Now()
		err = ask()
		tries, longest = tries+1, max(longest, time.Since(began))
	}
	return tries, longest, err
}

func TestUpkeepsQueriesAreAnsweredAtLastThoughTheyTakeMinutes(t *testing.T) {
	for name, ask := range map[string]func(*trio, *route.Client) error{
		"of the leader": func(g *trio, c *route.Client) error {
			_, _, err := c.Query(g.t.Context(), g.ns, aCensus())
			return err
		},
		"of one replica": func(g *trio, c *route.Client) error {
			_, err := c.QueryReplica(g.t.Context(), g.ns, g.ns.Replicas[0], aCensus())
			return err
		},
		"by a caller that has a limit of its own": func(g *trio, c *route.Client) error {
			ctx, cancel := context.WithTimeout(g.t.Context(), c.Timeout(g.ns, aCensus(), 2*time.Second))
			defer cancel()
			_, err := c.QueryReplica(ctx, g.ns, g.ns.Replicas[0], aCensus())
			return err
		},
	} {
		withTrio(t, func(g *trio) {
			g.takes.Store(int64(100 * time.Second))
			upkeep := g.client.ForUpkeep()
			if tries, _, err := triesUntilAnswered(func() error { return ask(g, upkeep) }); err != nil {
				g.t.Errorf("a query %s, after %d tries: %v", name, tries, err)
			} else if err := ask(g, upkeep); err != nil {
				g.t.Errorf("the next query %s: %v", name, err)
			}
		})
	}
}

func TestAClientsQueryNeverWaitsForLongAndItsLongerWaitPasses(t *testing.T) {
	withTrio(t, func(g *trio) {
		g.takes.Store(int64(3 * time.Minute))
		if _, longest, err := triesUntilAnswered(func() error { return g.list(false) }); err == nil || longest > route.LongestRead+2*time.Second {
			g.t.Errorf("a try took %v, and the last gave %v", longest, err)
		}
		if wait := g.client.Timeout(g.ns, aCensus(), 0); wait != 0 {
			g.t.Errorf("another kind of query may take %v", wait)
		}
		time.Sleep(route.ReadGrantLife)
		began := time.Now()
		if g.expectSlowness(g.list(false)); time.Since(began) > 12*time.Second {
			g.t.Errorf("long afterwards it took %v", time.Since(began))
		}
	})
}

func TestAClientsQueryThatNeedsMostOfAMinuteIsAnsweredAtLast(t *testing.T) {
	withTrio(t, func(g *trio) {
		g.takes.Store(int64(50 * time.Second))
		_, _, err := triesUntilAnswered(func() error { return g.list(false) })
		if err != nil {
			g.expectSlowness(err)
		}
		knownbug.Expect(g.t, "43", err != nil, "a client's query that needs over 40 s fails however often it is sent")
	})
}

func TestAnOutageMakesNoQueryWaitLonger(t *testing.T) {
	withTrio(t, func(g *trio) {
		g.nets[1].Close()
		g.nets[2].Close()
		if _, longest, err := triesUntilAnswered(func() error { return g.list(false) }); err == nil || longest > 12*time.Second {
			g.t.Errorf("a try took %v, and the last gave %v", longest, err)
		}
	})
}

func TestACommandIsAnsweredIfTwoSyncsFitIntoItsSearch(t *testing.T) {
	const takes = 4500 * time.Millisecond
	withTrio(t, func(g *trio) {
		g.syncs.Store(int64(takes))
		defer g.syncs.Store(0)
		var failed atomic.Int64
		done := make(chan struct{})
		// They meet the syncs at every phase.
		for range 20 {
			go func() {
				if _, err := g.client.Propose(g.t.Context(), g.ns, &pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}}, new(route.Doubt)); err != nil {
					failed.Add(1)
				}
				done <- struct{}{}
			}()
			time.Sleep(takes / 7)
		}
		for range 20 {
			<-done
		}
		if failed.Load() > 0 {
			g.t.Errorf("%d of 20 had no answer", failed.Load())
		}
	})
}

func TestADoubtThatSlowSyncsHaveLeftEndsOnceTheyAreQuick(t *testing.T) {
	withTrio(t, func(g *trio) {
		id := &varvepb.RequestId{NamespaceId: g.ns.Id, Nonce: make([]byte, 16)}
		snapshot := &pb.Command{Request: id, Op: &pb.Command_CreateSnapshot{CreateSnapshot: &pb.CreateSnapshot{Name: "cited"}}}
		g.syncs.Store(int64(13 * time.Second))
		for range 3 {
			doubt := route.Doubt(false)
			if _, err := g.client.Propose(g.t.Context(), g.ns, snapshot, &doubt); err == nil || !doubt {
				g.t.Fatalf("its doubt is %v, and it gave %v", doubt, err)
			}
		}
		g.syncs.Store(0)
		var settled *pb.Result
		_, _, err := triesUntilAnswered(func() (err error) {
			settled, err = g.client.Propose(g.t.Context(), g.ns, &pb.Command{Request: id, Op: &pb.Command_Settle{Settle: &pb.Settle{}}}, new(route.Doubt))
			return err
		})
		if err != nil || settled.Error != nil {
			g.t.Errorf("it is settled as %v, with %v", settled, err)
		}
	})
}
