package cluster

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// Members returns the nodes that have not been removed, in the order of their IDs.
func (m *Map) Members() []*clusterpb.Node {
	return slices.DeleteFunc(slices.Clone(m.nodes), (*clusterpb.Node).GetRemoved)
}

// removeNode keeps the record, since IDs and incarnations are never used twice and the map spreads only as changed
// records. The next incarnation tells every namespace that the disk is gone, and the node's process that it must stop.
func (m *Machine) removeNode(batch *tables.Batch, removal *clusterpb.RemoveNode) *errs.Error {
	old := m.state.Node(removal.GetId())
	switch {
	case old != nil && old.Incarnation > removal.Incarnation:
		return nil
	case old == nil || old.Removed || old.Incarnation != removal.Incarnation || old.Epoch != removal.SeenEpoch:
		return errs.New(errs.Conflict, "the record of node %d has changed since epoch %d", removal.GetId(), removal.GetSeenEpoch())
	case !removal.Force && m.state.NeededForGood(old) != "":
		return errs.New(errs.Invalid, "a group would lose its majority for good without node %s", old.Name)
	}
	m.change(batch, &clusterpb.Delta{Nodes: m.state.WithCells(&clusterpb.Node{
		Id: old.Id, Name: old.Name, Address: old.Address, Zone: old.Zone, Machine: old.Machine,
		Incarnation: old.Incarnation + 1, Down: true, Removed: true, WasStore: old.Store, Cell: old.Cell,
	})})
	return nil
}

// NeededForGood names a group that would never have a majority without a node, even if all others came back, or returns "".
func (m *Map) NeededForGood(node *clusterpb.Node) string {
	return m.groupNeeding(node, func(other *clusterpb.Node) bool { return !other.GetSettingAside() })
}

// checkMachine refuses a node whose machine is known to be in another zone.
func (m *Map) checkMachine(node *clusterpb.Node) *errs.Error {
	for _, other := range m.nodes {
		if other.Id != node.Id && !other.Removed && SameMachine(node, other) && other.Zone != node.Zone {
			return errs.New(errs.Invalid, "machine %s is in zone %s, as node %s says, and not in %s", node.Machine, other.Zone, other.Name, node.Zone)
		}
	}
	return nil
}
