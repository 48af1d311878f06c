package salvage

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// recallable returns the silent nodes that may have a namespace's replica on an old disk. It leaves out one that would give another
// namespace its majority back, since that could go on in its old era without commits that it has acknowledged.
func (all findings) recallable(m *cluster.Map, group uint64) findings {
	return all.where(func(f finding) bool {
		completes := func(other *clusterpb.Namespace) bool {
			voters := m.Leaders(other.Id)
			if other.Id == group || other.Tombstone != nil || m.BetweenEras(other.Id) || len(voters) == 1 || !holdsOneOf(f.node, voters) {
				return false
			}
			fellows := all.where(func(fellow finding) bool { return answered(fellow) && holdsOneOf(fellow.node, voters) })
			return len(fellows)+1 == quorum.Majority(len(voters))
		}
		return silent(f) && (m.BetweenEras(group) || holdsOneOf(f.node, m.Leaders(group))) && !slices.ContainsFunc(m.Namespaces(), completes)
	})
}
