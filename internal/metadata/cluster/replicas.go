package cluster

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// The stages of a replica. One begins as Learner, or as Voter if it is a founder's, and passes them in this order.
const (
	Learner  = clusterpb.Stage_STAGE_LEARNER
	Admitted = clusterpb.Stage_STAGE_ADMITTED
	Voter    = clusterpb.Stage_STAGE_VOTER
	Leaving  = clusterpb.Stage_STAGE_LEAVING
)

// How many voters the root, and a namespace that does not say, should have.
const rootSize, usualSize = 5, 3

func firstReplicaSet(founders []uint64, size uint32, epoch uint64) *clusterpb.ReplicaSet {
	replicaSet := &clusterpb.ReplicaSet{Generation: FirstGeneration, Size: size, Epoch: epoch}
	for _, founder := range founders {
		replicaSet.Replicas = append(replicaSet.Replicas, &clusterpb.Replica{Id: founder, ListedEpoch: epoch})
	}
	return replicaSet
}

// ReplicaSet returns that of the root or of a live namespace, or nil.
func (m *Map) ReplicaSet(group uint64) *clusterpb.ReplicaSet {
	if group == RootGroup {
		return m.rootReplicaSet
	}
	return m.NamespaceByID(group).GetReplicaSet()
}

// Replica returns what the map lists of a replica, or nil.
func (m *Map) Replica(group uint64, id consensus.ReplicaID) *clusterpb.Replica {
	return ReplicaOf(m.ReplicaSet(group), id)
}

// ReplicaOf returns what a replica set lists of a replica, or nil.
func ReplicaOf(replicaSet *clusterpb.ReplicaSet, id consensus.ReplicaID) *clusterpb.Replica {
	for _, replica := range replicaSet.GetReplicas() {
		if replica.Id == uint64(id) {
			return replica
		}
	}
	return nil
}

// ListedAt returns the epoch at which a replica was listed, or 0 if it is not. No node has had a replica
// with that ID while its map was older.
func (m *Map) ListedAt(group uint64, id consensus.ReplicaID) uint64 {
	return m.Replica(group, id).GetListedEpoch()
}

// Lost reports whether a replica is of no more use: its incarnation has been replaced or removed, or it was
// reported to have stopped for good. A map that is too old to know the incarnation says no.
func (m *Map) Lost(group uint64, id consensus.ReplicaID) bool {
	node := m.Node(id.Peer().Node)
	return node.GetRemoved() || node.GetIncarnation() > id.Peer().Incarnation || m.Replica(group, id).GetLost()
}

// Left reports whether the map proves that a replica has left its group for good. A map that is too old to
// have heard of the replica does not list it either, and proves nothing.
func (m *Map) Left(group uint64, id consensus.ReplicaID) bool {
	replicaSet := m.ReplicaSet(group)
	return replicaSet != nil && id.Generation() <= replicaSet.Generation && ReplicaOf(replicaSet, id) == nil
}

// Former reports whether a replica has left a live namespace, and its node has yet to say that it dropped it.
func (m *Map) Former(group uint64, id consensus.ReplicaID) bool {
	namespace := m.NamespaceByID(group)
	return namespace.GetTombstone() == nil && slices.Contains(namespace.GetFormer(), uint64(id))
}

// Leaders returns every replica that may lead a group: its voters, and one that is about to be.
func (m *Map) Leaders(group uint64) []uint64 {
	voters := m.root
	if group != RootGroup {
		voters = m.NamespaceByID(group).GetReplicas()
	}
	for _, replica := range m.ReplicaSet(group).GetReplicas() {
		if replica.Stage == Admitted {
			voters = append(slices.Clip(voters), replica.Id)
		}
	}
	return voters
}

// ReplicaSets visits the root's replica set, and then each live namespace's.
func (m *Map) ReplicaSets(visit func(group uint64, replicaSet *clusterpb.ReplicaSet) bool) {
	if m.rootReplicaSet != nil && !visit(RootGroup, m.rootReplicaSet) {
		return
	}
	for _, namespace := range m.namespaces {
		if namespace.ReplicaSet != nil && !visit(namespace.Id, namespace.ReplicaSet) {
			return
		}
	}
}

func votersOf(replicaSet *clusterpb.ReplicaSet) (voters []uint64) {
	for _, replica := range replicaSet.Replicas {
		if replica.Stage == Voter || replica.Stage == Leaving {
			voters = append(voters, replica.Id)
		}
	}
	return voters
}
