package faults

import (
	"context"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/rig"
)

// maintain stops a node, or all of its zone, for longer than repair would wait, if the cluster admits their maintenance. That ends
// by an order, or runs out, be they back or not.
func maintain(s *scene) {
	wanted := s.aim()[:1]
	if zone := s.look(wanted[0]).Zone; s.oneIn(2) {
		wanted = s.where(func(m *member) bool { return present(m) && m.Zone == zone })
	}
	nodes, away, admitted := client.NodeSet{Names: s.claim(len(wanted), wanted)}, s.replaced(), false
	length := pick(s.dice, away/2, 2*away)
	for tries := 0; !admitted && len(nodes.Names) > 0 && tries < 3 && s.sleep(4*s.Tick); tries++ {
		s.touch(nodes.Names...)
		err := s.ask(s.DownAfter, func(ctx context.Context, c *client.Client) error {
			_, err := c.BeginMaintenance(ctx, nodes, length)
			return err
		})
		s.say(s.name, "maintenance of %v for %v: %v", nodes.Names, length, outcome(err))
		admitted = err == nil
	}
	if !admitted {
		return
	}
	s.down(byStop, nodes.Names...)
	s.holdCarryingOn(away, nodes.Names...)
	s.up(nodes.Names...)
	if s.oneIn(2) {
		err := s.ask(s.DownAfter, func(ctx context.Context, c *client.Client) error {
			_, err := c.EndMaintenance(ctx, nodes)
			return err
		})
		s.say(s.name, "end of maintenance of %v: %v", nodes.Names, outcome(err))
	}
}

// crampDisks makes some stores look so small that they are far fuller than the rest, and their shards are moved away. Nodes restart meanwhile.
func crampDisks(s *scene) {
	const leftBytes = 2 << 20
	for _, node := range s.claim(pick(s.dice, 1, 1, 2), s.aim()) {
		s.ail(node, rig.Disk{Folder: "store", LeftBytes: s.ReserveBytes + leftBytes})
	}
	if s.sleep(s.markedDown()) && s.oneIn(2) {
		nodes := s.claim(1, s.aim())
		s.down(s.anyEnding(), nodes...)
		s.sleep(s.blink())
		s.up(nodes...)
	}
	s.sleep(s.markedDown() + s.anyLength())
}
