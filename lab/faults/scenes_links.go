package faults

import (
	"time"

	"github.com/tidewater-imaging/varve/lab/rig"
)

// Clients reach both sides of every cut, so a node that is cut off has every chance to give a stale answer.

func isolate(s *scene) {
	nodes := s.aim()[:1]
	s.split(nodes, s.others(nodes...), s.cut())
	length := s.anyLength()
	if s.oneIn(2) {
		s.holdCarryingOn(length, nodes...)
		return
	}
	s.holdRefusing(length, s.others(nodes...), nodes)
}

// isolateVoters keeps a group's voters from each other, while they look well to all other nodes.
func isolateVoters(s *scene) {
	s.split(s.voters, s.voters, s.cut())
	s.sleep(s.anyLength())
}

// partition cuts off a zone, or some nodes with those aimed at among them.
func partition(s *scene) {
	nodes := s.aim()
	side := append(nodes[:1:1], s.shuffled(nodes[1:])[:1+s.IntN(len(nodes)/2)]...)
	if zone := s.look(nodes[0]).Zone; s.oneIn(3) && len(s.quota) > 1 {
		side = s.where(func(m *member) bool { return present(m) && m.Zone == zone })
	}
	rest := s.others(side...)
	s.split(side, rest, s.cut())
	if len(without(s.voters, side...)) < s.majority() {
		side, rest = rest, side
	}
	s.holdRefusing(s.anyLength(), rest, side)
}

// cutOneWay makes a node deaf or mute, to all or to some.
func cutOneWay(s *scene) {
	nodes := s.aim()[:1+s.IntN(2)]
	rest := s.others(nodes...)
	rest = pick(s.dice, rest, rest, without(s.voters, nodes...), s.shuffled(rest)[:len(rest)/2])
	if s.oneIn(2) {
		nodes, rest = rest, nodes
	}
	s.oneWay(nodes, rest, s.cut())
	s.sleep(s.anyLength())
}

// bridge leaves one node that both sides reach.
func bridge(s *scene) {
	nodes := s.shuffled(s.voters)
	nodes = append(nodes, s.shuffled(s.others(nodes...))...)
	var sides [2][]string
	for i, node := range nodes[1:] {
		sides[i%2] = append(sides[i%2], node)
	}
	s.split(sides[0], sides[1], s.cut())
	s.sleep(s.anyLength())
}

// flap cuts off whoever leads by now, again and again.
func flap(s *scene) {
	for range 2 + s.IntN(4) {
		nodes := s.aim()[:1]
		heal := s.split(nodes, s.others(nodes...), s.cut())
		s.sleep(pick(s.dice, s.blink, s.election, s.election)())
		heal()
		s.sleep(s.blink())
		s.voters = s.locate(s.group)
	}
}

// delay slows all links a little, or those of a few nodes by about as much as an election takes.
func delay(s *scene) {
	nodes, most := s.aim(), s.Tick
	if !s.oneIn(3) {
		nodes, most = nodes[:1+s.IntN(3)], pick(s.dice, 4*s.Tick, 15*s.Tick, s.DownAfter)
	}
	link := rig.Link{Delay: s.between(0, most).Round(time.Millisecond), Jitter: most / 2}
	pick(s.dice, s.oneWay, s.split)(nodes, s.others(), link)
	s.sleep(max(s.anyLength(), s.election()))
}

// loseReplies drops some of what a group or a few nodes send, after they have heard and done what was asked.
func loseReplies(s *scene) {
	nodes := pick(s.dice, s.voters, s.aim()[:2], s.aim())
	to := pick(s.dice, s.others(s.voters...), s.others())
	s.oneWay(nodes, to, rig.Link{Loss: pick(s.dice, 0.01, 0.05, 0.3)})
	s.sleep(max(s.anyLength(), s.election()))
}

// holdReplies lets a group commit what gateways do not hear of. Its leader may then crash, so that they ask another.
func holdReplies(s *scene) {
	var heal func()
	s.launch(s.outsiders(2), func() { heal = s.oneWay(s.voters, s.others(s.voters...), rig.Link{Cut: true}) })
	s.sleep(pick(s.dice, s.blink, s.election, s.markedDown)())
	if s.oneIn(2) {
		s.down(s.crash(), s.claim(1, s.voters)...)
	}
	heal()
	s.sleep(s.blink())
}

// outsiders returns up to so many of the nodes that have no replica of the group.
func (s *scene) outsiders(count int) []string {
	nodes := s.shuffled(s.others(s.voters...))
	return nodes[:min(count, len(nodes))]
}

// lateCommit holds what gateways send to a group until their leases have ended and their shards are collected.
// They still reach the other stores, and the commits that they made meanwhile arrive in the end.
func lateCommit(s *scene) {
	gateways, length := s.outsiders(1+s.IntN(4)), s.pastLeases()
	held, link := pick(s.dice, s.voters, s.voters[:1]), pick(s.dice, rig.Link{Cut: true}, rig.Link{Delay: length})
	s.launch(gateways, func() { s.oneWay(gateways, held, link) })
	s.sleep(length)
	// Their commits are on the way, and must arrive before the next scene changes the group.
	s.undo = append([]func(){func() { s.sleep(s.election()) }}, s.undo...)
}

// loseStoreBeforeCommit holds commits back, with their receipts, while a store that gave some is marked down or
// comes back on an empty disk.
func loseStoreBeforeCommit(s *scene) {
	nodes := s.outsiders(len(s.others()))
	wipe := !s.oneIn(3)
	store, found := "", false
	if wipe {
		store, found = s.victim(true, nodes)
	} else if claimed := s.claim(1, nodes); len(claimed) == 1 {
		store, found = claimed[0], true
	}
	if !found {
		return
	}
	// The root must still hear of the store, so not all outsiders are held.
	gateways := without(nodes, append(s.locate(root), store)...)
	if len(gateways) == 0 {
		gateways = without(nodes, store)
	}
	var heal func()
	s.launch(gateways[:min(3, len(gateways))], func() { heal = s.oneWay(gateways, pick(s.dice, s.voters[:1], s.voters), rig.Link{Cut: true}) })
	s.sleep(s.blink())
	s.down(s.crash(), store)
	if wipe {
		s.wipe(store)
		s.up(store)
		s.sleep(s.election())
	} else {
		s.sleep(s.markedDown())
	}
	heal()
	s.sleep(s.election())
}

// cutStoresFromGroup leaves stores with no answer about their shards, for longer than any lease or trash lasts.
func cutStoresFromGroup(s *scene) {
	s.split(s.outsiders(1+s.IntN(4)), s.voters, rig.Link{Refused: true})
	s.sleep(s.pastLeases())
}
