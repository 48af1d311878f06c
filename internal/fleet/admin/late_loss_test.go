package admin

import (
	"bytes"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
)

func TestOkToStopMissesAShardThatIsLostUnnoticedAfterItWasRead(t *testing.T) {
	r := newRig(t)
	pack := r.publish("cited")
	r.wantLeaveToStop(pack.Shards[0], pack.Shards[1])
	// The store reads the third copy so slowly that a second roll call follows, and loses it before it answers that.
	var read, lost atomic.Bool
	r.onRead.Store(new(func(uint32) {
		if bytes.Contains(debug.Stack(), []byte("serveLacks")) && !read.Swap(true) {
			time.Sleep(answerPatience)
		}
	}))
	last := pack.Shards[2]
	net := r.mesh.Restart(last.Node, 1)
	r.stores[last.Node].Serve(net)
	net.Handle(kindReplicas, func(_ transport.Peer, _ []byte, reply transport.Reply) {
		if read.Load() && !lost.Swap(true) {
			r.lose(pack, 2)
		}
		reply(transport.Raw(nil), nil)
	})
	// A roll call may be late on a busy machine. The shard is then put back, and all begins again.
	var why string
	for began := time.Now(); time.Since(began) < time.Minute; {
		if why = r.whyNotStop(pack.Shards[0], pack.Shards[1]); why == "" {
			break
		}
		if read.Store(false); lost.Swap(false) {
			again := last.CloneVT()
			again.Replacement = pack.Id // It gives the shard its name.
			for _, err := range packs.New(r.net, r.maps, block.NewBuffers(0)).Send(t.Context(), r.ns.Id, []*blockpb.Shard{again}, [][]byte{[]byte("cited")}) {
				must(t, err)
			}
		}
	}
	// The guarantees end here (docs/guarantees.md).
	if !lost.Load() || why != "" {
		t.Errorf("the shard was lost after its reading: %v; the answer, which cannot know of that, is %q", lost.Load(), why)
	}
	r.wantWords(r.whyNotStop(pack.Shards[0], pack.Shards[1]), "packs would become unreadable")
}
