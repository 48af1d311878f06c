package backup

import (
	"encoding/binary"
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// preferredKeepers have a namespace's backup as a rule. With its replicas, that is two more disks than it may lose.
const preferredKeepers = 2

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
		stores = slices.DeleteFunc(m.KeeperCandidates(group), func(node *clusterpb.Node) bool { return !cluster.InService(node) })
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
