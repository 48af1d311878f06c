package replicas

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// relist tells the root who a group's voters are, if this node leads it and a recovery has left it unconfirmed. It goes by the
// replicas that the node has, since the map may not list them.
func (s *Manager) relist(ctx context.Context) {
	for ctx.Err() == nil {
		changed := s.Maps.Changed()
		m := s.Maps.Map()
		var again <-chan time.Time
		if s.awaitsHeir(m) {
			again = time.After(s.lookEvery() / 4)
		}
		var reports sync.WaitGroup
		for _, group := range s.Host.Groups() {
			if replicaSet := m.ReplicaSet(group); replicaSet.GetUnconfirmed() {
				again = time.After(s.lookEvery() / 4)
				reports.Go(func() { s.reportVoters(group, replicaSet.Epoch) })
			}
		}
		reports.Wait()
		select {
		case <-ctx.Done():
		case <-changed:
		case <-again:
		}
	}
}

// awaitsHeir reports whether this node is to begin some namespace's new era. From a backup, it has no replica until that is read.
func (s *Manager) awaitsHeir(m *cluster.Map) bool {
	return m.EraEndedEpoch() > 0 && slices.ContainsFunc(m.Namespaces(), func(ns *clusterpb.Namespace) bool {
		return ns.ReplicaSet.GetUnconfirmed() && m.Heir(ns.Id).Peer() == s.Net.Self()
	})
}

// reportVoters commits an entry first, as before a removal: a replica that it leaves out will be erased.
func (s *Manager) reportVoters(group, seenEpoch uint64) {
	before, leads := s.leading(group)
	if !leads {
		return
	}
	done := make(chan error, 1)
	s.Host.CommitEmpty(group, func(err error) { done <- err })
	if <-done != nil {
		return
	}
	if after, _ := s.leading(group); slices.Equal(before.Voters, after.Voters) {
		change := &clusterpb.ReplicaChange{Group: group, SeenEpoch: seenEpoch, Replica: uint64(after.Self), Act: clusterpb.Act_ACT_RELIST}
		for _, voter := range after.Voters {
			change.Voters = append(change.Voters, uint64(voter))
		}
		s.reports.add(change)
	}
}
