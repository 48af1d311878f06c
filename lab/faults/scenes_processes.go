package faults

import (
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/lab/rig"
)

func restartOne(s *scene) { s.restartOne(pick(s.dice, byKill, byKill, byStop)) }
func powerOne(s *scene)   { s.restartOne(byPowerOff) }

func (s *scene) restartOne(how ending) {
	nodes := s.claim(1, s.aim())
	s.down(how, nodes...)
	s.holdCarryingOn(s.anyLength(), nodes...)
	// A second crash falls into the recovery from the first.
	for s.oneIn(4) && s.ctx.Err() == nil {
		s.up(nodes...)
		s.sleep(s.blink())
		s.down(s.anyEnding(), nodes...)
	}
}

func restartSeveral(s *scene) {
	nodes := s.claim(2+s.IntN(3), s.aim())
	for _, node := range nodes {
		s.down(s.anyEnding(), node)
		s.sleep(s.blink())
	}
	s.sleep(s.anyLength())
	s.upInAnyOrder(nodes)
}

func restartMajority(s *scene) { s.restartMajority(pick(s.dice, byKill, byKill, byStop)) }
func powerMajority(s *scene)   { s.restartMajority(byPowerOff) }

// restartMajority may first leave the rest of the group behind, so that only those who go down have the newest commits.
func (s *scene) restartMajority(how ending) {
	nodes := s.claim(s.majority(), pick(s.dice, s.voters, s.shuffled(s.voters)))
	heal := func() {}
	if s.oneIn(2) {
		heal = s.split(without(s.voters, nodes...), nodes, rig.Link{Refused: true})
		s.sleep(s.blink())
	}
	s.acknowledge()
	s.down(how, nodes...)
	heal()
	s.holdRefusing(s.anyLength(), nodes, s.others(nodes...))
	s.upInAnyOrder(nodes)
}

func restartAll(s *scene) { s.restartAll(pick(s.dice, byKill, byStop)) }
func powerAll(s *scene)   { s.restartAll(byPowerOff) }

func (s *scene) restartAll(how ending) {
	nodes := s.claimAll()
	s.acknowledge()
	s.down(how, nodes...)
	s.sleep(s.blink())
	s.upInAnyOrder(nodes)
}

// restartAllButOne leaves a voter dead, after another may have fallen behind.
func restartAllButOne(s *scene) {
	nodes, order := s.claimAll(), s.shuffled(s.voters)
	dead := pick(s.dice, s.voters[:min(1, len(s.voters))], order[:min(1, len(order))])
	heal := func() {}
	if behind := without(order, s.voters[:min(1, len(s.voters))]...); len(behind) > 1 && s.oneIn(2) {
		heal = s.split(behind[:1], without(s.voters, behind[0]), rig.Link{Refused: true})
		s.sleep(s.blink())
	}
	s.acknowledge()
	s.down(s.crash(), nodes...)
	heal()
	s.sleep(s.blink())
	s.upInAnyOrder(without(nodes, dead...))
	s.holdAfterRestart(nil, dead...)
}

// restartBesideTheDead restarts one voter while another is dead or paused.
func restartBesideTheDead(s *scene) {
	nodes := s.claim(2, s.shuffled(s.voters))
	if len(nodes) < 2 {
		return
	}
	unharmed := slices.DeleteFunc(slices.Clone(s.watch.Namespaces()), func(name string) bool {
		voters := s.locate(name)
		return 2*len(without(voters, nodes...)) <= len(voters)
	})
	if s.oneIn(3) {
		s.freeze(nodes[0])
	} else {
		s.down(s.crash(), nodes[0])
	}
	s.sleep(pick(s.dice, s.blink, s.election, s.markedDown)())
	s.acknowledge()
	s.down(s.anyEnding(), nodes[1])
	s.up(nodes[1])
	s.holdAfterRestart(unharmed, nodes[0])
}

func (s *scene) claimAll() []string {
	all := s.where(present)
	return s.claim(len(all), all)
}

// upInAnyOrder starts nodes all at once, or a few of them late.
func (s *scene) upInAnyOrder(nodes []string) {
	if len(nodes) > 1 && s.oneIn(2) {
		s.up(s.shuffled(nodes)[1+s.IntN(min(3, len(nodes)-1)):]...)
		s.sleep(pick(s.dice, s.blink, s.election, s.markedDown)())
	}
	s.up(nodes...)
}

// restartInTurn goes on to the next voter as soon as `ok-to-stop` allows, or else all the same.
func restartInTurn(s *scene) {
	for _, node := range s.claim(len(s.voters), s.voters) {
		allowed := s.awaitLeaveToStop(node)
		s.down(byStop, node)
		if allowed {
			s.holdCarryingOn(s.blink(), node)
		}
		s.up(node)
	}
}

// storm falls on one group, and leaves it no time to recover.
func storm(s *scene) {
	nodes := s.claim(len(s.voters), s.voters)
	for range min(len(nodes), 1) * (4 + s.IntN(8)) {
		node := pick(s.dice, nodes...)
		var undo func()
		switch s.IntN(4) {
		case 0:
			undo = s.freeze(node)
		case 1:
			undo = s.split([]string{node}, without(nodes, node), s.cut())
		default:
			s.down(s.anyEnding(), node)
			undo = func() { s.up(node) }
		}
		s.sleep(pick(s.dice, s.blink, s.blink, s.election)())
		undo()
		s.sleep(s.blink())
	}
}

func pauseOne(s *scene) {
	nodes := s.claim(1, s.aim())
	s.freeze(nodes...)
	s.holdCarryingOn(s.anyLength(), nodes...)
}

// pausePastLeases wakes gateways that hold receipts, and leaders that hold plans, under leases that have long ended.
func pausePastLeases(s *scene) {
	nodes, heal := s.claim(1+s.IntN(2), s.aim()), func() {}
	if s.oneIn(2) {
		// They have sent their shards, and find the receipts when they wake.
		s.launch(nodes, func() { heal = s.oneWay(s.others(nodes...), nodes, rig.Link{Cut: true}) })
	}
	s.freeze(nodes...)
	if heal(); len(nodes) == 1 {
		s.holdCarryingOn(s.pastLeases(), nodes...)
		return
	}
	s.sleep(s.pastLeases())
}

// pauseFollowers leaves a leader that has heard nothing against its leading.
func pauseFollowers(s *scene) {
	nodes := s.claim(len(s.voters), s.voters[min(1, len(s.voters)):])
	s.freeze(nodes...)
	s.holdRefusing(s.anyLength(), nodes, s.others(nodes...))
}

// jumpClocks may leave a clock wrong, for the scenes that follow.
func jumpClocks(s *scene) {
	const day = 24 * time.Hour
	nodes := s.aim()
	nodes = nodes[:pick(s.dice, 1, 3, len(nodes))]
	s.touch(nodes...)
	for range 1 + s.IntN(3) {
		for _, node := range nodes {
			shift := pick(s.dice, 0, 5*time.Second, 4*time.Minute, 2*time.Hour, 2*day, 400*day) * pick[time.Duration](s.dice, 1, -1)
			s.say(s.name, "clock of %s: %v", node, shift)
			s.must(s.site.ShiftClock(node, shift))
		}
		s.holdCarryingOn(s.election())
	}
}
