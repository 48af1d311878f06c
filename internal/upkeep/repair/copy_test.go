package repair

import (
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestALargeShardMovesByBeingCopiedAndCanSoMoveAgain(t *testing.T) {
	const shardBytes = 512 << 10
	r := newRig(t, 7)
	r.blockBytes = 2 * shardBytes
	ns := r.create("tiles", stripe(2, 2), 0)
	r.publish(ns, 2*shardBytes, "large")
	workers := r.startWorkers(ample)
	r.startLeader(time.Hour)
	for range 2 {
		old := r.packOf(ns, "large").Shards[3]
		r.update(old.Node, &clusterpb.UpdateNode{Draining: new(true)})
		r.eventually("the shard has moved", func() bool { return r.heldBy(ns, old.Node) == 0 })
	}
	var worked uint64
	for _, w := range workers {
		worked += w.worker.workedBytes.Load()
	}
	if worked != 2*2*shardBytes {
		t.Errorf("two moves of %d bytes have read and written %d", shardBytes, worked)
	}
	r.wantWhole(ns)
}
