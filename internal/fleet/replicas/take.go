package replicas

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// take carries out a step that was found due on that map.
func (s *Manager) take(ctx context.Context, m *cluster.Map, group uint64, next step) (err error) {
	ctx, cancel := context.WithTimeout(ctx, s.DownAfter)
	defer cancel()
	if err := s.confirm(ctx, m, group, next); err != nil {
		return err
	}
	switch next.action {
	case add:
		err = s.Host.AddLearner(ctx, group, next.replica)
	case promote:
		err = s.Host.PromoteInPlaceOf(ctx, group, next.replica, sharesVoteWith(m, group, next.replica))
		if err == nil {
			s.promoted.Add(1)
		}
	case remove:
		err = s.Host.Remove(ctx, group, next.replica)
	case handOver:
		err = s.Host.HandOver(ctx, group, next.replica)
	default:
		if next.act == clusterpb.Act_ACT_LOSE {
			s.Log.Warn("a replica is lost, or does not catch up", "group", groupName(m, group), "replica", next.replica)
		}
		s.reports.add(&clusterpb.ReplicaChange{
			Group: group, SeenEpoch: m.ReplicaSet(group).Epoch, Replica: uint64(next.replica), Act: next.act, Remember: next.act == clusterpb.Act_ACT_REMOVE,
		})
		return nil
	}
	if err == nil {
		s.Log.Info("changed a group", "group", groupName(m, group), "action", next.action, "replica", next.replica)
	}
	return err
}

// sharesVoteWith returns the voter that a newcomer replaces, or 0.
func sharesVoteWith(m *cluster.Map, group uint64, newcomer consensus.ReplicaID) consensus.ReplicaID {
	return consensus.ReplicaID(m.Replica(group, newcomer).GetReplaces())
}

// confirm checks a leader's step against a fresh read. A deposed leader may never have heard of the replica that
// it would report as removed, and one that is cut off would blame a newcomer for its own trouble.
//
// A replica that is removed is erased, and it may have helped to commit what only one other disk has. So a read is
// not enough then: the members that remain must commit an entry by themselves.
func (s *Manager) confirm(ctx context.Context, m *cluster.Map, group uint64, next step) error {
	ownReplica := next.replica.Peer() == s.self && (next.act == clusterpb.Act_ACT_LOSE || next.act == clusterpb.Act_ACT_FIND || next.act == clusterpb.Act_ACT_FORGET)
	if ownReplica || next.action == handOver {
		return nil
	}
	prove, done := s.Host.Fresh, make(chan error, 1)
	if next.act == clusterpb.Act_ACT_REMOVE {
		prove = s.Host.CommitEmpty
	}
	prove(group, func(err error) { done <- err })
	select {
	case err := <-done:
		if err != nil {
			return err
		}
	case <-ctx.Done():
		return ctx.Err()
	}
	if next.act == clusterpb.Act_ACT_LOSE {
		next = step{action: await, replica: next.replica}
	}
	if status, leads := s.leading(group); !leads || nextStep(m, group, status) != next {
		return errs.New(errs.Conflict, "the group has moved on")
	}
	return nil
}
