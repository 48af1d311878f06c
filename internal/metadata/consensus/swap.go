package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

// A voter's successor is mostly in the same zone. With a vote each they would be two of four, and the group would stop with that zone.
// So they share one, which counts if both give it: Raft's joint consensus of the members before and after. In all else both are voters.
// It ends when either is removed. Before any other change they part, and have a vote each. model/swap.pml checks this.
const (
	// entryEndSwap is the only change that Raft takes meanwhile. It may list nothing, so its context holds the removal or the parting.
	entryEndSwap = raftpb.EntryConfChangeV2
	parting      = raftpb.ConfChangeUpdateNode
)

func changesMembers(e *raftpb.Entry) bool {
	return e.GetType() == raftpb.EntryConfChange || e.GetType() == entryEndSwap
}

// readChange returns nil unless the entry is a change of members that can be read. A promotion's Id is the voter that is replaced.
func readChange(e *raftpb.Entry) *raftpb.ConfChange {
	if !changesMembers(e) {
		return nil
	}
	change, data := new(raftpb.ConfChange), e.GetData()
	if e.GetType() == entryEndSwap {
		end := new(raftpb.ConfChangeV2)
		if proto.Unmarshal(data, end) != nil || len(end.Context) == 0 {
			return nil
		}
		data = end.Context
	}
	if proto.Unmarshal(data, change) != nil {
		return nil
	}
	return change
}

// entryFor returns what to propose for a change, and whether that is all of it. Raft drops it if a swap has begun or ended meanwhile.
func entryFor(s Status, change *raftpb.ConfChange) (p *proposal, whole bool, err error) {
	id, removes := ReplicaID(change.GetNodeId()), change.GetType() == raftpb.ConfChangeRemoveNode
	votes, learns := slices.Contains(s.Voters, id), slices.Contains(s.Learners, id)
	switch {
	case s.Incoming == 0:
		data, err := proto.Marshal(change)
		return &proposal{kind: raftpb.EntryConfChange, data: data}, true, err
	case removes && !votes && !learns, !removes && votes, change.GetType() == raftpb.ConfChangeAddLearnerNode && learns:
		return &proposal{kind: raftpb.EntryNormal}, true, nil // A repeat must not part them.
	}
	whole = removes && (id == s.Incoming || id == s.Outgoing)
	if !whole {
		change = &raftpb.ConfChange{Type: parting.Enum()}
	}
	data, err := proto.Marshal(change)
	if err == nil {
		data, err = proto.Marshal(&raftpb.ConfChangeV2{Context: data})
	}
	return &proposal{kind: entryEndSwap, data: data}, whole, err
}

// CanChange reports false of a change that would part two voters, while those that keep pace are a majority only as long as the two share a vote.
func (s Status) CanChange(id ReplicaID) bool {
	lagging := slices.DeleteFunc(slices.Clone(s.Voters), func(voter ReplicaID) bool { return slices.Contains(s.CaughtUp, voter) })
	return s.Incoming == 0 || id == s.Incoming || id == s.Outgoing || !quorum.Blocks(len(lagging), len(s.Voters))
}

// maySwap leaves out a group of even size, which one more vote only makes safer, and a lone voter, which needs its successor either way.
func maySwap(voters []uint64, outgoing uint64) bool {
	return len(voters) >= 3 && len(voters)%2 == 1 && slices.Contains(voters, outgoing)
}

func confState(rows *consensuspb.Applied) *raftpb.ConfState {
	if rows.Incoming == 0 {
		return &raftpb.ConfState{Voters: rows.Voters, Learners: rows.Learners}
	}
	return &raftpb.ConfState{Voters: without(rows.Voters, rows.Outgoing), VotersOutgoing: without(rows.Voters, rows.Incoming), Learners: rows.Learners}
}

// reconfiguration is a change of members that has taken effect.
type reconfiguration struct {
	*raftpb.ConfChange
	// The outgoing voter of the swap that it begins or ends, or 0.
	begins, ends uint64
}

// reconfigure tells Raft.
func (r *replica) reconfigure(c reconfiguration) {
	if c.begins != 0 {
		r.raft.ApplyConfChange(&raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Changes: []*raftpb.ConfChangeSingle{
			{Type: c.Type, NodeId: c.NodeId}, {Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &c.begins},
		}})
		return
	}
	switch c.ends {
	case 0:
	case c.GetNodeId():
		r.raft.ApplyConfChange(&raftpb.ConfChangeV2{})
	default:
		// Raft can only finish a swap, so the voter is put back. In between, a leader would commit by members that never were.
		r.stepDown()
		r.raft.ApplyConfChange(&raftpb.ConfChangeV2{})
		r.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &c.ends})
	}
	r.raft.ApplyConfChange(c.ConfChange)
}
