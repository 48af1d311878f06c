package backup

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	// preferredKeepers have a namespace's backup as a rule. With its replicas, that is two more disks than it may lose.
	preferredKeepers = 2
	// maxCandidates bounds those that may stand in for them, and so the stores that a recovery must hear from.
	maxCandidates = 6
)

// Candidates returns the stores that may have a namespace's newest backup, best first: none has a replica of it.
// The order is the same for a whole home, whose namespaces so share their messages. Stores that are out of service keep their
// places, since they may have left it after the replicas were lost, but do not count towards the bound.
func Candidates(m *cluster.Map, group uint64) []*clusterpb.Node {
	set := m.ReplicaSet(group)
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
			if holdsReplica(node, cluster.SameMachine) {
				ranks[node.Id] |= 1 << 63
			}
		}
	}
	slices.SortFunc(stores, func(a, b *clusterpb.Node) int { return cmp.Compare(ranks[a.Id], ranks[b.Id]) })
	for i, serving := 0, 0; i < len(stores); i++ {
		if cluster.InService(stores[i]) {
			if serving++; serving == maxCandidates {
				return stores[:i+1]
			}
		}
	}
	return stores
}

// failTogether reports whether some stores are all on one machine, or in one zone that does not have all the replicas too.
func failTogether(m *cluster.Map, group uint64, stores []*clusterpb.Node) bool {
	if !slices.ContainsFunc(stores, func(node *clusterpb.Node) bool { return !cluster.SameMachine(node, stores[0]) }) {
		return true
	}
	elsewhere := func(node *clusterpb.Node) bool { return node.GetZone() != stores[0].Zone }
	return !slices.ContainsFunc(stores, elsewhere) && slices.ContainsFunc(m.ReplicaSet(group).GetReplicas(), func(r *clusterpb.Replica) bool {
		return elsewhere(m.Node(consensus.ReplicaID(r.Id).Peer().Node))
	})
}

// placements spares ranking the stores anew for each namespace of a home. It is for one goroutine.
type placements struct {
	m      *cluster.Map
	byHome map[string][]*clusterpb.Node
	key    []byte
}

// of returns the candidates that are in service. They must not be changed.
func (p *placements) of(m *cluster.Map, group uint64) []*clusterpb.Node {
	if p.m != m {
		p.m, p.byHome = m, map[string][]*clusterpb.Node{}
	}
	set := m.ReplicaSet(group)
	p.key = binary.LittleEndian.AppendUint32(p.key[:0], set.GetHome())
	for _, replica := range set.GetReplicas() {
		p.key = binary.LittleEndian.AppendUint32(p.key, consensus.ReplicaID(replica.Id).Peer().Node)
	}
	stores, known := p.byHome[string(p.key)]
	if !known {
		stores = slices.DeleteFunc(Candidates(m, group), func(node *clusterpb.Node) bool { return !cluster.InService(node) })
		partZones(stores)
		p.byHome[string(p.key)] = stores
	}
	return stores
}

// partZones puts a store of another zone second, so that a zone which is away leaves one keeper.
func partZones(stores []*clusterpb.Node) {
	if i := slices.IndexFunc(stores, func(node *clusterpb.Node) bool { return node.Zone != stores[0].Zone }); i > 1 {
		stores[1], stores[i] = stores[i], stores[1]
	}
}

func (p *placements) preferred(m *cluster.Map, group uint64) []*clusterpb.Node {
	stores := p.of(m, group)
	return stores[:min(len(stores), preferredKeepers)]
}
