package cluster

import (
	"cmp"
	"net"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	// With maxNamespaces and maxReplicas, these keep the whole map within one message. A test holds them to it.
	maxNodes      = 16_000
	maxLabelBytes = 255
	// maxAllLabelBytes is for the names, addresses and so on of all nodes together.
	maxAllLabelBytes = 2 << 20
	// A Raft ID has 16 bits for the incarnation.
	maxIncarnation = 1<<16 - 1
)

// CheckNode reports why a node cannot be a member as it describes itself.
func CheckNode(node *clusterpb.Node) error {
	for _, label := range [][2]string{
		{"name", node.GetName()}, {"zone", node.GetZone()}, {"address", node.GetAddress()}, {"disk ID", node.GetDiskId()},
	} {
		if !isLabel(label[1]) {
			return errs.New(errs.Invalid, "a node's %s must be 1 to %d bytes of printable text without spaces, not %q",
				label[0], maxLabelBytes, label[1])
		}
	}
	if node.Machine != "" && !isLabel(node.Machine) {
		return errs.New(errs.Invalid, "a node's machine must be at most %d bytes of printable text without spaces, not %q", maxLabelBytes, node.Machine)
	}
	if _, _, err := net.SplitHostPort(node.Address); err != nil {
		return errs.New(errs.Invalid, "a node's address must be HOST:PORT, not %q", node.Address)
	}
	if !node.Gateway && !node.Store && !node.Meta {
		return errs.New(errs.Invalid, "a node needs at least one role")
	}
	return nil
}

func isLabel(s string) bool {
	return s != "" && len(s) <= maxLabelBytes && utf8.ValidString(s) &&
		!strings.ContainsFunc(s, func(r rune) bool { return unicode.IsControl(r) || unicode.IsSpace(r) })
}

// checkLabels refuses a record for which the map has no room.
func (m *Map) checkLabels(node *clusterpb.Node) *errs.Error {
	labelBytes := func(n *clusterpb.Node) int {
		return len(n.GetName()) + len(n.GetAddress()) + len(n.GetZone()) + len(n.GetMachine()) + len(n.GetDiskId())
	}
	sum := labelBytes(node) - labelBytes(m.Node(node.Id))
	for _, other := range m.nodes {
		sum += labelBytes(other)
	}
	if sum > maxAllLabelBytes {
		return errs.New(errs.Invalid, "the names, addresses, zones and machines of all nodes may have %d bytes together, and would have %d", maxAllLabelBytes, sum)
	}
	return nil
}

func (m *Machine) join(batch *tables.Batch, join *clusterpb.Join) (*clusterpb.Disk, *errs.Error) {
	if err := CheckNode(join.GetNode()); err != nil {
		return nil, errs.From(err, errs.Invalid)
	}
	if err := m.state.CheckBuild(join.OldestLevel, max(join.NewestLevel, level.One)); err != nil {
		return nil, err
	}
	node := join.Node
	if known := new(clusterpb.Disk); batch.Get(diskKey(node.DiskId), known) {
		return known, nil
	}
	holder := m.state.NodeNamed(node.Name)
	switch {
	case holder.GetEpoch() != join.SeenEpoch:
		// This may be a late join from a disk that has since given up, or been wiped in its turn.
		return nil, errs.New(errs.Unavailable, "the record of node %s changed during the join", node.Name)
	case join.FormerIncarnation != 0 && (holder == nil && m.state.Era() == 0 || holder.GetRemoved()):
		return nil, errs.New(errs.Invalid, "node %s has been removed from the cluster; to join again, start it with an empty directory", node.Name)
	case join.FormerIncarnation != 0 && holder != nil && join.FormerIncarnation != holder.Incarnation && holder.Address != node.Address:
		return nil, errs.New(errs.Invalid, "node %s has been replaced by another disk, at %s", node.Name, holder.Address)
	case holder == nil && len(m.state.nodes) >= maxNodes:
		return nil, errs.New(errs.Invalid, "the cluster has %d nodes, which is the most it can have", maxNodes)
	case holder == nil:
		node.Id, node.Incarnation = m.state.nodes[len(m.state.nodes)-1].Id+1, 1
	case !holder.Down && holder.Address != node.Address:
		// At the same address the holder must be gone, since the newcomer has its port.
		return nil, errs.New(errs.Conflict, "the name %s belongs to the node at %s, which is up; choose another name",
			node.Name, holder.Address)
	case holder.Incarnation >= maxIncarnation:
		return nil, errs.New(errs.Invalid, "node %s has had too many disks; choose another name", node.Name)
	default:
		// A new incarnation cannot be undone, and a directory may be empty only because its volume is not mounted.
		if group := m.state.NeededBy(holder); group != "" {
			return nil, errs.New(errs.Unavailable, "node %s has an empty, old or damaged disk, but %s would lose its majority for good "+
				"without the old one, unless nodes that are down return; start those, or this node on its old disk (is the volume mounted?), "+
				"or, if that is lost, under another name", holder.Name, group)
		}
		node.Id, node.Incarnation = holder.Id, holder.Incarnation+1
	}
	if err := cmp.Or(m.state.checkMachine(node), m.state.checkLabels(node)); err != nil {
		return nil, err
	}
	node.Down, node.DeclaredDead, node.Removed, node.WasStore, node.SettingAside = false, false, false, false, false
	node.StoreDead, node.MetaFull, node.Slow = false, false, 0
	// What the last disk held is gone, so there is nothing to wait for.
	node.Room, node.Maintenance, node.MaintenanceEpoch = nil, nil, holder.GetMaintenanceEpoch()
	node.Draining, node.Incarnation = holder.GetDraining(), max(node.Incarnation, m.state.leastIncarnation())
	disk := &clusterpb.Disk{Node: node.Id, Incarnation: node.Incarnation}
	batch.Put(diskKey(node.DiskId), disk)
	m.change(batch, &clusterpb.Delta{Nodes: m.state.WithCells(node)})
	return disk, nil
}

// NeededBy names a group that would have no working majority without a node's replica, or returns "". The node may
// then not give its replicas up: a voter that is down may never return, and one that is setting aside will not.
func (m *Map) NeededBy(node *clusterpb.Node) string {
	return m.NeededAmong(node, func(*clusterpb.Node) bool { return true })
}

// NeededAmong is NeededBy for one who knows more than the marks, and counts only the nodes that pass a test as well.
func (m *Map) NeededAmong(node *clusterpb.Node, counts func(*clusterpb.Node) bool) string {
	return m.groupNeeding(node, func(other *clusterpb.Node) bool { return !other.GetDown() && !other.GetSettingAside() && counts(other) })
}

// groupNeeding counts only those other replicas that are not lost, and whose nodes pass a test.
func (m *Map) groupNeeding(node *clusterpb.Node, counts func(*clusterpb.Node) bool) string {
	needs := func(group uint64, replicas []uint64) bool {
		held, others := false, 0
		for _, id := range replicas {
			if peer := consensus.ReplicaID(id).Peer(); peer == Peer(node) {
				held = true
			} else if !m.Lost(group, consensus.ReplicaID(id)) && counts(m.Node(peer.Node)) {
				others++
			}
		}
		return held && !quorum.IsMajority(others, len(replicas))
	}
	// A replica that has been admitted may or may not have its vote yet.
	if needs(RootGroup, m.root) || needs(RootGroup, m.Leaders(RootGroup)) {
		return "the root group"
	}
	for _, namespace := range m.Namespaces() {
		if id := namespace.Id; namespace.Tombstone == nil && (needs(id, namespace.Replicas) || needs(id, m.Leaders(id))) {
			return "namespace " + namespace.Name
		}
	}
	return ""
}

func (m *Machine) updateNode(batch *tables.Batch, update *clusterpb.UpdateNode) *errs.Error {
	old := m.state.Node(update.GetId())
	if old == nil || old.Incarnation != update.Incarnation || old.Epoch != update.SeenEpoch {
		return errs.New(errs.Conflict, "the record of node %d has changed since epoch %d", update.GetId(), update.GetSeenEpoch())
	}
	if update.SeenFatesEpoch != 0 && update.SeenFatesEpoch != m.state.fatesEpoch {
		return errs.New(errs.Conflict, "another node has changed since epoch %d", update.SeenFatesEpoch)
	}
	node := old.CloneVT()
	if update.Down != nil {
		node.Down = *update.Down
	}
	if update.DeclaredDead != nil {
		node.DeclaredDead = *update.DeclaredDead
	}
	node.DeclaredDead = node.DeclaredDead && node.Down
	if update.Draining != nil {
		node.Draining = *update.Draining
	}
	if update.SettingAside != nil {
		node.SettingAside = *update.SettingAside
	}
	if update.GetSettingAside() {
		if group := m.state.NeededBy(old); group != "" {
			return errs.New(errs.Unavailable, "%s has no majority without node %s", group, old.Name)
		}
	}
	if update.StoreDead != nil {
		node.StoreDead = *update.StoreDead
	}
	// A store that works again may have lost anything meanwhile.
	if update.Crashed || old.StoreDead && !node.StoreDead {
		node.Crashes++
	}
	if update.Address != nil {
		node.Address = *update.Address
		if err := m.state.checkLabels(node); err != nil {
			return err
		}
	}
	if update.MetaFull != nil {
		node.MetaFull = *update.MetaFull
	}
	if update.MetaLow != nil || update.MetaDamaged != nil {
		if m.state.level < level.Two {
			return errs.New(errs.Unavailable, "the root has not reached the level at which it records that")
		}
		node.MetaLow, node.MetaDamaged = update.GetMetaLow(), update.GetMetaDamaged()
	}
	if update.Slow != nil {
		node.Slow = *update.Slow
	}
	if update.Cores != nil {
		node.Cores = *update.Cores
	}
	if update.FreeBytes != nil {
		node.FreeBytes = *update.FreeBytes
	}
	if update.Room != nil && m.state.level >= level.Three {
		node.Room = update.Room
	}
	if err := CheckNode(node); err != nil {
		return errs.From(err, errs.Invalid)
	}
	m.change(batch, &clusterpb.Delta{Nodes: []*clusterpb.Node{node}})
	return nil
}
