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
	var leaving []*clusterpb.Node
	for _, one := range append([]*clusterpb.RemoveNode{removal}, removal.GetOthers()...) {
		switch old := m.state.Node(one.GetId()); {
		case old != nil && old.Incarnation > one.Incarnation:
		case old == nil || old.Removed || old.Incarnation != one.Incarnation || old.Epoch != one.SeenEpoch:
			return errs.New(errs.Conflict, "the record of node %d has changed since epoch %d", one.GetId(), one.GetSeenEpoch())
		case !slices.Contains(leaving, old):
			leaving = append(leaving, old)
		}
	}
	for _, old := range leaving {
		if !removal.Force && m.state.NeededForGood(old, leaving) != "" {
			return errs.New(errs.Invalid, "a group would lose its majority for good without node %s", old.Name)
		}
	}
	for _, old := range leaving {
		old = m.state.Node(old.Id) // The last removal may have dissolved its cell.
		m.change(batch, &clusterpb.Delta{Nodes: m.state.WithCells(&clusterpb.Node{
			Id: old.Id, Name: old.Name, Address: old.Address, Zone: old.Zone, Machine: old.Machine,
			Incarnation: old.Incarnation + 1, Down: true, Removed: true, WasStore: old.Store, Cell: old.Cell,
		})})
	}
	return nil
}

// NeededForGood names a group of a node's that would never have a majority without it and those that leave with it,
// even if all others came back, or returns "".
func (m *Map) NeededForGood(node *clusterpb.Node, leaving []*clusterpb.Node) string {
	return m.groupNeeding(node, func(other *clusterpb.Node) bool { return !other.GetSettingAside() && !slices.Contains(leaving, other) })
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
