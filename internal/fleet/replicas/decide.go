package replicas

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// restFactor keeps planning, whose cost grows with the directory, to a fifth of a core.
const restFactor = 4

// surgeTimeout lets the reports of several gateways make one change of the map.
const surgeTimeout = 50 * time.Millisecond

// decide plans for as long as this node leads the root: when something has changed, and now and then while there is load.
func (s *Manager) decide(ctx context.Context) {
	var planned *cluster.Map
	var known facts
	var reviewedSizes map[uint64]uint64
	rests := newRests()
	surged, reviewed, timer := false, time.Now(), time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		changed := s.Maps.Changed()
		m := s.Maps.Map()
		s.clocks.see(m)
		loads := s.loads.update(m)
		if _, leads := s.leading(cluster.RootGroup); leads {
			if m != planned {
				rests.see(m)
			}
			f := s.clocks.facts()
			f.singleVoter, f.occupied = s.SingleVoter, rests.occupied()
			f.loads, f.sizes = loads, s.sizes.current(m)
			mayHaveChanged := len(loads)+len(known.loads) > 0 || !maps.Equal(f.sizes, reviewedSizes)
			f.review = mayHaveChanged && time.Since(reviewed) >= reviewEvery
			if m != planned || !f.equal(known) || f.review || surged {
				planned, known = s.planOnce(ctx, m, f), f
			}
			if f.review {
				reviewed, reviewedSizes = time.Now(), f.sizes
			}
		} else {
			planned = nil
			clear(rests.began)
		}
		surged = false
		timer.Reset(pulse.Next(s.lookEvery()))
		select {
		case <-ctx.Done():
		case <-timer.C:
		case <-changed:
		case <-s.loads.surged:
			surged = true
			pause(ctx, surgeTimeout)
		}
	}
}

// planOnce returns the map, or nil if the plan is to be made again.
func (s *Manager) planOnce(ctx context.Context, m *cluster.Map, f facts) *cluster.Map {
	began := time.Now()
	planned := plan(m, f)
	rest := restFactor * time.Since(began)
	defer pause(ctx, rest)
	s.note(m, planned.Changes)
	if err := s.propose(planned); err != nil {
		s.Log.Debug("cannot change the replicas of groups yet", "error", err)
		return nil
	}
	return m
}

// note learns from a plan whether the root is settled, and which nodes have failed a newcomer.
func (s *Manager) note(m *cluster.Map, changes []*clusterpb.ReplicaChange) {
	settled := !inMotion(m.ReplicaSet(cluster.RootGroup))
	for _, change := range changes {
		settled = settled && change.Group != cluster.RootGroup
		id := consensus.ReplicaID(change.Replica)
		if replica := m.Replica(change.Group, id); replica.GetLost() && replica.Stage != cluster.Voter {
			s.Log.Warn("a new replica does not catch up, so its node is passed over for a while", "group", groupName(m, change.Group), "replica", id)
			s.clocks.shun(id.Peer().Node)
		}
	}
	s.settledEpoch.Store(0)
	if settled {
		s.settledEpoch.Store(m.Epoch())
	}
}

// propose uses this node's own replica, so that a deposed leader cannot have its successor carry its plan out.
func (s *Manager) propose(planned *clusterpb.ChangeReplicas) error {
	if len(planned.Changes)+len(planned.Homes) == 0 {
		return nil
	}
	encoded, err := cluster.NewEntry(changeReplicas(planned))
	if err != nil {
		return err
	}
	done := make(chan error, 1)
	s.Host.Propose(cluster.RootGroup, encoded, func(_ any, err error) { done <- err })
	return <-done
}

func changeReplicas(command *clusterpb.ChangeReplicas) *clusterpb.Command {
	return &clusterpb.Command{Op: &clusterpb.Command_ChangeReplicas{ChangeReplicas: command}}
}

func inMotion(replicaSet *clusterpb.ReplicaSet) bool {
	return slices.ContainsFunc(replicaSet.GetReplicas(), func(replica *clusterpb.Replica) bool { return replica.Stage != cluster.Voter })
}

func groupName(m *cluster.Map, group uint64) string {
	if group == cluster.RootGroup {
		return "(root)"
	}
	return m.NamespaceByID(group).GetName()
}
