package cluster

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	// maxReplicas leaves room for five voters, those that are on their way out, and a newcomer.
	maxReplicas = 9
	// A Raft ID has 24 bits for the generation.
	maxGeneration = 1<<24 - 1
)

func (m *Machine) changeReplicas(batch *tables.Batch, command *clusterpb.ChangeReplicas) {
	if delta := m.state.AfterChanges(command); delta != nil {
		m.change(batch, delta)
	}
}

// AfterChanges returns the delta that some changes would make, or nil if all are refused. A group takes one at most.
func (m *Map) AfterChanges(command *clusterpb.ChangeReplicas) *clusterpb.Delta {
	delta := &clusterpb.Delta{ClusterId: m.clusterID, Since: m.epoch, Epoch: m.epoch + 1}
	delta.Homes = m.changedHomes(command.GetHomes())
	changed := map[uint64]bool{}
	for _, change := range command.GetChanges() {
		replicaSet := m.ReplicaSet(change.GetGroup())
		if replicaSet == nil || replicaSet.Epoch != change.SeenEpoch || changed[change.Group] {
			continue
		}
		replicaSet = replicaSet.CloneVT()
		replicaSet.Epoch = delta.Epoch
		if !m.changeReplica(replicaSet, change) {
			continue
		}
		changed[change.Group] = true
		if change.Group == RootGroup {
			delta.Root, delta.RootReplicaSet = votersOf(replicaSet), replicaSet
			continue
		}
		namespace := m.NamespaceByID(change.Group).CloneVT()
		namespace.Replicas, namespace.ReplicaSet, namespace.Epoch = votersOf(replicaSet), replicaSet, delta.Epoch
		namespace.Former = m.formerAfter(change, namespace)
		delta.Namespaces = append(delta.Namespaces, namespace)
	}
	if len(changed)+len(delta.Homes) == 0 {
		return nil
	}
	return delta
}

// changeReplica reports whether the change is allowed.
func (m *Map) changeReplica(replicaSet *clusterpb.ReplicaSet, change *clusterpb.ReplicaChange) bool {
	replica := ReplicaOf(replicaSet, consensus.ReplicaID(change.Replica))
	switch act := change.Act; {
	case act == clusterpb.Act_ACT_REHOME:
		replicaSet.Home = change.Home
	case act == clusterpb.Act_ACT_FORGET:
		return m.Former(change.Group, consensus.ReplicaID(change.Replica))
	case act == clusterpb.Act_ACT_RELIST:
		return relist(replicaSet, change.Voters)
	case replicaSet.Unconfirmed:
		return false
	case replica == nil:
		return act == clusterpb.Act_ACT_ENLIST && m.enlist(replicaSet, change)
	case act == clusterpb.Act_ACT_ADMIT && replica.Stage == Learner && !replica.Lost:
		replica.Stage = Admitted
	case act == clusterpb.Act_ACT_CONFIRM && replica.Stage == Admitted:
		replica.Stage = Voter
	case act == clusterpb.Act_ACT_DISMISS && (replica.Stage == Admitted || replica.Stage == Voter):
		return dismiss(replicaSet, replica)
	case act == clusterpb.Act_ACT_REMOVE && (replica.Stage == Learner || replica.Stage == Leaving):
		replicaSet.Replicas = slices.DeleteFunc(replicaSet.Replicas, func(other *clusterpb.Replica) bool { return other == replica })
	case act == clusterpb.Act_ACT_LOSE && !replica.Lost:
		replica.Lost = true
	case act == clusterpb.Act_ACT_FIND && replica.Lost && (replica.Stage == Voter || replica.Stage == Leaving):
		replica.Lost = false
	default:
		return false
	}
	return true
}

// formerAfter returns the former replicas of a namespace whose replica set has just taken a change. Nobody reads from a learner,
// or waits for a lost replica. They have only the room in the map that the replicas leave, so the oldest may have to go.
func (m *Map) formerAfter(change *clusterpb.ReplicaChange, namespace *clusterpb.Namespace) []uint64 {
	former, id := namespace.Former, consensus.ReplicaID(change.Replica)
	switch act := change.Act; {
	case act == clusterpb.Act_ACT_FORGET:
		former = slices.DeleteFunc(former, func(other uint64) bool { return other == change.Replica })
	case act == clusterpb.Act_ACT_REMOVE && change.Remember && m.Replica(change.Group, id).Stage == Leaving && !m.Lost(change.Group, id):
		former = append(former, change.Replica)
	}
	room := max(0, maxReplicas-len(namespace.ReplicaSet.Replicas))
	return former[max(0, len(former)-room):]
}

// enlist allows one newcomer at a time. It allows none on an incarnation that has a replica, even a lost one: that
// replica's rows would be erased, and until a majority has removed it they may be all that is left.
func (m *Map) enlist(replicaSet *clusterpb.ReplicaSet, change *clusterpb.ReplicaChange) bool {
	id := consensus.ReplicaID(change.Replica)
	inTheWay := func(replica *clusterpb.Replica) bool {
		return replica.Stage == Learner || replica.Stage == Admitted || consensus.ReplicaID(replica.Id).Peer() == id.Peer()
	}
	if id.Generation() != replicaSet.Generation+1 || id.Generation() == maxGeneration || !m.Current(id.Peer()).GetMeta() ||
		len(replicaSet.Replicas) >= maxReplicas || slices.ContainsFunc(replicaSet.Replicas, inTheWay) {
		return false
	}
	replicaSet.Generation++
	replicaSet.Replicas = append(replicaSet.Replicas, &clusterpb.Replica{
		Id: change.Replica, Stage: Learner, ListedEpoch: replicaSet.Epoch, Replaces: change.Replaces, StandIn: change.StandIn,
	})
	return true
}

// dismiss keeps the last voter. Whoever goes has made the room that a newcomer was to make by replacing another.
func dismiss(replicaSet *clusterpb.ReplicaSet, replica *clusterpb.Replica) bool {
	replica.Stage = Leaving
	for _, other := range replicaSet.Replicas {
		other.Replaces, other.StandIn = 0, false
	}
	return slices.ContainsFunc(replicaSet.Replicas, func(other *clusterpb.Replica) bool { return other.Stage == Voter })
}
