// Package cluster owns the root group's state: the members, the directory of namespaces, the access keys, and the root's own
// replicas. That state is the map. Machine changes it, every node keeps a copy in a Cache, and packs are
// placed from it.
//
// It promises that two maps of one cluster with the same epoch are equal, that a cache never goes back,
// and that every command is safe to apply twice, however late.
package cluster

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// RootGroup is the ID of the root group.
const RootGroup = 1

// Map is the root's state at one epoch. It never changes, and neither may anything that it returns.
type Map struct {
	clusterID      string
	epoch          uint64
	level          uint32
	finishedLevel  uint32
	root           []uint64
	rootReplicaSet *clusterpb.ReplicaSet

	nodes      []*clusterpb.Node
	nodesEpoch uint64
	fatesEpoch uint64
	// What follows from the records is worked out when it is first needed, since most nodes need little of most maps.
	cells func() []*Cell
	// anywhere is for what no cell can take.
	anywhere *copysets

	namespaces    []*clusterpb.Namespace
	idsByName     map[string]uint64
	archivedEpoch uint64
	// successorsMarked says that no namespace needs the archive to be known as a successor.
	successorsMarked bool
	restClock        *clusterpb.RestClock
	eras             *clusterpb.Eras

	keys               []*clusterpb.Key
	keysForgottenEpoch uint64

	// homes are in the order of their IDs, and so are the addresses of their gateways.
	homes        []*clusterpb.Home
	homeGateways func() []gatewayLists
	homeLeaders  func() map[uint32]bool

	// sums is nil in a map that no cache has made.
	sums *recordSums
}

// NewMap returns the map that holds just the records of a delta.
func NewMap(delta *clusterpb.Delta) *Map {
	blank := &Map{}
	blank.putNodes(nil)
	return blank.with(delta)
}

// ClusterID is empty in the map of a node that has heard nothing yet.
func (m *Map) ClusterID() string { return m.clusterID }

// Epoch rises with every change.
func (m *Map) Epoch() uint64 { return m.epoch }

// CheckUnchanged refuses a request that was made before its record's last change, and says what to ask again with. It may be a late
// copy of one that was applied, and then undone. One that cannot be undone needs no epoch, and gives nil.
func (m *Map) CheckUnchanged(changedAt uint64, seen *uint64) error {
	if seen == nil || changedAt <= *seen {
		return nil
	}
	err := errs.New(errs.Conflict, "it may have been changed since the request was made, so nothing was applied; ask again with the seen_epoch %d", m.epoch)
	err.StaleRequest, err.Head = true, m.epoch
	return err
}

// Root returns the Raft IDs of the root's voters, as its leader last reported them.
func (m *Map) Root() []uint64 { return m.root }

// Node returns a node's record, or nil.
func (m *Map) Node(id uint32) *clusterpb.Node {
	if i, found := findNode(m.nodes, id); found {
		return m.nodes[i]
	}
	return nil
}

// findNode tries first where the root puts it.
func findNode(sorted []*clusterpb.Node, id uint32) (int, bool) {
	if i := int(id) - 1; i >= 0 && i < len(sorted) && sorted[i].Id == id {
		return i, true
	}
	return slices.BinarySearchFunc(sorted, id, func(n *clusterpb.Node, id uint32) int { return cmp.Compare(n.Id, id) })
}

// NodeNamed returns the record of the node with that name, or nil.
func (m *Map) NodeNamed(name string) *clusterpb.Node {
	for _, node := range m.nodes {
		if node.Name == name {
			return node
		}
	}
	return nil
}

// Nodes returns every record, those of removed nodes too, in the order of their IDs.
func (m *Map) Nodes() []*clusterpb.Node { return m.nodes }

// NodesEpoch is the newest epoch of any node's record.
func (m *Map) NodesEpoch() uint64 { return m.nodesEpoch }

// FatesEpoch is the newest epoch at which a node changed in a way that namespaces must be told of.
func (m *Map) FatesEpoch() uint64 { return m.fatesEpoch }

// FateEpoch is that of one node.
func FateEpoch(node *clusterpb.Node) uint64 { return cmp.Or(node.FateEpoch, node.Epoch) }

// StoresByZone counts the machines in each zone that have a store in service, be it up or down.
func (m *Map) StoresByZone() map[string]int { return m.anywhere.clusterByZone() }

// Namespace returns the live namespace with that name, or nil.
func (m *Map) Namespace(name string) *clusterpb.Namespace {
	if id, found := m.idsByName[name]; found {
		return m.NamespaceByID(id)
	}
	return nil
}

// NamespaceByID returns a namespace, even a deleted one unless that is archived, or nil.
func (m *Map) NamespaceByID(id uint64) *clusterpb.Namespace {
	if i, found := findNamespace(m.namespaces, id); found {
		return m.namespaces[i]
	}
	return nil
}

// Namespaces returns every namespace, deleted ones too, in the order of their IDs.
func (m *Map) Namespaces() []*clusterpb.Namespace { return m.namespaces }

func findNamespace(sorted []*clusterpb.Namespace, id uint64) (int, bool) {
	return slices.BinarySearchFunc(sorted, id, func(n *clusterpb.Namespace, id uint64) int { return cmp.Compare(n.Id, id) })
}

// Since returns what brings a map at that epoch up to this one. That is the whole map for 0, and for an epoch of an earlier era.
func (m *Map) Since(epoch uint64) *clusterpb.Delta {
	if era.Of(epoch) < m.Era() {
		epoch = 0
	}
	delta := &clusterpb.Delta{
		ClusterId: m.clusterID, Since: min(epoch, m.epoch), Epoch: m.epoch, Level: m.level, RestClock: m.restClock, Eras: m.eras,
		Root: m.root, RootReplicaSet: m.rootReplicaSet, ArchivedEpoch: m.archivedEpoch, SuccessorsMarked: m.successorsMarked,
		FinishedLevel: m.finishedLevel, KeysForgottenEpoch: m.keysForgottenEpoch,
	}
	for _, node := range m.nodes {
		if epoch == 0 || node.Epoch > epoch {
			delta.Nodes = append(delta.Nodes, node)
		}
	}
	for _, namespace := range m.namespaces {
		if epoch == 0 || epoch < m.archivedEpoch || namespace.Epoch > epoch {
			delta.Namespaces = append(delta.Namespaces, namespace)
		}
	}
	for _, key := range m.keys {
		if epoch == 0 || key.Epoch > epoch {
			delta.Keys = append(delta.Keys, key)
		}
	}
	for _, home := range m.homes {
		if epoch == 0 || home.Epoch > epoch {
			delta.Homes = append(delta.Homes, home)
		}
	}
	return delta
}

// with returns the map after a delta that leaves no gap. The halves that the delta does not touch are shared.
func (m *Map) with(delta *clusterpb.Delta) *Map {
	next := *m
	next.clusterID, next.epoch, next.level = delta.GetClusterId(), delta.GetEpoch(), max(m.level, delta.GetLevel())
	next.finishedLevel = max(m.finishedLevel, delta.GetFinishedLevel())
	next.restClock, next.eras = cmp.Or(delta.GetRestClock(), m.restClock), cmp.Or(delta.GetEras(), m.eras)
	if len(delta.GetRoot()) > 0 {
		next.root, next.rootReplicaSet = delta.Root, delta.RootReplicaSet
	}
	if len(delta.GetNodes()) > 0 {
		next.putNodes(delta.Nodes)
	}
	next.dropArchived(delta)
	if len(delta.GetNamespaces()) > 0 {
		next.putNamespaces(delta.Namespaces)
	}
	if delta.GetKeysForgottenEpoch() > m.keysForgottenEpoch {
		next.keys, next.keysForgottenEpoch = nil, delta.KeysForgottenEpoch
	}
	if len(delta.GetKeys()) > 0 {
		next.putKeys(delta.Keys)
	}
	if len(delta.GetHomes())+len(delta.GetNodes()) > 0 {
		next.putHomes(delta.Homes)
	}
	return &next
}

func (m *Map) putNodes(changed []*clusterpb.Node) {
	nodes, dealt := slices.Clone(m.nodes), &deals{}
	if m.anywhere != nil && !slices.ContainsFunc(changed, func(node *clusterpb.Node) bool { return !dealtAlike(m.Node(node.Id), node) }) {
		dealt = m.anywhere.deals
	}
	for _, node := range changed {
		if i, found := findNode(nodes, node.Id); found {
			nodes[i] = node
		} else {
			nodes = slices.Insert(nodes, i, node)
		}
		m.nodesEpoch, m.fatesEpoch = max(m.nodesEpoch, node.Epoch), max(m.fatesEpoch, FateEpoch(node))
	}
	m.nodes = nodes
	anywhere := &copysets{nodes: nodes, deals: dealt, among: wholeCluster, clusterByZone: sync.OnceValue(func() map[string]int { return MachinesByZone(nodes, InService) })}
	m.anywhere, m.cells = anywhere, sync.OnceValue(func() []*Cell { return groupByCell(anywhere) })
}

func (m *Map) putNamespaces(changed []*clusterpb.Namespace) {
	// Most changes only move replicas, and copying the names would be most of their cost.
	renames := slices.ContainsFunc(changed, func(n *clusterpb.Namespace) bool { return n.Tombstone != nil || m.idsByName[n.Name] != n.Id })
	if renames {
		ids := make(map[string]uint64, len(m.idsByName)+1)
		maps.Copy(ids, m.idsByName)
		m.idsByName = ids
	}
	m.namespaces = slices.Clone(m.namespaces)
	for _, namespace := range changed {
		if i, found := findNamespace(m.namespaces, namespace.Id); found {
			m.namespaces[i] = namespace
		} else {
			m.namespaces = slices.Insert(m.namespaces, i, namespace)
		}
		// One delta may hold a tombstone and the namespace that took its name, in either order.
		switch {
		case !renames:
		case namespace.Tombstone == nil:
			m.idsByName[namespace.Name] = namespace.Id
		case m.idsByName[namespace.Name] == namespace.Id:
			delete(m.idsByName, namespace.Name)
		}
	}
}
