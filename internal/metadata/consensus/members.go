package consensus

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// changeWait is how long a change of members waits for its turn, or for its learner to catch up.
const changeWait = 10 * time.Second

// AddLearner makes a replica a member that gets the log but has no vote. Like Promote and Remove, it is for
// the leader, succeeds if there is nothing left to do, and fails as Propose does.
func (h *Host) AddLearner(ctx context.Context, group uint64, id ReplicaID) error {
	return h.changeMembers(ctx, group, raftpb.ConfChangeAddLearnerNode, id)
}

// Promote gives a learner the vote. It waits until the learner has caught up, since the group will depend on it.
func (h *Host) Promote(ctx context.Context, group uint64, id ReplicaID) error {
	return h.changeMembers(ctx, group, raftpb.ConfChangeAddNode, id)
}

// Remove takes a voter or a learner out of the group. The last voter cannot go.
func (h *Host) Remove(ctx context.Context, group uint64, id ReplicaID) error {
	return h.changeMembers(ctx, group, raftpb.ConfChangeRemoveNode, id)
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

func (h *Host) changeMembers(ctx context.Context, group uint64, kind raftpb.ConfChangeType, id ReplicaID) error {
	data, err := proto.Marshal(&raftpb.ConfChange{Type: &kind, NodeId: new(uint64(id))})
	if err != nil || id == 0 {
		return errs.New(errs.Invalid, "%v cannot be a member", id)
	}
	ctx, cancel := context.WithTimeout(ctx, changeWait)
	defer cancel()
	for ctx.Err() == nil {
		s, _ := h.Status(group)
		lags := s.Leader == s.Self && slices.Contains(s.Learners, id) && !slices.Contains(s.CaughtUp, id)
		if kind != raftpb.ConfChangeAddNode || !lags {
			result, err := h.proposeChange(ctx, group, data)
			if err != nil {
				return err
			}
			// Raft allows one change at a time, and puts an empty entry in the place of any other.
			if result, ok := result.(changed); ok {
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

func (h *Host) proposeChange(ctx context.Context, group uint64, data []byte) (any, error) {
	var result any
	done := make(chan error, 1)
	h.submit(group, &proposal{kind: raftpb.EntryConfChange, data: data, done: func(r any, err error) {
		result = r
		done <- err
	}})
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return nil, errs.New(errs.Unknown, "the change of members was proposed, but %v", ctx.Err())
	}
}

// changeMembers judges a change where it is applied, so every replica comes to the same members.
func (o *outcome) changeMembers(e *raftpb.Entry) (changed, error) {
	change := &raftpb.ConfChange{}
	if err := proto.Unmarshal(e.GetData(), change); err != nil || e.GetType() != raftpb.EntryConfChange {
		return changed{}, fmt.Errorf("entry %d is no change of members that this version knows", e.GetIndex())
	}
	rows, id := o.rows, change.GetNodeId()
	isVoter, isLearner := slices.Contains(rows.Voters, id), slices.Contains(rows.Learners, id)
	switch kind := change.GetType(); {
	case kind == raftpb.ConfChangeAddLearnerNode && !isVoter && !isLearner:
		rows.Learners = with(rows.Learners, id)
	case kind == raftpb.ConfChangeAddNode && isLearner:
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
	o.changes = append(o.changes, change)
	return changed{}, nil
}

// with and without make new slices, since the loop may still be reading the old.
func with(ids []uint64, id uint64) []uint64 {
	return slices.Sorted(slices.Values(append(slices.Clone(ids), id)))
}

func without(ids []uint64, id uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(other uint64) bool { return other == id })
}
