package collect

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestDisputedRowsAndTheirCopyEraseNothingBetweenThem(t *testing.T) {
	const kindQuery, third = transport.KindMeta + 1, firstMeta + 2
	r := newRig(t)
	names := []block.ShardName{{Namespace: r.create("tiles", 1<<20).Id}}
	says := func(node uint32, origin uint64, verdict pb.Verdict) {
		body, err := (&pb.Answer{Verdicts: []pb.Verdict{verdict}, Disputed: true, Origin: origin}).MarshalVT()
		must(t, err)
		r.mesh.Net(node).Handle(kindQuery, func(_ transport.Peer, _ []byte, reply transport.Reply) { reply(&metapb.Reply{Body: body}, nil) })
	}
	askingTheThirdLast := func() ruling {
		j := newJudges(r.config(firstStore))
		j.note(replicaOn{names[0].Namespace, third}, lagging)
		return j.secondWord(t.Context(), names)
	}
	says(firstMeta, 1, verdictErase)
	says(firstMeta+1, 1, verdictErase)
	for _, verdict := range []pb.Verdict{verdictKeep, verdictWait} {
		says(third, 3, verdict)
		if ruled := askingTheThirdLast(); len(ruled.erase) > 0 {
			t.Errorf("a shard is erased of which the third replica says %v", verdict)
		}
	}
	says(third, 3, verdictErase)
	r.eventually("what all three let go is erased", func() bool { return len(askingTheThirdLast().erase) == 1 })
}
