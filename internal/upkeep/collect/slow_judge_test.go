package collect

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// All of a store's collection would wait with the question.
func TestOneSlowReplicaIsNotWaitedForLongWhileOthersGiveVerdicts(t *testing.T) {
	const kindQuery, slowNode = transport.KindMeta + 1, firstMeta
	r := newRig(t)
	ns := r.create("tiles", 1<<20)
	verdicts, err := (&pb.Answer{Verdicts: []pb.Verdict{verdictWait}}).MarshalVT()
	must(t, err)
	var heard atomic.Int64
	for id := uint32(firstMeta); id < firstStore; id++ {
		r.mesh.Net(id).Handle(kindQuery, func(_ transport.Peer, _ []byte, reply transport.Reply) {
			if id == slowNode {
				heard.Add(1)
			} else {
				reply(&metapb.Reply{Body: verdicts}, nil)
			}
		})
	}
	j, names := newJudges(r.config(firstStore)), []block.ShardName{{Namespace: ns.Id}}
	// Each wait would be twice the last, so that the fifth took half a minute.
	for try := 0; heard.Load() < 5; try++ {
		clear(j.shunned)
		clear(j.hints)
		j.note(replicaOn{ns.Id, slowNode}, following)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		if try%2 == 0 {
			j.firstWord(ctx, names)
		} else {
			j.secondWord(ctx, names)
		}
		if err := ctx.Err(); err != nil {
			t.Errorf("question %d: %v", heard.Load(), err)
		}
		cancel()
	}
}

// A sweep that gets no answer leaves the rest of the namespace for its next pass, which would get no further.
func TestALoneReplicaThatIsSlowIsHeardQuestionAfterQuestion(t *testing.T) {
	const kindQuery = transport.KindMeta + 1
	r := newRig(t)
	ns := r.create("tiles", 1<<20)
	verdicts, err := (&pb.Answer{Verdicts: []pb.Verdict{verdictKeep}}).MarshalVT()
	must(t, err)
	r.mesh.Net(firstMeta).Handle(kindQuery, func(_ transport.Peer, _ []byte, reply transport.Reply) {
		time.AfterFunc(verdictTimeout*5/4, func() { reply(&metapb.Reply{Body: verdicts}, nil) })
	})
	j := newJudges(r.config(firstStore))
	for id := uint32(firstMeta + 1); id < firstStore; id++ {
		j.shunned[id] = time.Now().Add(time.Hour)
	}
	r.eventually("a verdict is heard", func() bool { return j.firstWord(t.Context(), []block.ShardName{{Namespace: ns.Id}}) != nil })
	if len(j.inOrder(ns)) == 0 {
		t.Fatal("it would not be asked the next question")
	}
}
