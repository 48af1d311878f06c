package backup

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	// quietRounds is how long a follower that lacks a mark waits before it asks.
	quietRounds = 3
	maxGoals    = 64
	// The root has answered within defaultStandInAfter, unless it is down.
	defaultStandInAfter = 3 * time.Second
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
	// leads is as of the last visit.
	leads bool
	// cites says that its leader has yet to show a snapshot. That waits for two keepers, where two work.
	cites bool
	// citingSince is when a snapshot began to wait, or the mark last rose. It is zero if none waits.
	citingSince time.Time
	// asked says that a follower wants the mark.
	asked bool
	// noting and changing say that an entry is on its way to its log, or a change to the root. After one has failed, neither is tried in this round.
	noting, changing, refused bool

	// A follower has heard of no mark above lastMark for so many rounds.
	lastMark Mark
	quiet    int

	// A leader sends the entries up to goal, so that all keepers get the same records. unmet are the goals that no keeper has reached.
	goal    uint64
	unmet   []goal
	copies  []*remoteCopy
	records []run
	// rowsBytes is about what a new base would take, as of measuredAt.
	rowsBytes  int64
	measuredAt time.Time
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
	g.changed, g.noted, g.quiet, g.refused = len(g.noted) > 0, g.noted[:0], g.quiet+1, false
	s.refresh(g)
}

// refresh makes all that is applied by now the goal.
func (s *Source) refresh(g *group) {
	if status, _ := s.replicas.Status(g.id); status.Applied != g.goal {
		g.goal = status.Applied
		if len(g.unmet) == maxGoals {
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
	g.leads, g.cites = leads, false
	settled := !hosted || g.id == cluster.RootGroup || m.NamespaceByID(g.id).GetTombstone() != nil
	delete(s.homeless, g.id)
	switch {
	case settled:
		s.marks.forget(g.id)
	case leads:
		settled = s.lead(m, g, status)
	default:
		settled = s.listen(m, g, status)
	}
	g.asked = false
	if !settled || g.changed || len(g.noted) > 0 || status.Commit > g.goal {
		s.unsettled[g.id] = g
		return
	}
	delete(s.unsettled, g.id)
	g.records = nil
	if !leads {
		delete(s.groups, g.id)
	}
}

// listen is a follower's visit. It reports whether all that it has applied is backed up, and some other replica leads.
func (s *Source) listen(m *cluster.Map, g *group, status consensus.Status) (settled bool) {
	follows, record := status.Leader != 0 && status.Leader != status.Self, m.KeepersOf(g.id)
	if _, awaited := s.marks.of(g.id); awaited && !follows {
		s.feedAll(m, g, record) // The leader may have died before it told of an acknowledged snapshot, which must read in an outage.
	} else {
		g.copies, g.records = nil, nil
	}
	s.marks.raise(g.id, s.reached(m, g, record))
	mark, awaited := s.marks.of(g.id)
	g.unmet = slices.DeleteFunc(g.unmet, func(one goal) bool { return one.index <= mark.Made }) // It may lead next, and then owes the lag.
	if mark != g.lastMark {
		g.lastMark, g.quiet = mark, 0
	}
	settled = follows && covers(mark.Made, g.goal)
	if follows && !settled && !g.asked && (awaited || g.quiet >= quietRounds) {
		s.tell(status.Leader, g.id, Mark{})
	}
	return settled
}

// lead is a leader's visit. It reports whether every keeper has all, and the log and the root know what they should.
func (s *Source) lead(m *cluster.Map, g *group, status consensus.Status) (settled bool) {
	record := m.KeepersOf(g.id)
	before, _ := s.marks.of(g.id)
	logged, _ := s.replicas.Logged(g.id)
	g.cites = logged.SnapshotsIndex > max(logged.BackedUp, before.Made)
	if !g.cites {
		g.citingSince = time.Time{}
	} else if g.citingSince.IsZero() {
		g.citingSince = time.Now()
	}
	s.feedAll(m, g, record)
	s.considerBase(g)

	held, lack := g.held(), g.lack(m)
	if record.Lack == clusterpb.Lack_LACK_OF_ROOM && lack == clusterpb.Lack_LACK_NONE && held <= before.Made && held < g.goal {
		lack = record.Lack // A full store answers questions too. It has room once it takes something.
	}
	g.unmet = slices.DeleteFunc(g.unmet, func(one goal) bool { return one.index <= held })
	if lack == clusterpb.Lack_LACK_OF_STORES {
		g.unmet, s.homeless[g.id] = nil, true
	} else if len(g.unmet) == 0 && held < g.goal {
		g.unmet = append(g.unmet, goal{g.goal, time.Now()})
	}
	rises := s.marks.raise(g.id, s.reached(m, g, record))
	if rises {
		g.citingSince = time.Time{}
	}
	if mark, _ := s.marks.of(g.id); rises || g.asked && mark != (Mark{}) {
		for _, replica := range slices.Concat(status.Voters, status.Learners) {
			if replica != status.Self {
				s.tell(replica, g.id, mark)
			}
		}
	}
	recorded := !m.Retired(g.id, status.Self) && s.keepRecords(m, g, record, lack)
	return recorded && len(g.unmet) == 0 &&
		!slices.ContainsFunc(g.copies, func(c *remoteCopy) bool { return !c.sure || c.held.Index < g.goal || c.outgrown(1) })
}

func (s *Source) feedAll(m *cluster.Map, g *group, record *clusterpb.Keepers) {
	patient := g.cites && time.Since(g.citingSince) < cmp.Or(s.StandInAfter, defaultStandInAfter)
	g.choose(m, s.placements.of(m, g.id), record, patient)
	for _, c := range g.copies {
		s.feed(g, c)
	}
}

// held is how far the best keeper has come towards the goal. Of later entries, this replica's map may be too old to speak.
func (g *group) held() (index uint64) {
	for _, c := range g.copies {
		if era.Of(c.held.GetIndex()) == era.Of(g.goal) {
			index = max(index, min(c.held.GetIndex(), g.goal))
		}
	}
	return index
}

// heldTwice is how far two keepers that work have come, and whether there are two.
func (g *group) heldTwice() (index uint64, two bool) {
	var held []uint64
	for _, c := range g.copies {
		if c.failure() == nil {
			held = append(held, c.held.GetIndex())
		}
	}
	slices.Sort(held)
	if len(held) < preferredKeepers {
		return 0, false
	}
	return min(g.held(), held[len(held)-preferredKeepers]), true
}

// citesAlone reports whether a snapshot waits for the root in a second keeper's place, since only one of several works.
func (g *group) citesAlone(m *cluster.Map, record *clusterpb.Keepers) bool {
	if !g.cites || len(record.Current) < preferredKeepers {
		return false
	}
	_, two := g.heldTwice()
	return !two
}

// shown is how far snapshots, and their removals, may be. One that a single keeper had would be lost in silence if that came back on an old disk.
func (g *group) shown(m *cluster.Map, record *clusterpb.Keepers) uint64 {
	if !g.cites {
		return g.held()
	}
	if index, two := g.heldTwice(); two {
		return index
	}
	if g.citesAlone(m, record) {
		return min(g.held(), record.ReachedAlone)
	}
	return g.held()
}

// choose takes the preferred keepers that are up, and further candidates until one works, or two for a snapshot.
// It takes none that the root does not list.
// Earlier keepers stay until one of those has a base, so that a move stalls nothing.
func (g *group) choose(m *cluster.Map, candidates []*clusterpb.Node, record *clusterpb.Keepers, patient bool) {
	var chosen []*remoteCopy
	lacking := 1
	if g.cites {
		lacking = preferredKeepers
	}
	up := func(node *clusterpb.Node) bool { return node != nil && !node.Down }
	counts := func(node *clusterpb.Node) bool {
		return up(node) && slices.Contains(record.Current, cluster.DiskNumber(cluster.Peer(node)))
	}
	for i, node := range candidates {
		if i == preferredKeepers && patient && onlyMaintenanceIsLacking(candidates[:i], chosen) {
			break
		}
		if counts(node) && (i < preferredKeepers || lacking > 0) {
			chosen = append(chosen, g.copyOn(node))
			if chosen[len(chosen)-1].failure() == nil {
				lacking--
			}
		}
	}
	if slices.ContainsFunc(candidates, up) && !slices.ContainsFunc(chosen, (*remoteCopy).keepsUp) {
		for _, c := range g.copies {
			if c.keepsUp() && counts(m.Current(c.peer)) && !slices.Contains(chosen, c) {
				chosen = append(chosen, c)
			}
		}
	}
	g.copies = chosen
}

// onlyMaintenanceIsLacking reports whether one of the preferred keepers works, and the other does too or is in maintenance. That one will be
// back long before a stand-in had a large namespace's base, for which a snapshot would wait. So the root's record takes its place.
func onlyMaintenanceIsLacking(preferred []*clusterpb.Node, chosen []*remoteCopy) bool {
	works := func(node *clusterpb.Node) bool {
		return slices.ContainsFunc(chosen, func(c *remoteCopy) bool { return c.peer == cluster.Peer(node) && c.failure() == nil })
	}
	failed := func(node *clusterpb.Node) bool { return !works(node) && !cluster.InMaintenance(node) }
	return slices.ContainsFunc(preferred, works) && !slices.ContainsFunc(preferred, failed)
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
