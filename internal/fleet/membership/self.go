package membership

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// keepRecord corrects this node's own record: its address and cores, its free space, whether it is slow, its store dead or its log's disk full and, by an appeal, its down mark.
func (m *Member) keepRecord(ctx context.Context) error {
	var reportedAt time.Time
	// movedAt is the epoch at which this process put its address in the map.
	var movedAt uint64
	for {
		changed, slowed := m.Maps.Changed(), cluster.NextChange(m.Pace)
		if node := m.Maps.Map().Current(m.self); node != nil {
			if movedAt != 0 && node.Epoch > movedAt && node.Address != m.Address {
				return fmt.Errorf("node %s is also running at %s, from a copy of this directory", node.Name, node.Address)
			}
			if update := m.correction(node, time.Since(reportedAt) > 3*m.DownAfter); update != nil {
				result, err := m.Meta.Root(ctx, &clusterpb.Command{Op: &clusterpb.Command_UpdateNode{UpdateNode: update}})
				if err == nil {
					reportedAt = time.Now()
				}
				if err == nil && update.Address != nil {
					movedAt = result.Epoch
				}
			} else if node.Down {
				m.appeal()
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(pulse.Next(m.round)):
		case <-changed:
		case <-slowed:
		}
	}
}

// correction returns nil if the record needs none.
func (m *Member) correction(node *clusterpb.Node, rested bool) *clusterpb.UpdateNode {
	update := &clusterpb.UpdateNode{Id: node.Id, Incarnation: node.Incarnation, SeenEpoch: node.Epoch}
	if node.Address != m.Address {
		update.Address = new(m.Address)
	}
	if m.Cores != 0 && node.Cores != m.Cores {
		update.Cores = new(m.Cores)
	}
	if m.Room != nil {
		correctRoom(update, node, m.Room(), m.Maps.Map().ClusterLevel(), rested)
	}
	if m.StoreDead != nil && m.StoreDead() != node.StoreDead {
		update.StoreDead = new(!node.StoreDead)
	}
	if m.Host != nil && m.Host.DiskFull() != node.MetaFull {
		update.MetaFull = new(!node.MetaFull)
	}
	if m.MetaLow != nil {
		if low, damaged := m.staysLow(node.MetaLow), m.Host.Soundness().Damage != nil; low != node.MetaLow || damaged != node.MetaDamaged {
			update.MetaLow, update.MetaDamaged = &low, &damaged
		}
	}
	if m.Pace != nil && m.Pace.Slowness() != cluster.SlownessOf(node) {
		update.Slow = new(uint32(m.Pace.Slowness()))
	}
	if update.Address == nil && update.Cores == nil && update.FreeBytes == nil && update.StoreDead == nil && update.MetaFull == nil && update.MetaLow == nil && update.Slow == nil {
		return nil
	}
	return update
}

// staysLow changes the mark only once the disk has been otherwise for as long as a node may be silent, so that no dip moves a replica.
func (m *Member) staysLow(marked bool) bool {
	if m.MetaLow() == marked || m.lowAgreedAt.IsZero() {
		m.lowAgreedAt = time.Now()
	}
	return marked != (time.Since(m.lowAgreedAt) > m.DownAfter)
}

// awaitReplacement fails once the map shows that another disk has taken this node's name.
func (m *Member) awaitReplacement(ctx context.Context) error {
	for {
		changed := m.Maps.Changed()
		if m.forgotten(m.Maps.Map()) {
			return RolledBack{Reason: "the root has been recovered from a map that lacks this disk"}
		}
		if node := m.Maps.Map().Node(m.self.Node); node.GetRemoved() {
			return fmt.Errorf("node %s "+Removed+"; to join again, start it with an empty directory in place of %s",
				node.Name, m.Dir)
		} else if node.GetIncarnation() > m.self.Incarnation && node.Address == m.Address {
			// The other disk cannot be running, since this process has its port.
			return RolledBack{Reason: fmt.Sprintf("node %s has had a newer disk than this one", node.Name)}
		} else if node.GetIncarnation() > m.self.Incarnation {
			return fmt.Errorf("node %s has been replaced by another disk, at %s, so this one cannot serve; "+
				"keep %s as it is, since it may hold the only copy of some data. To have that read, stop the other and start this disk at %s. "+
				"To use this machine, give it another directory and another name",
				node.Name, node.Address, m.Dir, node.Address)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

// Removed is part of the last words of a node that can never start again on its directory.
const Removed = "has been removed from the cluster by `varve node rm`"
