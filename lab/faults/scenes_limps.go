package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/rig"
)

// limpingLeaderBound is promise P185.
const limpingLeaderBound = 5 * time.Second

// limp slows a busy leader, but too little for an election. Unless other voters are slow too, one of them must take over.
func limp(s *scene) {
	nodes := s.claim(1, s.voters)
	if len(nodes) == 0 || len(s.others(nodes...)) == 0 {
		return
	}
	judged := s.alone && s.group != root && len(s.voters) >= 3 && s.noneIsSlow()
	step := func() { s.sleep(200 * time.Millisecond) }
	switch s.IntN(3) {
	case 0:
		s.ail(nodes[0], rig.Disk{SlowSync: s.between(100*time.Millisecond, 300*time.Millisecond)})
	case 1:
		s.split(nodes, s.others(nodes...), rig.Link{Delay: s.between(40*time.Millisecond, 100*time.Millisecond).Round(time.Millisecond)})
	default:
		step = func() {
			resume := s.freeze(nodes...)
			s.sleep(180 * time.Millisecond)
			resume()
			s.sleep(20 * time.Millisecond)
		}
	}
	for began := time.Now(); time.Since(began) < limpingLeaderBound && s.ctx.Err() == nil; step() {
		s.commit(s.others(nodes...)[0], 0)
	}
	if judged && s.ctx.Err() == nil && s.locateWithin(s.group, s.DownAfter) && s.locate(s.group)[0] == nodes[0] {
		s.must(fmt.Errorf("%s has limped for %v, and still leads %s", nodes[0], limpingLeaderBound, s.group))
	}
}

func (s *scene) noneIsSlow() bool {
	return s.ask(s.DownAfter, func(ctx context.Context, c *client.Client) error {
		nodes, err := c.ListNodes(ctx)
		if err == nil && slices.ContainsFunc(nodes, func(n client.Node) bool { return len(n.Slow) > 0 }) {
			err = errors.New("a node is marked slow")
		}
		return err
	}) == nil
}
