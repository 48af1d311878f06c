package cluster

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// The root goes on in a new era from the newest map that any node has (rule 11). The lost root may have done more, or still run,
// so the new one gives no number that the old one could have: no epoch, generation, incarnation or first version.

// incarnationsPerEra fits era.Last of them in a Raft ID.
const incarnationsPerEra = 64

// NextEra returns one for the root that is above `promised`, and above any that a namespace can have been given after this map.
func (m *Map) NextEra(promised uint32) uint32 { return max(promised, m.eras.GetHighest()+1) + 1 }

// RootHeir returns the ID of the root's first replica in a later era.
func (m *Map) RootHeir(node *clusterpb.Node, next uint32) consensus.ReplicaID {
	return Replica(node, m.rootReplicaSet.GetGeneration()+(next-m.Era())*generationsPerEra)
}

// leastIncarnation is that of a disk which joins now.
func (m *Map) leastIncarnation() uint32 { return m.Era()*incarnationsPerEra + 1 }

// SeedBlank writes the rows on which a BeginEra is applied where no replica of the root has survived.
func SeedBlank(batch *tables.Batch, clusterID string) {
	write(batch, &clusterpb.Delta{ClusterId: clusterID})
}

// beginEra puts a whole map in the place of this one. The rows that no map has stay as the survivor had them.
func (m *Machine) beginEra(batch *tables.Batch, index uint64, begin *clusterpb.BeginEra) *errs.Error {
	whole := begin.Map
	if !era.Begins(index) || index <= max(m.state.epoch, whole.GetEpoch()) || whole.GetClusterId() != m.state.clusterID {
		return errs.New(errs.Invalid, "entry %d cannot begin an era", index)
	}
	if m.state.epoch > whole.Epoch {
		whole = m.state.Since(0).CloneVT()
	}
	for _, table := range []byte{nodeTable, namespaceTable, keyTable, homeTable} {
		batch.DeleteRange([]byte{table}, []byte{table + 1})
	}
	whole.Epoch, whole.Root = index, []uint64{begin.Replica}
	whole.Eras = &clusterpb.Eras{Highest: max(era.Of(index), whole.Eras.GetHighest()), EndedEpoch: whole.Eras.GetEndedEpoch()}
	whole.RootReplicaSet = firstReplicaSet(whole.Root, rootSize, index)
	whole.RootReplicaSet.Generation = consensus.ReplicaID(begin.Replica).Generation()
	whole.RootReplicaSet.EraGeneration = whole.RootReplicaSet.Generation
	for _, node := range whole.Nodes {
		// Every namespace is told of every node anew, since the lost root may have told it otherwise.
		node.Epoch, node.FateEpoch, node.Down = index, index, node.Down || slices.Contains(begin.Silent, node.Id)
		if !node.Removed {
			batch.Put(diskKey(node.DiskId), &clusterpb.Disk{Node: node.Id, Incarnation: node.Incarnation})
		}
	}
	for _, ns := range whole.Namespaces {
		if ns.Tombstone != nil {
			free(batch, ns.Name, 0, max(ns.RestsUntil, readFreed(batch, ns.Name).RestsUntil))
		} else {
			ns.Epoch, ns.ReplicaSet.Epoch, ns.ReplicaSet.Unconfirmed = index, index, true
		}
	}
	write(batch, whole)
	m.state = NewMap(whole)
	return nil
}

// Era is the earliest of the root's whose maps the cache takes.
func (c *Cache) Era() uint32 { return max(c.promised.Load(), c.Map().Era()) }

// Promise has the cache take no more maps of earlier eras. It reports false unless this one is later than any that it knows, so
// two recoveries cannot both have a node's promise of one era.
func (c *Cache) Promise(next uint32) bool {
	c.merging.Lock()
	defer c.merging.Unlock()
	if next <= c.Era() || next > era.Last {
		return false
	}
	c.promised.Store(next)
	c.replace(c.Map())
	return true
}

// Retired is that of the map, but a promise retires the root's replicas too.
func (c *Cache) Retired(group uint64, id consensus.ReplicaID) bool {
	m := c.Map()
	return m.Retired(group, id) || group == RootGroup && c.promised.Load() > m.Era()
}
