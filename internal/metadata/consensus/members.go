package consensus

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// changeWait is how long a change of members waits for its turn, or for its learner to catch up.
const changeWait = 10 * time.Second

// AddLearner makes a replica a member that gets the log but has no vote. Like Promote and Remove, it is for
// the leader, succeeds if there is nothing left to do, and fails as Propose does.
func (h *Host) AddLearner(ctx context.Context, group uint64, id ReplicaID) error {
	return h.changeMembers(ctx, group, raftpb.ConfChangeAddLearnerNode, id, 0)
}

// Promote gives a learner the vote. It waits until the learner has caught up, since the group will depend on it.
func (h *Host) Promote(ctx context.Context, group uint64, id ReplicaID) error {
	return h.changeMembers(ctx, group, raftpb.ConfChangeAddNode, id, 0)
}

// PromoteInPlaceOf is Promote for the successor of a voter. The two share a vote until either is removed. Every member must know level 2.
func (h *Host) PromoteInPlaceOf(ctx context.Context, group uint64, id, outgoing ReplicaID) error {
	return h.changeMembers(ctx, group, raftpb.ConfChangeAddNode, id, outgoing)
}

// Remove takes a voter or a learner out of the group. The last voter cannot go.
func (h *Host) Remove(ctx context.Context, group uint64, id ReplicaID) error {
	return h.changeMembers(ctx, group, raftpb.ConfChangeRemoveNode, id, 0)
}

// CommitEmpty commits an entry with no command, so that a majority of the present voters has all before it on their disks.
// done is called as it is by Propose.
func (h *Host) CommitEmpty(group uint64, done func(err error)) {
	h.submit(group, &proposal{kind: raftpb.EntryNormal, done: func(_ any, err error) { done(err) }})
}

// Transfer asks the leader to hand over to another voter. Status tells whether it did.
func (h *Host) Transfer(group uint64, to ReplicaID) {
	r, err := h.running(group)
	if err != nil || r.admit(0) != nil {
		return
	}
	posted := h.inbox.post(func() {
		r.release(0)
		r.do(func() {
			if r.rouse(); r.leads() {
				r.quietTicks = 0
				r.raft.TransferLeader(uint64(to))
			}
		})
	})
	if !posted {
		r.release(0)
	}
}

// changed is the result of a change of members that reached the log as such.
type changed struct{ err error }

func (h *Host) changeMembers(ctx context.Context, group uint64, kind raftpb.ConfChangeType, id, outgoing ReplicaID) error {
	if id == 0 {
		return errs.New(errs.Invalid, "%v cannot be a member", id)
	}
	change := &raftpb.ConfChange{Type: &kind, NodeId: new(uint64(id))}
	if outgoing != 0 {
		change.Id = new(uint64(outgoing))
	}
	ctx, cancel := context.WithTimeout(ctx, changeWait)
	defer cancel()
	for ctx.Err() == nil {
		s, _ := h.Status(group)
		lags := s.Leader == s.Self && slices.Contains(s.Learners, id) && !slices.Contains(s.CaughtUp, id)
		// An idle leader has yet to miss those that have died.
		s.CaughtUp = slices.DeleteFunc(slices.Clone(s.CaughtUp), func(id ReplicaID) bool { return h.config.Net.Suspect(id.Peer().Node) })
		if (kind != raftpb.ConfChangeAddNode || !lags) && (s.Leader != s.Self || s.CanChange(id)) {
			p, whole, err := entryFor(s, change)
			if err != nil {
				return err
			}
			moot := p.kind == raftpb.EntryNormal
			result, err := h.proposeChange(ctx, group, p)
			if err != nil || moot {
				return err
			}
			// Raft allows one change at a time, and puts an empty entry in the place of any other.
			if result, ok := result.(changed); ok && whole {
				return result.err
			}
		}
		select {
		case <-time.After(h.config.Tick):
		case <-ctx.Done():
		}
	}
	return errs.New(errs.Unavailable, "replica %v lags, or another change of members is under way", id)
}

func (h *Host) proposeChange(ctx context.Context, group uint64, p *proposal) (any, error) {
	var result any
	done := make(chan error, 1)
	p.done = func(r any, err error) {
		result = r
		done <- err
	}
	h.submit(group, p)
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return nil, errs.New(errs.Unknown, "the change of members was proposed, but %v", ctx.Err())
	}
}

// changeMembers judges a change where it is applied, so every replica comes to the same members.
func (o *outcome) changeMembers(e *raftpb.Entry) (changed, error) {
	change := readChange(e)
	if change == nil || (e.GetType() == entryEndSwap) != (o.rows.Incoming != 0) {
		return changed{}, fmt.Errorf("entry %d is no change of members that this version knows", e.GetIndex())
	}
	rows, id := o.rows, change.GetNodeId()
	isVoter, isLearner := slices.Contains(rows.Voters, id), slices.Contains(rows.Learners, id)
	effect := reconfiguration{ConfChange: change, ends: rows.Outgoing}
	if effect.ends != 0 && id != rows.Incoming && id != rows.Outgoing {
		// It is a parting, or was meant for an earlier swap.
		effect.ConfChange, isVoter = &raftpb.ConfChange{Type: parting.Enum()}, false
	}
	rows.Incoming, rows.Outgoing = 0, 0
	switch kind := effect.GetType(); {
	case kind == parting && effect.ends != 0:
	case kind == raftpb.ConfChangeAddLearnerNode && !isVoter && !isLearner:
		rows.Learners = with(rows.Learners, id)
	case kind == raftpb.ConfChangeAddNode && isLearner:
		if maySwap(rows.Voters, change.GetId()) {
			rows.Incoming, rows.Outgoing, effect.begins = id, change.GetId(), change.GetId()
		}
		rows.Voters, rows.Learners = with(rows.Voters, id), without(rows.Learners, id)
	case kind == raftpb.ConfChangeAddNode && !isVoter:
		return changed{errs.New(errs.Invalid, "replica %v is not a learner", ReplicaID(id))}, nil
	case kind == raftpb.ConfChangeRemoveNode && isVoter && len(rows.Voters) == 1:
		return changed{errs.New(errs.Invalid, "replica %v is the last voter", ReplicaID(id))}, nil
	case kind == raftpb.ConfChangeRemoveNode && (isVoter || isLearner):
		rows.Voters, rows.Learners = without(rows.Voters, id), without(rows.Learners, id)
	default:
		return changed{}, nil
	}
	if rows.Departed = 0; isVoter {
		rows.Departed = id
	}
	o.changes = append(o.changes, effect)
	return changed{}, nil
}

// with and without make new slices, since the loop may still be reading the old.
func with(ids []uint64, id uint64) []uint64 {
	return slices.Sorted(slices.Values(append(slices.Clone(ids), id)))
}

func without(ids []uint64, id uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(other uint64) bool { return other == id })
}
