package faults

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/check"
)

// maxGrowth is how many more nodes than at first the cluster may have.
const maxGrowth = 2

func (n *nemesis) surplus() int {
	surplus := len(n.where(func(m *member) bool { return present(m) && !m.leaving }))
	for _, count := range n.quota {
		surplus -= count
	}
	return surplus
}

// enlist starts a blank node: one with a new name, or with the name of a node that was removed.
func (n *nemesis) enlist(who, zone string, reuse bool) (node string, found bool) {
	retired := n.where(func(m *member) bool { return m.retired && m.Zone == zone })
	var added Node
	err := ErrNoRoom
	if !reuse || len(retired) == 0 {
		added, err = n.site.Add(zone)
	}
	switch {
	case err == nil:
		n.locked(func() { n.members = append(n.members, &member{Node: added, claimed: true}) })
	case errors.Is(err, ErrNoRoom) && len(retired) > 0:
		n.edit(retired[0], func(m *member) {
			if added, found = m.Node, m.retired; found {
				*m = member{Node: m.Node, claimed: true}
			}
		})
		if !found {
			return "", false
		}
	case errors.Is(err, ErrNoRoom):
		return "", false
	default:
		n.fail(err)
		return "", false
	}
	n.say(who, "add %s in zone %s", added.Name, zone)
	n.start(who, added.Name)
	n.watch.AddGateway(check.Gateway{Name: added.Name, URL: added.URL})
	// It has no replica that a crash could put in doubt.
	n.edit(added.Name, func(m *member) { m.claimed, m.since.restarted = false, false })
	return added.Name, true
}

// refill gives every zone as many nodes as it began with.
func (n *nemesis) refill(who string, reuse bool) {
	for _, zone := range slices.Sorted(maps.Keys(n.quota)) {
		for range n.quota[zone] - len(n.where(func(m *member) bool { return present(m) && !m.leaving && m.Zone == zone })) {
			n.enlist(who, zone, reuse)
		}
	}
}

// join may crash the new node while it joins.
func join(s *scene) {
	if s.surplus() >= maxGrowth {
		drain(s)
		return
	}
	node, found := s.enlist(s.name, s.look(s.aim()[0]).Zone, s.oneIn(2))
	if !found {
		return
	}
	if s.touch(node); s.oneIn(3) && s.sleep(s.between(0, 2*s.Tick)) {
		s.down(s.crash(), s.claim(1, []string{node})...)
	}
	s.sleep(s.election())
}

// drain begins to empty a node, whose successor joins first. The next healing removes it, or cancels the drain.
func drain(s *scene) {
	node, cancel := s.aim()[0], s.oneIn(4)
	if len(s.where(func(m *member) bool { return m.leaving || m.staying })) > 0 {
		return
	}
	s.touch(node)
	s.edit(node, func(m *member) { m.leaving, m.staying = !cancel, cancel })
	s.refill(s.name, s.oneIn(2))
	s.sleep(s.blink())
	err := s.ask(s.DownAfter, func(ctx context.Context, c *client.Client) error { return c.DrainNode(ctx, node) })
	s.say(s.name, "drain %s: %v", node, outcome(err))
	s.holdCarryingOn(s.anyLength())
}

func destroy(s *scene) {
	if node, found := s.victim(true, s.aim()); found {
		s.down(s.crash(), node)
		s.giveUp(node)
	}
}

// destroySeveral takes as many nodes as every pack can spare, if every group shows that it has a majority without them.
func destroySeveral(s *scene) {
	if !s.alone {
		destroy(s)
		return
	}
	var nodes []string
	groups := s.locateAll()
	for _, node := range s.aim() {
		if len(nodes) < s.spare && !slices.ContainsFunc(groups, func(voters []string) bool {
			return 2*len(without(voters, append(nodes, node)...)) <= len(voters)
		}) {
			nodes = append(nodes, node)
		}
	}
	nodes = s.claim(len(nodes), nodes)
	s.down(s.crash(), nodes...)
	if !s.allGroupsAnswer() {
		return
	}
	for _, node := range nodes {
		s.edit(node, func(m *member) { m.since.lostShards, m.since.lostReplicas = true, true })
	}
	s.giveUp(nodes...)
}

// giveUp leaves nodes that are down to the next healing, which removes them. Their successors may join before.
func (s *scene) giveUp(nodes ...string) {
	for _, node := range nodes {
		s.wipe(node)
		s.edit(node, func(m *member) { m.gone = true })
		s.watch.RemoveGateway(node)
	}
	if s.oneIn(2) {
		s.refill(s.name, s.oneIn(2))
	}
	s.sleep(s.anyLength())
}
