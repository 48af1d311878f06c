package consensus

import (
	"testing"
	"testing/synctest"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

func TestProposalsReadOnlyTheTurnsShareForALaggingFollowerAndStillGainOnIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commandBytes = 16 << 10
		c := newCluster(t, 3, Config{MaxLogBytes: 16 << 20})
		c.found(1, 1, 2, 3)
		c.verify(1, 1, 2, 3)
		leader := c.leader(1)
		lagging, _ := others(leader)
		c.stop(lagging)
		c.commit(1, 200, commandBytes)
		h, from := c.host(leader), uint64(id(lagging))
		r := h.replica(1)
		var before uint64
		c.onLoop(leader, func() {
			// It answers as one that has come back, and is then silent, so that only proposals make Raft send.
			match := max(r.raft.Status().Progress[from].Match, seedIndex)
			answer := consensuspb.Message{From: from, To: uint64(r.id), Type: int32(raftpb.MsgAppResp), Term: r.term, Index: match}
			refusal := answer.CloneVT()
			refusal.Index, refusal.Reject, refusal.RejectHint = r.last, true, match
			r.do(func() { r.hear(refusal); r.hear(&answer) })
			before = r.raft.Status().Progress[from].Next

			for range 10 {
				must(t, r.admit(0))
				r.waiting = append(r.waiting, &proposal{replica: r, done: func(any, error) {}})
				r.do(r.propose)
			}
			if sent := r.raft.Status().Progress[from].Next - before; sent*commandBytes > maxAppendBytes {
				t.Errorf("a turn that had read its share read %d entries more", sent)
			}
			h.loop.catchUp.leftBytes = 0
			h.loop.catchUp.outpace([]*proposal{{data: make([]byte, 2*busyCatchUpBytesPerTurn)}})
			h.loop.catchUp.beginTurn(true)
			if left := h.loop.catchUp.leftBytes; left <= 4*busyCatchUpBytesPerTurn {
				t.Errorf("after a large entry the next turn may read only %d bytes", left)
			}
		})
		c.start(lagging)
		c.verify(1, 1, 2, 3)
	})
}
