package replicas

import (
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// offer shows the calm groups to a rule, which reports whether it has changed one. That is then no longer calm.
func (p *planner) offer(rule func(*group) bool) {
	p.calm = slices.DeleteFunc(p.calm, func(g *group) bool { return !p.full() && rule(g) })
}

// movable leaves out a group so small that a move would have it depend on two nodes in place of one.
func (g *group) movable() bool { return len(g.voters) >= 3 && len(g.voters) == len(g.Replicas) }

// goHome brings a replica to a node of the group's home that lacks one, the leader's first. No move on the way
// crowds the group more than its home will. One that gains no safety waits until the node is steady.
func (p *planner) goHome(g *group) bool {
	var going member
	var to *host
	cost := 0
	for _, on := range g.home.hosts() {
		if !on.open || g.sitsOn(on) || !g.movable() {
			continue
		}
		for _, voter := range g.voters {
			more := crowding(on, g.voters, voter.host) - crowding(voter.host, g.voters, voter.host)
			if !g.home.has(voter.host) && (on.steady || more < 0) && (to == nil || max(more, 0) < max(cost, 0) || on == to && more < cost) {
				going, to, cost = voter, on, more
			}
		}
	}
	return to != nil && (cost <= 0 || g.home.steady()) && (cost < 0 || !p.givesWay(g, going.host)) && p.gently(g, going, to)
}

// givesWay reports whether a move that gains no safety must wait for its turn in a hot home (rests.go). One that is made
// for the load does not: that of a group with most of its voters elsewhere, or off a node whose own home bears much more.
func (p *planner) givesWay(g *group, from *host) bool {
	if !g.home.Hot || !g.home.occupied {
		return false
	}
	missing := 0
	for _, on := range g.home.hosts() {
		if !g.sitsOn(on) {
			missing++
		}
	}
	return missing == 1 && !slices.ContainsFunc(p.homes, func(at *home) bool { return at.has(from) && at.strain(0) > leastGain*g.home.strain(0) })
}

// uncrowd moves a replica off a machine or zone that it shares with another. It leaves those in the group's home to arrange.
func (p *planner) uncrowd(g *group) bool {
	var going member
	var to *host
	gain := 0
	for _, voter := range g.voters {
		if !g.movable() || g.home.has(voter.host) {
			continue
		}
		if crowd := crowding(voter.host, g.voters, voter.host); crowd > 0 {
			if other, less := p.best(g, voter.host); other != nil && crowd-less > gain {
				going, to, gain = voter, other, crowd-less
			}
		}
	}
	return to != nil && p.gently(g, going, to)
}

// shrinkRoot takes a voter out of a zone whose loss would stop the root, if the others lie in two more.
func (p *planner) shrinkRoot(g *group) bool {
	if g.id != cluster.RootGroup || len(g.voters) <= fewestRootVoters || !g.movable() {
		return false
	}
	inZone := map[string]int{}
	for _, voter := range g.voters {
		inZone[voter.host.Zone]++
		if !voter.host.steady || !voter.host.open {
			return false
		}
	}
	going := slices.MaxFunc(g.voters, func(a, b member) int {
		return cmp.Or(cmp.Compare(inZone[a.host.Zone], inZone[b.host.Zone]), cmp.Compare(crowding(a.host, g.voters, a.host), crowding(b.host, g.voters, b.host)))
	})
	if len(inZone) < fewestRootVoters || !quorum.Blocks(inZone[going.host.Zone], len(g.voters)) {
		return false
	}
	p.changes = append(p.changes, g.change(clusterpb.Act_ACT_DISMISS, going.Id))
	return true
}

func (p *planner) gently(g *group, going member, to *host) bool {
	if to.arriving >= maxGentle || going.host.departing >= maxGentle {
		return false
	}
	p.enlist(g, going, to)
	return true
}
