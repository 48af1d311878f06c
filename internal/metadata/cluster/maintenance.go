package cluster

import (
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// A reboot takes minutes, and to rebuild what the machine holds takes days. Maintenance is an operator's word that some nodes will be back.
// It only puts repair off. Those nodes are marked down as usual, so no rule of safety knows of it (journal 412).

// LongestMaintenance bounds how long packs and groups go without their full protection, if the operator forgets them.
const LongestMaintenance = 24 * time.Hour

// InMaintenance takes nil too.
func InMaintenance(node *clusterpb.Node) bool { return node.GetMaintenance() != nil }

// MaintenanceUntil is by the clock of the gateway that was asked for it.
func MaintenanceUntil(maintenance *clusterpb.Maintenance) time.Time {
	return time.Unix(int64(maintenance.GetUntilUnix()), 0)
}

// CheckMaintenanceLasts refuses a length that the root would.
func CheckMaintenanceLasts(ms uint64) *errs.Error {
	if ms == 0 || ms > uint64(LongestMaintenance.Milliseconds()) {
		return errs.New(errs.Invalid, "maintenance must last more than 0s and at most %.0fh", LongestMaintenance.Hours())
	}
	return nil
}

// maintain begins, renews or ends the maintenance of some nodes, for all or none.
func (m *Machine) maintain(batch *tables.Batch, command *clusterpb.Maintain) *errs.Error {
	if m.state.level < level.Three {
		return errs.New(errs.Invalid, "the root does not know the command")
	}
	var changed []*clusterpb.Node
	for _, id := range slices.Compact(slices.Sorted(slices.Values(command.GetNodes()))) {
		node := m.state.Node(id).CloneVT()
		if node == nil || node.Removed {
			return errs.New(errs.NotFound, "there is no node %d", id)
		}
		// A late copy of an end must not cut short the next maintenance, nor one of a beginning undo its end.
		if node.MaintenanceEpoch > command.SeenEpoch {
			return errs.New(errs.Conflict, "the maintenance of node %s has changed since epoch %d", node.Name, command.SeenEpoch)
		}
		node.Maintenance, node.MaintenanceEpoch = command.Maintenance.CloneVT(), m.state.epoch+1
		changed = append(changed, node)
	}
	if len(changed) == 0 {
		return errs.New(errs.Invalid, "maintenance needs a node")
	}
	if command.Maintenance != nil {
		if err := m.state.admitMaintenance(command); err != nil {
			return err
		}
	}
	m.change(batch, &clusterpb.Delta{Nodes: changed})
	return nil
}

// admitMaintenance gives two operators one order. The sender has asked the namespaces whether their packs can spare the nodes, beside
// those that were down or in maintenance in its map. If another has gone since, that answer is void.
func (m *Map) admitMaintenance(command *clusterpb.Maintain) *errs.Error {
	if err := CheckMaintenanceLasts(uint64(command.Maintenance.DurationMs)); err != nil {
		return err
	}
	asked := func(node *clusterpb.Node) bool { return slices.Contains(command.Nodes, node.GetId()) }
	stays := func(node *clusterpb.Node) bool { return !asked(node) && !InMaintenance(node) }
	for _, node := range m.nodes {
		if !asked(node) && FateEpoch(node) > command.SeenEpoch {
			return errs.New(errs.Conflict, "node %s has changed since epoch %d", node.Name, command.SeenEpoch)
		}
	}
	for _, id := range command.Nodes {
		if group := m.NeededAmong(m.Node(id), stays); group != "" {
			return errs.New(errs.Unavailable, "%s has no majority without node %s and the others that are down or in maintenance", group, m.Node(id).Name)
		}
	}
	return nil
}
