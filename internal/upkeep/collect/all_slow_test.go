package collect

import (
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// sayEraseSlowly has so many replicas answer after the first wait has ended, and the rest never.
func (r *rig) sayEraseSlowly(t *testing.T, replicas uint32) {
	verdicts, err := (&pb.Answer{Verdicts: []pb.Verdict{verdictErase}}).MarshalVT()
	must(t, err)
	for id := uint32(firstMeta); id < firstStore; id++ {
		r.mesh.Net(id).Handle(transport.KindMeta+1, func(_ transport.Peer, _ []byte, reply transport.Reply) {
			if id < firstMeta+replicas {
				time.AfterFunc(verdictTimeout*9/8, func() { reply(&metapb.Reply{Body: verdicts}, nil) })
			}
		})
	}
}

// A store that is never idle always has a first word just behind it.
func TestSlowReplicasGiveTheSecondWordStraightAfterTheFirst(t *testing.T) {
	r := newRig(t)
	names := []block.ShardName{{Namespace: r.create("tiles", 1<<20).Id}}
	r.sayEraseSlowly(t, firstStore-firstMeta)
	j := newJudges(r.config(firstStore))
	for range 3 {
		r.eventually("a first word is heard", func() bool { return j.firstWord(t.Context(), names) != nil })
		if len(j.secondWord(t.Context(), names).erase) == 1 {
			return
		}
	}
	t.Fatal("the trash is never emptied")
}

func TestAReplicaThatIsAskedTwiceGivesOneWord(t *testing.T) {
	r := newRig(t)
	names := []block.ShardName{{Namespace: r.create("tiles", 1<<20).Id}}
	r.sayEraseSlowly(t, 1)
	if ruling := newJudges(r.config(firstStore)).secondWord(t.Context(), names); len(ruling.undecided) != 1 || len(ruling.erase) != 0 {
		t.Fatalf("one replica's word gave %+v", ruling)
	}
}
