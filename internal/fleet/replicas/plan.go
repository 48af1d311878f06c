package replicas

import (
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	// maxArriving replicas may be on their way to a node. Moves that only spread the work stop at maxGentle, to or
	// from a node, which leaves room for the urgent ones.
	maxArriving = 8
	maxGentle   = 4
	// maxChanges bounds one entry of the root's log.
	maxChanges = 512
	// fewestRootVoters is as far as the root shrinks to let a node drain. A namespace keeps the size that it was given.
	fewestRootVoters = 3
)

// facts are what planning needs beside the map. They come from clocks, and only time depends on them.
type facts struct {
	// By node: down for too long; up for long enough to be given a share; failed lately to take a replica.
	away, steady, shunned map[uint32]bool
	// awaitedAbove is by node, of those that are away: a replica whose rows take more is still waited for.
	awaitedAbove map[uint32]uint64
	// sizes are the bytes of each namespace's rows, but for small ones.
	sizes map[uint64]uint64
	// wasHot is by home: it has been within hotMemory.
	wasHot map[uint32]bool
	// occupied is by home: it is filling a learner, or resting from that.
	occupied map[uint32]bool
	// slowEpoch is the map's epoch of a good while ago.
	slowEpoch uint64
	// loads are by namespace, of those that have any. Only when review is set, every few seconds, may they take
	// a gateway from a home, or move a namespace.
	loads  map[uint64]load
	review bool
	// singleVoter is Config.SingleVoter.
	singleVoter bool
}

type planner struct {
	*draft
	changes []*clusterpb.ReplicaChange
	// needy groups lack a voter. Calm ones are whole, and have no move under way.
	needy, calm []*group
	// deferred is set once a move has had to wait for its turn.
	deferred bool
	// largeOneMoves says that some large namespace is being copied, or is not at its home yet.
	largeOneMoves bool
	// singleVoter leaves a group of one voter as it is.
	singleVoter bool
}

// plan returns the changes that the root's leader should make next, at most one for each group. It keeps nothing,
// so a new leader carries on from wherever the last one stopped.
func plan(m *cluster.Map, f facts) *clusterpb.ChangeReplicas {
	p := &planner{draft: newDraft(m, f), singleVoter: f.singleVoter}
	p.arrange()
	for id, replicaSet := range m.ReplicaSets {
		if !replicaSet.Unconfirmed {
			p.sort(p.group(id, replicaSet))
		}
	}
	slices.SortStableFunc(p.needy, func(a, b *group) int {
		return cmp.Or(compareBools(a.id != cluster.RootGroup, b.id != cluster.RootGroup), cmp.Compare(a.margin(member.live), b.margin(member.live)),
			cmp.Compare(a.Epoch, b.Epoch))
	})
	for _, g := range p.needy {
		if !p.full() && !p.mend(g) && g.margin(member.live) == g.margin(anyone) {
			p.calm = append(p.calm, g) // It is as good as this cluster can make it.
		}
	}
	if !p.deferred {
		p.balance(f)
		p.offer(p.goHome)
		p.offer(p.uncrowd)
		if m.ZonesSuitOnlyThree() {
			p.offer(p.shrinkRoot)
		}
	}
	p.assignGateways(m, f.review)
	p.divideHomes(m, f.loads)
	p.assignCells(m)
	return &clusterpb.ChangeReplicas{Changes: p.changes[:min(len(p.changes), maxChanges)], Homes: p.changedHomes()}
}

func anyone(member) bool { return true }

func (p *planner) full() bool { return len(p.changes) >= maxChanges }

func (p *planner) sort(g *group) {
	if p.sizes[g.id] >= largeBytes && g.home != nil && g.works() {
		p.largeOneMoves = p.largeOneMoves || inMotion(g.ReplicaSet) || !g.movable()
	}
	switch change := g.cull(); {
	case change != nil:
		p.changes = append(p.changes, change)
	case g.newcomer.Replica != nil || slices.ContainsFunc(g.voters, member.succeeds) || !g.works():
		// A group changes one replica at a time, and none without a majority.
	case p.singleVoter && len(g.voters) == 1:
	case len(g.voters) < p.size(g) || slices.ContainsFunc(g.voters, member.unwanted):
		p.needy = append(p.needy, g)
	case g.margin(member.live) == g.margin(anyone):
		p.calm = append(p.calm, g)
	}
}

// cull returns the change that takes a replica out of the group, if one should go.
func (g *group) cull() *clusterpb.ReplicaChange {
	if n := g.newcomer; n.Replica != nil {
		switch {
		case n.awaited && !g.calledOff():
		case n.Stage == cluster.Learner && (!n.live() || n.host.Draining || g.calledOff()):
			return g.change(clusterpb.Act_ACT_REMOVE, n.Id)
		case !n.live():
			return g.change(clusterpb.Act_ACT_DISMISS, n.Id)
		}
	}
	// A dismissal cannot be taken back, and without a live majority it cannot be carried out. A lost voter's rows may
	// run again, and be what the group needs.
	if g.margin(member.live) < 0 {
		return g.endSwap()
	}
	// A lost voter goes before its successor comes. It only makes the majority larger, and its node may be needed.
	if i := slices.IndexFunc(g.voters, member.lost); i >= 0 {
		return g.change(clusterpb.Act_ACT_DISMISS, g.voters[i].Id)
	}
	i := slices.IndexFunc(g.voters, member.succeeds)
	if i < 0 {
		return nil
	}
	// Should another have gone down meanwhile, that one goes, so that the group keeps all its live voters.
	replaced := g.voters[i].Replaces
	worst := slices.MaxFunc(g.voters, func(a, b member) int {
		return cmp.Or(compareBools(absent(a.host.Node), absent(b.host.Node)), compareBools(a.Id == replaced, b.Id == replaced), compareBools(a.succeeds(), b.succeeds()))
	})
	// A zone's nodes are marked one by one. If all three are in it, the shared vote may be what keeps the majority.
	zone := slices.DeleteFunc(slices.Clone(g.voters), func(m member) bool { return m.host.Zone != worst.host.Zone })
	if worst.Id != replaced && !worst.succeeds() && absent(worst.host.Node) && !worst.host.away && len(zone) == 3 && len(g.voters) == 6 {
		return nil
	}
	return g.change(clusterpb.Act_ACT_DISMISS, worst.Id)
}

// succeeds reports whether the voter that this one replaces has yet to be dismissed.
func (m member) succeeds() bool { return m.Replaces != 0 }

// endSwap dismisses a voter whose successor votes, if the others are a live majority without it. The two share a vote, so the group can do that.
func (g *group) endSwap() *clusterpb.ReplicaChange {
	for _, successor := range g.voters {
		rest := &group{voters: slices.DeleteFunc(slices.Clone(g.voters), func(m member) bool { return m.Id == successor.Replaces })}
		if len(rest.voters) < len(g.voters) && rest.margin(member.live) >= 0 && len(rest.voters) > 1 {
			return g.change(clusterpb.Act_ACT_DISMISS, successor.Replaces)
		}
	}
	return nil
}

// calledOff reports whether the node that the newcomer stands in for is back.
func (g *group) calledOff() bool {
	return g.newcomer.StandIn && slices.ContainsFunc(g.voters, func(m member) bool {
		return m.Id == g.newcomer.Replaces && m.live() && !m.host.Draining
	})
}

// mend finds a needy group another voter. It reports false if the cluster has none to give.
func (p *planner) mend(g *group) bool {
	var going member
	for _, voter := range g.voters {
		if voter.unwanted() && (going.Replica == nil || absent(voter.host.Node)) {
			going = voter
		}
	}
	to, _ := p.best(g, going.host)
	switch {
	case to == nil && going.Replica != nil && g.id == cluster.RootGroup && len(g.voters) > fewestRootVoters && g.margin(member.live) == g.margin(anyone):
		p.changes = append(p.changes, g.change(clusterpb.Act_ACT_DISMISS, going.Id))
	case to == nil, going.Replica == nil && len(g.voters)%2 == 1 && p.spare(g) < 2 && (len(g.voters) > 1 || !p.canGrow):
		// An even number of voters survives no more than one fewer does.
		return false
	case to.arriving >= maxArriving:
		p.deferred = true
	default:
		p.enlist(g, going, to).StandIn = going.Replica != nil
	}
	return true
}

// spare counts the open hosts that the group has no replica on.
func (p *planner) spare(g *group) int {
	count := len(p.open)
	for _, replica := range g.Replicas {
		if on := p.hostOf(replica.Id); on != nil && on.open {
			count--
		}
	}
	return count
}

func (p *planner) enlist(g *group, going member, to *host) *clusterpb.ReplicaChange {
	change := g.change(clusterpb.Act_ACT_ENLIST, uint64(cluster.Replica(to.Node, g.Generation+1)))
	change.Replaces = going.GetId()
	to.arriving++
	if going.host != nil {
		going.host.departing++
	}
	if g.home != nil {
		g.home.occupied = true
	}
	p.changes = append(p.changes, change)
	return change
}
