package backup

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// A replica goes only by the root's record of its keepers, which the leader keeps up to date in two steps. First the record names the
// new keepers beside the former ones, or says that there is no backup. It forgets the former ones, or the lack, only when the log has
// ruled out older maps, and a keeper has the log that far. model/keepers.pml checks this.

// reached returns the mark that this replica can vouch for by itself.
func (s *Source) reached(m *cluster.Map, g *group, record *clusterpb.Keepers) Mark {
	switch logged, open := s.replicas.Logged(g.id); {
	case !open || m.Epoch() < logged.KeepersEpoch:
		return Mark{}
	case record.Lack == clusterpb.Lack_LACK_NONE:
		shown := g.shown(m, record)
		return Mark{shown, shown}
	case record.Lack == clusterpb.Lack_LACK_OF_ROOM:
		return Mark{g.held(), g.goal}
	}
	return Mark{g.goal, g.goal}
}

// lack returns why the namespace should go on without a backup, if it should.
//
// A full cluster must be able to free room, and a small one must outlast the loss of a zone. But that stores are marked down is no
// reason otherwise: the replicas may be cut off together with the root, while an operator recovers both on the other side.
func (g *group) lack(m *cluster.Map) clusterpb.Lack {
	if slices.ContainsFunc(g.copies, func(c *remoteCopy) bool { return !c.failure().GetFull() }) {
		return clusterpb.Lack_LACK_NONE
	}
	away := slices.DeleteFunc(m.KeeperCandidates(g.id), func(node *clusterpb.Node) bool {
		full := slices.ContainsFunc(g.copies, func(c *remoteCopy) bool { return c.peer == cluster.Peer(node) })
		return full || node.Draining || node.StoreDead
	})
	switch {
	case slices.ContainsFunc(away, func(node *clusterpb.Node) bool { return !node.Down }) || !failTogether(m, g.id, away):
		return clusterpb.Lack_LACK_NONE
	case len(g.copies) > 0:
		return clusterpb.Lack_LACK_OF_ROOM
	case len(away) > 0:
		return clusterpb.Lack_LACK_OF_A_ZONE
	}
	return clusterpb.Lack_LACK_OF_STORES
}

// MayBeGivenUpUnheard reports whether a namespace would go on without a backup while all the stores that could keep it are away.
func MayBeGivenUpUnheard(m *cluster.Map, group uint64) bool {
	return failTogether(m, group, slices.DeleteFunc(m.KeeperCandidates(group), func(node *clusterpb.Node) bool { return node.Draining || node.StoreDead }))
}

// keepRecords takes the next step, and reports whether none was left.
func (s *Source) keepRecords(m *cluster.Map, g *group, record *clusterpb.Keepers, lack clusterpb.Lack) (done bool) {
	logged, _ := s.replicas.Logged(g.id)
	mark, _ := s.marks.of(g.id)
	unnoted, epoch := logged.SnapshotsIndex > logged.BackedUp, m.NamespaceByID(g.id).Epoch
	if unnoted && mark.Made > logged.BackedUp {
		s.note(g, mark.Made, 0)
	}
	switch wanted := s.wanted(m, g); {
	case lack != record.Lack || !slices.Equal(wanted, record.Current):
		s.change(g, &clusterpb.KeepersChange{Group: g.id, SeenEpoch: epoch, Current: wanted, Lack: lack})
	case lack == clusterpb.Lack_LACK_NONE && g.citesAlone(m, record) && record.ReachedAlone < min(g.held(), logged.SnapshotsIndex):
		s.change(g, &clusterpb.KeepersChange{Group: g.id, SeenEpoch: epoch, Current: wanted, ReachedAlone: g.held()})
	case lack != clusterpb.Lack_LACK_NONE || !record.Incomplete && len(record.Former) == 0:
		return !unnoted
	case logged.KeepersEpoch < epoch:
		s.note(g, mark.Made, epoch)
	case covers(g.held(), logged.KeepersIndex):
		s.change(g, &clusterpb.KeepersChange{Group: g.id, SeenEpoch: epoch, CaughtUp: true})
	}
	return false
}

// wanted lists every candidate, so that one can stand in while the root is down.
func (s *Source) wanted(m *cluster.Map, g *group) []uint32 {
	candidates := s.placements.of(m, g.id)
	disks := make([]uint32, 0, len(candidates)+len(g.copies))
	for _, node := range candidates {
		disks = append(disks, cluster.DiskNumber(cluster.Peer(node)))
	}
	for _, c := range g.copies {
		disks = append(disks, cluster.DiskNumber(c.peer))
	}
	slices.Sort(disks)
	return slices.Compact(disks)
}

func (s *Source) note(g *group, backedUp, keepersEpoch uint64) {
	if g.noting || g.refused {
		return
	}
	g.noting = true
	s.replicas.Note(g.id, backedUp, keepersEpoch, func(err error) {
		s.post(func() {
			if g.noting, g.refused = false, err != nil; keepersEpoch != 0 {
				s.refresh(g)
			}
			s.schedule(g)
		})
	})
}

func (s *Source) change(g *group, change *clusterpb.KeepersChange) {
	if !g.changing && !g.refused {
		g.changing, s.changes = true, append(s.changes, change)
	}
}

func (s *Source) sendChanges() {
	if s.changing || len(s.changes) == 0 {
		return
	}
	sent := s.changes[:min(len(s.changes), maxItems)]
	s.changing, s.changes = true, s.changes[len(sent):]
	s.helpers.Go(func() {
		if err := s.replicas.ChangeKeepers(s.ctx, sent); err != nil {
			s.Log.Debug("could not tell the root where backups lie", "error", err)
		}
		s.post(func() {
			s.changing = false
			for _, change := range sent {
				if g := s.groups[change.Group]; g != nil {
					g.changing, g.refused = false, s.Maps.Map().NamespaceByID(g.id).GetEpoch() == change.SeenEpoch
					s.schedule(g)
				}
			}
		})
	})
}
