package consensus

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// A change of members takes effect where it is applied. So when a leader is lost during one, the longest log may lie with
// a newcomer or a leaver that does not take itself for a voter, while others do. It would refuse them its vote, or be
// their floor, and never campaign. These rules keep a group from waiting for it.

// promotesEarly reports whether an append would give a learner its own promotion before that is known to be committed.
// It waits for one that says so, which the leader can send before it needs the learner for anything. A log that
// has the promotion then belongs to a replica that may lead, and one without it has never counted towards a commit.
func (r *replica) promotesEarly(m *consensuspb.Message) bool {
	for i, e := range m.Entries {
		if raftpb.EntryType(e.Type) != raftpb.EntryConfChange {
			continue
		}
		c := new(raftpb.ConfChange)
		if proto.Unmarshal(e.Data, c) == nil && c.GetType() == raftpb.ConfChangeAddNode && c.GetNodeId() == uint64(r.id) {
			return m.Index+1+uint64(i) > m.Commit && !r.mayLead()
		}
	}
	return false
}

// neverCounted reports whether an answer is that of a learner, whose log lacks its promotion.
func neverCounted(id ReplicaID, a *consensuspb.Answer) bool {
	return !a.MayLead && !a.Stopped && uint64(id) != a.Members.GetDeparted() &&
		!slices.Contains(slices.Collect(maps.Values(a.Promotions)), uint64(id))
}

// tellCommit has a replica that is no voter say, when it refuses its vote, which entry it has applied.
func (r *replica) tellCommit(m *consensuspb.Message) {
	kind := raftpb.MessageType(m.Type)
	if m.Reject && (kind == raftpb.MsgPreVoteResp || kind == raftpb.MsgVoteResp) && !slices.Contains(r.seen.Voters, uint64(r.id)) {
		m.Commit, m.LogTerm = r.seen.Index, r.seen.Term
	}
}

// hearCommit lets a candidate commit as far as such a refusal says, and so learn that it needs that vote no more.
// Raft takes that only from a leader. An empty append does it, and changes nothing unless the log has that very entry.
func (r *replica) hearCommit(m *consensuspb.Message) {
	s := r.raft.BasicStatus()
	if !m.Reject || m.Commit <= s.GetCommit() || s.Lead != 0 || s.GetTerm() == 0 {
		return
	}
	r.step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(standIn)), To: &m.To, Term: new(s.GetTerm()), Index: &m.Commit, LogTerm: &m.LogTerm, Commit: &m.Commit,
	})
	_ = r.raft.ForgetLeader() // It cannot fail.
}

// lend adds to an answer what follows the asker's log, if this replica cannot lead and so has no other way to pass it on.
// A leaver's last entries may be committed, and nobody else's.
func (r *replica) lend(probe, answer *consensuspb.Message) {
	if probe.Index == 0 || r.raft == nil || r.stopped() == nil && r.mayLead() {
		return
	}
	// Until an append is written, the log has the entries that it replaces, and the commit index is not about those.
	if term, err := r.entries.Term(r.last); err != nil || term != r.lastTerm {
		return
	}
	if term, err := r.entries.Term(probe.Index); err != nil || term != probe.LogTerm {
		return
	}
	entries, err := r.entries.Entries(probe.Index+1, r.last+1, maxAppendBytes)
	if err == nil {
		answer.Index, answer.LogTerm, answer.Entries, answer.Commit = probe.Index, probe.LogTerm, appendEntries(nil, entries), r.commit
	}
}

// borrow takes such entries as an append that came late. They only lengthen the log, and are acknowledged to no one.
//
// The commit index must come with them. A log with two changes of members knows that the first is committed, or its
// replica could be elected by a majority of the members before both, which need not meet one of the members after.
func (r *replica) borrow(m *consensuspb.Message) {
	if len(m.Entries) == 0 || m.Commit == 0 || r.inRecovery() || !r.mayLead() {
		return
	}
	r.drain() // The end of the log must be current.
	if r.leader != 0 || !r.belowFloor() || m.Index != r.last || m.LogTerm != r.lastTerm || m.Entries[len(m.Entries)-1].Term > r.term || !r.takes(m) {
		return
	}
	r.step(r.host.loop.raftMessage(&consensuspb.Message{
		Type: int32(raftpb.MsgApp), From: standIn, To: m.To, Term: r.term, Index: m.Index, LogTerm: m.LogTerm, Entries: m.Entries, Commit: m.Commit,
	}))
	_ = r.raft.ForgetLeader() // It cannot fail.
}
