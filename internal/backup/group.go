package backup

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	// quietRounds is how long a follower that lacks a mark waits before it asks.
	quietRounds = 3
	maxGoals    = 64
)

// group is a source's state for one namespace.
type group struct {
	id uint64
	// noted are the flags of Changed that are set.
	noted []*atomic.Bool
	// changed says that one was as this round began. The status may not have shown that entry yet, so another round follows.
	changed bool
	// due and inLine say that it is in the source's list of those to visit, and of those that wait to send a base.
	due, inLine bool
	// asked says that a follower wants the mark.
	asked bool

	// A follower has heard of no mark above lastMark for so many rounds.
	lastMark uint64
	quiet    int

	// A leader sends the entries up to goal, so that all keepers get the same records. unmet are the goals that no keeper has reached.
	goal    uint64
	unmet   []goal
	copies  []*remoteCopy
	records []run
}

type goal struct {
	index uint64
	set   time.Time
}

func (s *Source) beginRound(g *group) {
	for _, noted := range g.noted {
		noted.Store(false)
	}
	for _, c := range g.copies {
		c.resting = false
	}
	g.changed, g.noted, g.quiet = len(g.noted) > 0, g.noted[:0], g.quiet+1
	s.refresh(g)
}

// refresh makes all that is applied by now the goal.
func (s *Source) refresh(g *group) {
	if status, _ := s.replicas.Status(g.id); status.Applied != g.goal {
		if g.goal = status.Applied; len(g.unmet) == maxGoals {
			g.unmet[maxGoals-1].index = g.goal
		} else {
			g.unmet = append(g.unmet, goal{g.goal, time.Now()})
		}
	}
	s.schedule(g)
}

func (s *Source) visit(g *group) {
	m := s.Maps.Map()
	status, hosted := s.replicas.Status(g.id)
	leads := hosted && status.Leader == status.Self && m.ReplicaSet(g.id) != nil
	settled := !hosted || m.NamespaceByID(g.id).GetTombstone() != nil
	switch delete(s.homeless, g.id); {
	case settled:
		s.marks.forget(g.id)
	case leads:
		settled = s.lead(m, g, status)
	default:
		settled = s.listen(g, status)
	}
	if g.asked = false; !settled || g.changed || len(g.noted) > 0 || status.Commit > g.goal {
		s.unsettled[g.id] = g
		return
	}
	delete(s.unsettled, g.id)
	if g.records = nil; !leads {
		delete(s.groups, g.id)
	}
}

// listen is a follower's visit. It reports whether all that it has applied is backed up, and some other replica leads.
func (s *Source) listen(g *group, status consensus.Status) (settled bool) {
	g.copies, g.unmet, g.records = nil, nil, nil
	mark, awaited := s.marks.of(g.id)
	if mark != g.lastMark {
		g.lastMark, g.quiet = mark, 0
	}
	follows := status.Leader != 0 && status.Leader != status.Self
	if settled = follows && covers(mark, g.goal); follows && !settled && !g.asked && (awaited || g.quiet >= quietRounds) {
		s.tell(status.Leader, g.id, 0)
	}
	return settled
}

// lead is a leader's visit. It reports whether every keeper has all.
func (s *Source) lead(m *cluster.Map, g *group, status consensus.Status) (settled bool) {
	g.choose(m, s.placements.of(m, g.id))
	for _, c := range g.copies {
		s.feed(g, c)
	}
	s.considerBase(g)

	var held uint64
	for _, c := range g.copies {
		held = max(held, c.held.GetIndex())
	}
	homeless, excused := g.excuse(m)
	if g.unmet = slices.DeleteFunc(g.unmet, func(one goal) bool { return one.index <= held }); homeless {
		g.unmet, s.homeless[g.id] = nil, true
	} else if len(g.unmet) == 0 && held < g.goal {
		g.unmet = append(g.unmet, goal{g.goal, time.Now()})
	}
	if excused {
		held = g.goal
	}
	rises := s.marks.raise(g.id, held)
	if mark, _ := s.marks.of(g.id); rises || g.asked && mark > 0 {
		for _, replica := range slices.Concat(status.Voters, status.Learners) {
			if replica != status.Self {
				s.tell(replica, g.id, mark)
			}
		}
	}
	return len(g.unmet) == 0 && !slices.ContainsFunc(g.copies, func(c *remoteCopy) bool { return !c.sure || c.held.Index < g.goal || c.outgrown(1) })
}

// excuse reports whether no store could ever take the backup, and whether nothing should wait for it.
//
// A full cluster must be able to free room, and a small one must outlast the loss of a zone. But that stores are marked down is no
// excuse otherwise: the replicas may be cut off together with the root, while an operator recovers on the other side.
func (g *group) excuse(m *cluster.Map) (homeless, excused bool) {
	if slices.ContainsFunc(g.copies, func(c *remoteCopy) bool { return !c.failure().GetFull() }) {
		return false, false
	}
	away := slices.DeleteFunc(Candidates(m, g.id), func(node *clusterpb.Node) bool {
		full := slices.ContainsFunc(g.copies, func(c *remoteCopy) bool { return c.peer == cluster.Peer(node) })
		return full || node.Draining || node.StoreDead
	})
	return len(away)+len(g.copies) == 0, failTogether(m, g.id, away)
}

// choose takes the preferred keepers that are up, and further candidates until one works.
// Earlier keepers stay until one of those has a base, so that a move stalls nothing.
func (g *group) choose(m *cluster.Map, candidates []*clusterpb.Node) {
	var chosen []*remoteCopy
	works := func(c *remoteCopy) bool { return c.failure() == nil }
	for i, node := range candidates {
		if !node.Down && (i < preferredKeepers || !slices.ContainsFunc(chosen, works)) {
			chosen = append(chosen, g.copyOn(node))
		}
	}
	if !slices.ContainsFunc(chosen, (*remoteCopy).keepsUp) {
		for _, c := range g.copies {
			if node := m.Current(c.peer); len(chosen) > 0 && c.keepsUp() && node != nil && !node.Down && !slices.Contains(chosen, c) {
				chosen = append(chosen, c)
			}
		}
	}
	g.copies = chosen
}

func (g *group) copyOn(node *clusterpb.Node) *remoteCopy {
	for _, c := range g.copies {
		if c.peer == cluster.Peer(node) {
			if c.fateEpoch != cluster.FateEpoch(node) { // It may have restarted on an old disk.
				c.fateEpoch = cluster.FateEpoch(node)
				c.doubt()
			}
			return c
		}
	}
	return &remoteCopy{peer: cluster.Peer(node), fateEpoch: cluster.FateEpoch(node)}
}
