package replicas

import (
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
)

// A machine that reboots is back in some minutes, and its replicas then need only the log that they have missed. To replace one
// meanwhile costs a copy of all its rows, and another to bring it home. So the larger a replica, the longer it is waited for.
const (
	// A replica is waited for a minute for each bytesPerMinute, which are about 10,000 files, up to longestWait.
	bytesPerMinute = 2 << 20
	longestWait    = 10 * time.Minute
)

// awaitedAbove returns the size beyond which a replica is still waited for, once its node has been down for so long.
// An operator who has set less than a minute wants none to be.
func awaitedAbove(downFor, replaceAfter time.Duration) (bytes uint64, some bool) {
	return uint64(downFor/time.Minute) * bytesPerMinute, replaceAfter >= time.Minute && downFor < longestWait
}

// markAwaited decides which of a group's voters stay although their nodes are away. None does if the group has
// another loss, since a third would then be too many.
//
// The learner of a large group stays until its node is away. It keeps the pieces of its copy, which another would have to begin anew.
func (h *draft) markAwaited(g *group) {
	if n := g.newcomer; n.GetStage() == cluster.Learner && n.Replica != nil && !n.lost() && h.sizes[g.id] >= largeBytes {
		g.newcomer.awaited = n.host.Down && !n.host.away && !n.host.Draining
	}
	for i, voter := range g.voters {
		if voter.lost() || !voter.host.away {
			continue
		}
		otherLoss := slices.ContainsFunc(g.voters, func(other member) bool { return other.Id != voter.Id && !other.live() })
		above, some := h.awaitedAbove[voter.host.Id]
		g.voters[i].awaited = some && h.sizes[g.id] > above && !otherLoss
	}
}

// holdPlaces keeps a node in its homes while any replica on it is awaited. Else that would be moved once the node was back.
func (h *draft) holdPlaces(g *group) {
	for _, voter := range g.voters {
		if voter.awaited {
			voter.host.awaited = true
		}
	}
}
