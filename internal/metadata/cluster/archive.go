package cluster

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// When the map is full, its oldest tombstones move to the archive: rows that only the root has. So a namespace that a map
// lacks may be newer than the map, or long deleted, and only the root can say which. Its absence proves nothing (rule 5).

// archivedAtOnce bounds the work of one entry.
const archivedAtOnce = 1000

func archiveKey(id uint64) []byte   { return binary.BigEndian.AppendUint64([]byte{archiveTable}, id) }
func retiredKey(name string) []byte { return append([]byte{retiredTable}, name...) }

// ArchivedEpoch is that of the newest tombstone which has left the map, or 0 if none has.
func (m *Map) ArchivedEpoch() uint64 { return m.archivedEpoch }

// Archived returns the tombstone of a namespace from the root's archive, or nil.
func Archived(rows *tables.Reader, id uint64) *clusterpb.Namespace {
	if ns := new(clusterpb.Namespace); rows.Get(archiveKey(id), ns) {
		return ns
	}
	return nil
}

// known returns the record of any namespace that there has been, or nil.
func (m *Machine) known(batch *tables.Batch, id uint64) *clusterpb.Namespace {
	if ns := m.state.NamespaceByID(id); ns != nil {
		return ns
	}
	return Archived(&batch.Reader, id)
}

// archive moves the oldest tombstones' rows, and returns the newest epoch among them, or 0 if there are none.
func (m *Machine) archive(batch *tables.Batch) (epoch uint64) {
	oldest := slices.DeleteFunc(slices.Clone(m.state.namespaces), func(ns *clusterpb.Namespace) bool { return ns.Tombstone == nil })
	slices.SortFunc(oldest, func(a, b *clusterpb.Namespace) int { return cmp.Compare(a.Epoch, b.Epoch) })
	// No two have the same epoch, since an entry deletes one.
	for _, ns := range oldest[:min(len(oldest), archivedAtOnce)] {
		batch.Delete(namespaceKey(ns.Id))
		batch.Put(archiveKey(ns.Id), &clusterpb.Namespace{Id: ns.Id, Name: ns.Name, Tombstone: ns.Tombstone, Epoch: ns.Epoch})
		if epoch = ns.Epoch; ns.Tombstone.NameRetired {
			batch.Put(retiredKey(ns.Name), ns.Tombstone)
		}
	}
	return epoch
}

// dropArchived comes before a delta's namespaces are put. A delta from before an archived tombstone lacks it, and so holds all
// that are left in place of what the map has.
func (m *Map) dropArchived(delta *clusterpb.Delta) {
	switch archived := delta.GetArchivedEpoch(); {
	case archived > delta.GetSince():
		m.namespaces, m.idsByName = nil, nil
	case archived > m.archivedEpoch:
		m.namespaces = slices.DeleteFunc(slices.Clone(m.namespaces), func(ns *clusterpb.Namespace) bool { return ns.Tombstone != nil && ns.Epoch <= archived })
	}
	m.archivedEpoch = max(m.archivedEpoch, delta.GetArchivedEpoch())
	m.successorsMarked = m.successorsMarked || delta.GetSuccessorsMarked()
}
