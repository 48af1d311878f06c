package cluster

import (
	"slices"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// A namespace that took a used name at level 0 has version numbers that its predecessor had too, so its S3 version IDs
// carry its own ID. This file tells which namespaces those are.

// goesOn reports whether a namespace took a used name above level 0, so that its version numbers are its own.
func goesOn(ns *clusterpb.Namespace) bool { return ns.Origin != 0 || ns.RestsUntil != 0 }

// markOldSuccessors returns new records for the live namespaces that only a tombstone shows to be successors.
func (m *Map) markOldSuccessors() (marked []*clusterpb.Namespace) {
	used := map[string]bool{}
	for _, ns := range m.namespaces {
		used[ns.Name] = used[ns.Name] || ns.Tombstone != nil
	}
	for _, ns := range m.namespaces {
		if ns.Tombstone == nil && !ns.Successor && !goesOn(ns) && used[ns.Name] {
			ns = ns.CloneVT()
			ns.Successor, marked = true, append(marked, ns)
		}
	}
	return marked
}

// IsOldSuccessor reports whether a record without the mark may be of a namespace that took a used name under format 2.10. Its
// predecessor's tombstone shows that, and then a later record. If an older build has archived tombstones, nothing rules it out.
func (m *Map) IsOldSuccessor(ns *clusterpb.Namespace) bool {
	if ns == nil || ns.Successor || goesOn(ns) {
		return false
	}
	// The record may be from an earlier map than this.
	if now := m.NamespaceByID(ns.Id); now.GetSuccessor() || m.archivedEpoch != 0 && (!m.successorsMarked || now == nil) {
		return true
	}
	return slices.ContainsFunc(m.namespaces, func(other *clusterpb.Namespace) bool {
		return other.Tombstone != nil && other.Epoch < ns.Epoch && other.Name == ns.Name && other.Id != ns.Id
	})
}
