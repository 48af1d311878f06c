package host

import (
	"crypto/rand"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Small commits go this way.
func TestBatchesAreSentOnceAndAnsweredWhileSyncsAreSlowerThanAnAttempt(t *testing.T) {
	for _, takes := range []time.Duration{1700 * time.Millisecond, 2800 * time.Millisecond} {
		withTrio(t, func(g *trio) {
			g.syncs.Store(int64(takes))
			defer g.syncs.Store(0)
			const batches = 40
			var callers sync.WaitGroup
			for range batches {
				change := &pb.Change{Change: &varvepb.Change{Path: rand.Text(), Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}}
				id := &varvepb.RequestId{BirthMs: 1, Nonce: []byte(rand.Text()[:16])}
				commit := &pb.Command{Request: id, Op: &pb.Command_Commit{Commit: &pb.Commit{Changes: []*pb.Change{change}}}}
				callers.Add(1)
				g.client.Start(g.ns, &pb.Command{Op: &pb.Command_Batch{Batch: &pb.Batch{Commands: []*pb.Command{commit}}}}, nil, func(_ *pb.Result, doubt route.Doubt, err error) {
					defer callers.Done()
					// A refusal of the first copy is admission at work, and leaves no doubt.
					if err != nil && doubt {
						g.t.Errorf("with syncs of %v: %v", takes, err)
					}
				})
				time.Sleep(takes / 7)
			}
			callers.Wait()
			if sent := g.proposals.Load(); sent > batches {
				g.t.Errorf("with syncs of %v, the leader was sent %d batches %d times", takes, batches, sent)
			}
		})
	}
}
