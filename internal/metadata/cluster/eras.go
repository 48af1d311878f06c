package cluster

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// A namespace that has lost its majority goes on in a new era (rule 11), by three changes of the map:
//
//  1. EndEra retires all its replicas. Nodes that have that map stop theirs, and stores no longer obey them.
//  2. ChooseSurvivor lists one new replica, which its node makes of the retired one that it has.
//  3. That replica leads, and confirms the list. Only then does the group serve, and grow.

// Generations step over those that a root which was itself lost may have given.
const (
	generationsPerEra    = 4096
	generationsPerRelist = 1024
)

// Era is the root's.
func (m *Map) Era() uint32 { return era.Of(m.epoch) }

// EraEndedEpoch is that at which some namespace's era last ended, or 0.
func (m *Map) EraEndedEpoch() uint64 { return m.eras.GetEndedEpoch() }

// EraHasEnded reports whether a namespace's entry, or the lease that it opened, is from before a recovery.
func (m *Map) EraHasEnded(group, index uint64) bool {
	return m.EraEndedEpoch() != 0 && era.Of(index) < m.NamespaceByID(group).GetEra()
}

// Retired reports whether a replica is of an era that has ended. It must never run again.
func (m *Map) Retired(group uint64, id consensus.ReplicaID) bool {
	return id.Generation() < m.ReplicaSet(group).GetEraGeneration()
}

// BetweenEras reports whether a namespace's era has ended, and no survivor has been chosen.
func (m *Map) BetweenEras(group uint64) bool {
	replicaSet := m.ReplicaSet(group)
	return replicaSet.GetEraGeneration() > replicaSet.GetGeneration()
}

// Heir returns the first replica of a namespace's new era, for as long as its node may have yet to make it, or 0.
func (m *Map) Heir(group uint64) consensus.ReplicaID {
	replicaSet := m.ReplicaSet(group)
	// A recovery of the root leaves a group unconfirmed too, but at a later epoch than that of its listing.
	if !replicaSet.GetUnconfirmed() || len(replicaSet.Replicas) != 1 || replicaSet.Generation != replicaSet.EraGeneration ||
		era.Of(replicaSet.Replicas[0].ListedEpoch) != m.Era() {
		return 0
	}
	return consensus.ReplicaID(replicaSet.Replicas[0].Id)
}

// CanGrow reports whether so many meta nodes can take replicas that a group of one voter is given others.
func (m *Map) CanGrow() bool {
	up, _ := m.candidates()
	return len(slices.DeleteFunc(up, func(node *clusterpb.Node) bool { return node.MetaFull || node.MetaDamaged })) >= usualSize
}

// Hopeless reports whether a namespace has no replica left to recover from. Most of the disks must be gone by an operator's word, or
// have been replaced, since a replica that has only stopped may run again.
func (m *Map) Hopeless(group uint64) bool {
	replicas, gone := m.ReplicaSet(group).GetReplicas(), 0
	for _, replica := range replicas {
		id := consensus.ReplicaID(replica.Id)
		if replica.Stage != Learner && !m.Lost(group, id) {
			return false
		}
		if m.Current(id.Peer()) == nil {
			gone++
		}
	}
	return quorum.IsMajority(gone, len(m.Leaders(group)))
}

func (m *Machine) endEra(batch *tables.Batch, end *clusterpb.EndEra) *errs.Error {
	ns := m.state.NamespaceByID(end.GetGroup()).CloneVT()
	if ns.GetReplicaSet() == nil || ns.ReplicaSet.Epoch != end.SeenEpoch {
		return errs.New(errs.Conflict, "the namespace's replicas have changed meanwhile")
	}
	next := max(ns.Era, ns.VersionEra, era.Of(ns.Origin), m.state.Era()) + 1
	generation := max(ns.ReplicaSet.Generation, ns.ReplicaSet.EraGeneration) + (next-ns.Era)*generationsPerEra
	if next > era.Last || generation >= maxGeneration {
		return errs.New(errs.Invalid, "namespace %s has no era left", ns.Name)
	}
	ns.Era, ns.ReplicaSet.EraGeneration, ns.ReplicaSet.Unconfirmed, ns.ReplicaSet.Epoch = next, generation, true, m.state.epoch+1
	eras := &clusterpb.Eras{Highest: max(next, m.state.eras.GetHighest()), EndedEpoch: m.state.epoch + 1}
	m.change(batch, &clusterpb.Delta{Namespaces: []*clusterpb.Namespace{ns}, Eras: eras})
	return nil
}

func (m *Machine) chooseSurvivor(batch *tables.Batch, choice *clusterpb.ChooseSurvivor) *errs.Error {
	ns, id := m.state.NamespaceByID(choice.GetGroup()).CloneVT(), consensus.ReplicaID(choice.GetReplica())
	switch {
	case ReplicaOf(ns.GetReplicaSet(), id) != nil:
		return nil
	case ns == nil || !m.state.BetweenEras(ns.Id) || id.Generation() != ns.ReplicaSet.EraGeneration || !m.state.Current(id.Peer()).GetMeta():
		return errs.New(errs.Conflict, "another recovery of the namespace has overtaken this one, or its survivor has gone")
	}
	replicaSet := ns.ReplicaSet
	replicaSet.Generation, replicaSet.Epoch = replicaSet.EraGeneration, m.state.epoch+1
	replicaSet.Replicas = []*clusterpb.Replica{{Id: choice.Replica, ListedEpoch: replicaSet.Epoch, Backup: choice.Backup}}
	ns.Replicas, ns.Former = votersOf(replicaSet), nil
	m.change(batch, &clusterpb.Delta{Namespaces: []*clusterpb.Namespace{ns}})
	return nil
}

// relist makes the list agree with Raft's voters. A root that was lost may have moved replicas after the last map that survived it.
func relist(replicaSet *clusterpb.ReplicaSet, voters []uint64) bool {
	generation := replicaSet.Generation
	for _, voter := range voters {
		id := consensus.ReplicaID(voter)
		generation = max(generation, id.Generation())
		if id.Generation() < replicaSet.EraGeneration {
			return false
		}
		if listed := ReplicaOf(replicaSet, id); listed == nil || listed.Stage == Learner {
			onSameDisk := func(other *clusterpb.Replica) bool { return consensus.ReplicaID(other.Id).Peer() == id.Peer() }
			replicaSet.Replicas = append(slices.DeleteFunc(replicaSet.Replicas, onSameDisk), &clusterpb.Replica{Id: voter})
		}
	}
	replicaSet.Replicas = slices.DeleteFunc(replicaSet.Replicas, func(r *clusterpb.Replica) bool { return r.Stage == Voter && !slices.Contains(voters, r.Id) })
	for _, replica := range replicaSet.Replicas {
		replica.Backup = nil
	}
	due := replicaSet.Unconfirmed && replicaSet.Generation >= replicaSet.EraGeneration
	replicaSet.Unconfirmed, replicaSet.Generation = false, generation+generationsPerRelist
	return due && len(voters) > 0 && len(replicaSet.Replicas) <= maxReplicas && replicaSet.Generation < maxGeneration
}
