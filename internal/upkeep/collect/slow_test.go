package collect

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/host"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestAReplicaThatAlwaysNeedsLongerForItsVerdictsIsHeardAtLast(t *testing.T) {
	r := newRig(t)
	ns := r.create("tiles", 1<<20)
	verdicts, err := (&pb.Answer{Verdicts: []pb.Verdict{verdictKeep}}).MarshalVT()
	must(t, err)
	var asked atomic.Int64
	for id := uint32(firstMeta); id < firstStore; id++ {
		const kindQuery = transport.KindMeta + 1
		r.mesh.Net(id).Handle(kindQuery, func(_ transport.Peer, _ []byte, reply transport.Reply) {
			asked.Add(1)
			time.AfterFunc(verdictTimeout*3/2, func() { reply(&metapb.Reply{Body: verdicts}, nil) })
		})
	}
	j := newJudges(r.config(firstStore))
	r.eventually("a verdict is heard", func() bool { return j.firstWord(t.Context(), []block.ShardName{{Namespace: ns.Id}}) != nil })
	if asked.Load() < 2 {
		t.Fatal("no question ran out of time")
	}
}

func TestARoundWhoseSurveysUseUpItsTimeGetsMoreTheNextTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		maps := cluster.NewCache()
		maps.Merge(&clusterpb.Delta{ClusterId: "c", Epoch: 1, Namespaces: []*clusterpb.Namespace{{Id: 7, Name: "tiles", Epoch: 1}}})
		r, rounds := &rewriter{Config: Config{Maps: maps, Log: slog.New(slog.DiscardHandler)}}, 0
		slow := &turn{led: host.Led{Group: 7}, duty: &duty{round: func(ctx context.Context, _ *clusterpb.Namespace, _ *turn) (outcome, error) {
			rounds++
			time.Sleep(3 * roundTimeout)
			return outcome{}, ctx.Err()
		}}}
		_, _ = r.round(t.Context(), slow)
		if _, err := r.round(t.Context(), slow); err != nil || rounds != 2 {
			t.Fatalf("round %d had no time left for its moves: %v", rounds, err)
		}
	})
}
