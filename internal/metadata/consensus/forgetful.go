package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// standIn is a Raft ID that no replica has, since there is no incarnation 0.
const standIn = 1

// checkHeartbeat reports whether Raft may hear a heartbeat. Its commit index rests on what the leader remembers
// of this follower. On an old disk that index may lie beyond the log, or worse, at an entry that the leader had
// replaced. So it is believed only of a log that ends with an entry of this very leader.
func (r *replica) checkHeartbeat(m *consensuspb.Message) bool {
	if m.Commit <= r.commit || m.Commit <= r.last && r.lastTerm == m.Term {
		return true
	}
	// An idle leader's commit index is at an entry of its own. In the other cases its next append finds out.
	if m.Commit > r.last || m.Idle {
		if !r.served && r.role == raft.StateFollower {
			r.host.config.Log.Warn("a replica has forgotten entries, so its disk is old", "group", fmt.Sprintf("%x", r.group), "replica", r.id)
			r.beginRecovery()
			return false
		}
		r.host.loop.enqueue(&consensuspb.Message{
			Group: r.group, From: uint64(r.id), To: m.From, Type: int32(raftpb.MsgAppResp), Term: m.Term, Index: m.Commit, Reject: true, RejectHint: r.last,
		}, nil)
	}
	m.Commit, m.Idle = 0, false
	return true
}

// resetIfForgetful has a leader start afresh with a follower that denies an entry which it had acknowledged.
//
// Raft never lowers its record of a member, but makes a new one for a member that is added. So the follower is
// taken out and put back, in this leader's memory alone. Meanwhile a stand-in that has acknowledged nothing
// keeps its place, or a smaller majority could commit.
func (r *replica) resetIfForgetful(m *consensuspb.Message) {
	if !m.Reject || raftpb.MessageType(m.Type) != raftpb.MsgAppResp {
		return
	}
	if s := r.raft.BasicStatus(); s.RaftState != raft.StateLeader || s.GetTerm() != m.Term {
		return
	}
	var progress tracker.Progress
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == m.From {
			progress = p
		}
	})
	if progress.Match == 0 || m.Index > progress.Match {
		return
	}
	// Raft allows no such change during a swap. The next leader starts afresh with all.
	if r.seen.Incoming != 0 {
		r.stepDown()
		return
	}
	apply := func(kind raftpb.ConfChangeType, id uint64) {
		r.raft.ApplyConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &id})
	}
	add := raftpb.ConfChangeAddNode
	if progress.IsLearner {
		add = raftpb.ConfChangeAddLearnerNode
	}
	apply(add, standIn)
	apply(raftpb.ConfChangeRemoveNode, m.From)
	apply(add, m.From)
	apply(raftpb.ConfChangeRemoveNode, standIn)
	r.follower(ReplicaID(m.From)).bulkThrough = 0
	r.backing.Void(ReplicaID(m.From))
}
