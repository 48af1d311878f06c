package cluster

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// A namespace that is lost cannot say where its newest backup lies. So the root lists the disks that may have it before any of
// them counts, and is told before the namespace goes on without one. model/keepers.pml checks this.

const (
	// maxCandidates bounds the stores that may keep a backup, and so those that a recovery must hear from.
	maxCandidates = 6
	// maxKeepers bounds a record. It has room for a move to another home.
	maxKeepers = 2*maxCandidates + 2
)

// DiskNumber names an incarnation in four bytes, since the map has many. A node's ID is at most maxNodes.
func DiskNumber(peer transport.Peer) uint32 { return peer.Node<<16 | peer.Incarnation }

// DiskOf is the inverse.
func DiskOf(number uint32) transport.Peer {
	return transport.Peer{Node: number >> 16, Incarnation: number & 0xffff}
}

// KeeperCandidates returns the stores that may have a namespace's newest backup, best first: none has a replica of it.
// The order is the same for a whole home, whose namespaces so share their messages. Stores that are out of service keep their
// places, since they may have left it after the replicas were lost, but do not count towards the bound.
func (m *Map) KeeperCandidates(group uint64) []*clusterpb.Node {
	return m.keeperCandidates(m.ReplicaSet(group))
}

func (m *Map) keeperCandidates(set *clusterpb.ReplicaSet) []*clusterpb.Node {
	holdsReplica := func(store *clusterpb.Node, same func(a, b *clusterpb.Node) bool) bool {
		return slices.ContainsFunc(set.GetReplicas(), func(r *clusterpb.Replica) bool {
			node := m.Node(consensus.ReplicaID(r.Id).Peer().Node)
			return node != nil && same(node, store)
		})
	}
	var stores []*clusterpb.Node
	ranks := map[uint32]uint64{}
	for _, node := range m.Members() {
		if node.Store && !holdsReplica(node, func(a, b *clusterpb.Node) bool { return a.Id == b.Id }) {
			stores = append(stores, node)
			ranks[node.Id] = xxh3.Hash(binary.LittleEndian.AppendUint64(nil, uint64(set.GetHome())<<32|uint64(node.Id))) >> 1
			if holdsReplica(node, SameMachine) {
				ranks[node.Id] |= 1 << 63
			}
		}
	}
	slices.SortFunc(stores, func(a, b *clusterpb.Node) int { return cmp.Compare(ranks[a.Id], ranks[b.Id]) })
	for i, serving := 0, 0; i < len(stores); i++ {
		if InService(stores[i]) {
			if serving++; serving == maxCandidates {
				return stores[:i+1]
			}
		}
	}
	return stores
}

// KeepersOf returns a namespace's record. One from before there were any has had no backup yet, and needs no root if it can have none.
func (m *Map) KeepersOf(group uint64) *clusterpb.Keepers {
	ns := m.NamespaceByID(group)
	switch {
	case ns.GetKeepers() != nil:
		return ns.Keepers
	case ns != nil && len(m.KeeperCandidates(group)) == 0:
		return &clusterpb.Keepers{Lack: clusterpb.Lack_LACK_OF_STORES, Incomplete: true}
	}
	return &clusterpb.Keepers{Incomplete: true}
}

// firstKeepers lets a new namespace be backed up while the root is down.
func (m *Map) firstKeepers(set *clusterpb.ReplicaSet) *clusterpb.Keepers {
	keepers := &clusterpb.Keepers{}
	for _, node := range m.keeperCandidates(set) {
		if InService(node) {
			keepers.Current = append(keepers.Current, DiskNumber(Peer(node)))
		}
	}
	if slices.Sort(keepers.Current); len(keepers.Current) == 0 {
		keepers.Lack, keepers.Incomplete = clusterpb.Lack_LACK_OF_STORES, true
	}
	return keepers
}

func (m *Machine) changeKeepers(batch *tables.Batch, changes []*clusterpb.KeepersChange) {
	delta, changed := &clusterpb.Delta{}, map[uint64]bool{}
	for _, change := range changes {
		ns := m.state.NamespaceByID(change.GetGroup()).CloneVT()
		known := change.GetReachedAlone() == 0 || m.state.level >= level.Two
		if known && ns.GetReplicaSet() != nil && ns.Epoch == change.SeenEpoch && !changed[ns.Id] && len(change.Current) <= maxKeepers {
			ns.Keepers, changed[ns.Id] = NextKeepers(ns.Keepers, change), true
			delta.Namespaces = append(delta.Namespaces, ns)
		}
	}
	if len(changed) > 0 {
		m.change(batch, delta)
	}
}

// NextKeepers returns what a change makes of a record, which may be nil.
func NextKeepers(old *clusterpb.Keepers, change *clusterpb.KeepersChange) *clusterpb.Keepers {
	if change.CaughtUp {
		return &clusterpb.Keepers{Current: old.GetCurrent(), ReachedAlone: old.GetReachedAlone()}
	}
	next := &clusterpb.Keepers{Current: change.Current, Lack: change.Lack, ReachedAlone: max(old.GetReachedAlone(), change.ReachedAlone)}
	next.Former = slices.DeleteFunc(slices.Concat(old.GetFormer(), old.GetCurrent()), func(disk uint32) bool { return slices.Contains(next.Current, disk) })
	excess := max(0, len(next.Current)+len(next.Former)-maxKeepers)
	next.Former, next.Incomplete = next.Former[excess:], old == nil || old.Incomplete || excess > 0 || next.Lack != clusterpb.Lack_LACK_NONE
	return next
}
