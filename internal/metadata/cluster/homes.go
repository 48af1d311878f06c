package cluster

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	// HomeSize is how many nodes a home has, if the cluster has as many.
	HomeSize = 3
	// MaxHomeGateways bounds the list that a reply carries.
	MaxHomeGateways = 48
	// MaxHomeCells keeps the map small. It is about 2,000 machines.
	MaxHomeCells = 64
	maxHomes     = maxNodes/HomeSize + 1

	// KindLoadReport carries a LoadReport, which a gateway with any load sends at least once in LoadReportEvery.
	KindLoadReport  = transport.KindReplicas
	LoadReportEvery = 5 * time.Second
)

// Homes returns every home, those that were given up too, in the order of their IDs.
func (m *Map) Homes() []*clusterpb.Home { return m.homes }

// Home returns the home with that ID, or nil.
func (m *Map) Home(id uint32) *clusterpb.Home {
	if id == 0 || int(id) > len(m.homes) {
		return nil
	}
	return m.homes[id-1]
}

// CellsOf returns the IDs of the cells that a namespace writes to now. Nil means all.
func (m *Map) CellsOf(namespace uint64) []uint32 {
	return m.Home(m.ReplicaSet(namespace).GetHome()).GetCells()
}

// LeadsHome reports whether a node comes first in a home that has namespaces.
func (m *Map) LeadsHome(node uint32) bool { return len(m.homes) > 0 && m.homeLeaders()[node] }

// PreferredLeader returns the voter that should lead a group: the one on the first of its home's nodes that can. It may be 0.
func (m *Map) PreferredLeader(group uint64) consensus.ReplicaID {
	replicaSet := m.ReplicaSet(group)
	for _, id := range m.Home(replicaSet.GetHome()).GetNodes() {
		node := m.Node(id)
		for _, replica := range replicaSet.Replicas {
			if voter := consensus.ReplicaID(replica.Id); isOpen(node) && voter.Peer() == Peer(node) && replica.Stage == Voter && !replica.Lost {
				return voter
			}
		}
	}
	return 0
}

func isOpen(node *clusterpb.Node) bool { return node != nil && !node.Down && !node.Draining }

// CompareFor orders nodes as places for the replicas of a home's groups: its own nodes, and then the rest in an order
// that is fixed for the home, so that groups which need other nodes share those too.
func CompareFor(home *clusterpb.Home, a, b uint32) int {
	place := func(node uint32) int {
		if i := slices.Index(home.GetNodes(), node); i >= 0 {
			return i
		}
		return HomeSize
	}
	return cmp.Or(cmp.Compare(place(a), place(b)), cmp.Compare(Lot(uint64(home.GetId()), a), Lot(uint64(home.GetId()), b)))
}

// chooseHome returns the home for a new namespace, or nil: one that is whole and not hot, with the fewest namespaces.
func (m *Map) chooseHome() *clusterpb.Home {
	if len(m.homes) == 0 {
		return nil
	}
	counts := map[uint32]int{}
	for _, namespace := range m.namespaces {
		counts[namespace.ReplicaSet.GetHome()]++
	}
	fitness := func(home *clusterpb.Home) (fit int) {
		for _, id := range home.Nodes {
			if isOpen(m.Node(id)) {
				fit += 2
			}
		}
		if home.Hot {
			fit--
		}
		return fit
	}
	return slices.MinFunc(m.homes, func(a, b *clusterpb.Home) int {
		return cmp.Or(cmp.Compare(fitness(b), fitness(a)), cmp.Compare(counts[a.Id], counts[b.Id]))
	})
}

// changedHomes returns those of the records that may replace the map's, as they will be at the next epoch.
func (m *Map) changedHomes(proposed []*clusterpb.Home) (changed []*clusterpb.Home) {
	unknown := func(node uint32) bool { return m.Node(node) == nil }
	last, count := uint32(0), uint32(len(m.homes))
	for _, home := range proposed {
		if home.GetId() <= last || home.Id > min(count+1, maxHomes) || home.Epoch != m.Home(home.Id).GetEpoch() ||
			len(home.Nodes) > HomeSize || len(home.Gateways) > MaxHomeGateways || len(home.Cells) > MaxHomeCells ||
			slices.ContainsFunc(slices.Concat(home.Nodes, home.Gateways), unknown) {
			continue
		}
		home = home.CloneVT()
		home.Epoch, last, count = m.epoch+1, home.Id, max(count, home.Id)
		changed = append(changed, home)
	}
	return changed
}

// putHomes also follows the addresses of nodes. It passes over a record that would leave a gap, which no root makes.
func (m *Map) putHomes(changed []*clusterpb.Home) {
	m.homes = slices.Clone(m.homes)
	for _, home := range changed {
		if m.Home(home.GetId()) != nil {
			m.homes[home.Id-1] = home
		} else if int(home.GetId()) == len(m.homes)+1 {
			m.homes = append(m.homes, home)
		}
	}
	m.homeGateways = sync.OnceValue((&Map{nodes: m.nodes, homes: m.homes}).listGateways)
	m.homeLeaders = sync.OnceValue((&Map{homes: m.homes}).listLeaders)
}

func (m *Map) listLeaders() map[uint32]bool {
	leaders := map[uint32]bool{}
	for _, home := range m.homes {
		if len(home.Nodes) > 0 && len(home.Gateways) > 0 {
			leaders[home.Nodes[0]] = true
		}
	}
	return leaders
}

// WantedVoters is a group's size, but a root has three voters if they can survive the loss of any zone and five could not.
func (m *Map) WantedVoters(group uint64) int {
	size := int(m.ReplicaSet(group).GetSize())
	if group != RootGroup || size <= 3 {
		return size
	}
	if _, hosts := m.candidates(); hosts >= size && m.ZonesSuitOnlyThree() {
		return 3
	}
	return size
}

// ZonesSuitOnlyThree reports whether three voters of the root can survive the loss of any zone, and as many as its size cannot.
func (m *Map) ZonesSuitOnlyThree() bool {
	size, zones, usable := int(m.ReplicaSet(RootGroup).GetSize()), map[string]int{}, 0
	for _, node := range m.Members() {
		if node.Meta && !node.Draining {
			zones[node.Zone]++
			if !quorum.IsMajority(zones[node.Zone], size) {
				usable++
			}
		}
	}
	return len(zones) >= 3 && usable < size
}
