package faults

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/lab/rig"
)

// scene is one fault from the catalogue as it is played. When it ends, all that it did is undone but the losses.
type scene struct {
	*nemesis
	dice
	name string
	// group is the namespace, or the root, that it is aimed at, and voters its replicas with the leader first.
	group  string
	voters []string
	// alone says that it began on a whole cluster and is the only one, so that it can say what must work.
	alone bool
	// hasty scenes draw only short lengths.
	hasty bool

	claims, touched []string
	undo            []func()
	played          bool
}

func (s *scene) close() {
	for _, undo := range slices.Backward(s.undo) {
		undo()
	}
	s.revive(s.name, s.claims...)
	s.start(s.name, s.claims...)
	for _, node := range s.claims {
		s.edit(node, func(m *member) { m.claimed = false })
	}
}

func (s *scene) touch(nodes ...string) {
	s.played, s.touched = true, append(without(s.touched, nodes...), nodes...)
}

// aim orders all nodes by how much the scene wants them: mostly the leader or a follower first, and else any.
func (s *scene) aim() []string {
	first := pick(s.dice, s.voters, s.voters, s.shuffled(s.voters), nil)
	all := s.where(present)
	return append(without(first, without(first, all...)...), s.shuffled(without(all, first...))...)
}

// claim takes up to so many of the nodes, passing over those that another scene has.
func (s *scene) claim(count int, wanted []string) (nodes []string) {
	for _, node := range wanted {
		s.edit(node, func(m *member) {
			if len(nodes) < count && present(m) && (!m.claimed || slices.Contains(s.claims, node)) {
				m.claimed, nodes = true, append(nodes, node)
			}
		})
	}
	s.claims = append(without(s.claims, nodes...), nodes...)
	return nodes
}

// victim claims the first node that may lose its shards, and its replicas too if that is asked.
func (s *scene) victim(replicas bool, wanted []string) (node string, found bool) {
	for _, node := range wanted {
		if m := s.look(node); m.claimed && !slices.Contains(s.claims, node) || !present(&m) {
			continue
		}
		if s.allow(node, replicas) {
			return node, len(s.claim(1, []string{node})) == 1
		}
	}
	return "", false
}

func (s *scene) majority() int { return len(s.voters)/2 + 1 }

func (s *scene) others(nodes ...string) []string { return without(s.where(present), nodes...) }

// Lengths are drawn around the nodes' timers, since the races lie where those run out.

func (s *scene) blink() time.Duration    { return s.between(0, 8*s.Tick) }
func (s *scene) election() time.Duration { return s.between(15*s.Tick, 40*s.Tick) }

func (s *scene) markedDown() time.Duration { return s.between(s.DownAfter*9/10, s.DownAfter*2) }

func (s *scene) replaced() time.Duration {
	return s.DownAfter + s.between(min(s.ReplaceAfter, s.RepairAfter)*9/10, max(s.ReplaceAfter, s.RepairAfter)+s.DownAfter)
}

// pastLeases leaves time for the collector, and for a short trash.
func (s *scene) pastLeases() time.Duration {
	return s.LeaseLife + min(s.TrashFor, s.LeaseLife) + s.between(s.LeaseLife/5, s.LeaseLife)
}

func (s *scene) anyLength() time.Duration {
	if s.hasty {
		return pick(s.dice, s.blink, s.election)()
	}
	return pick(s.dice, s.blink, s.election, s.election, s.markedDown, s.markedDown, s.replaced)()
}

func (s *scene) anyEnding() ending {
	if s.PowerOff && s.oneIn(2) {
		return byPowerOff
	}
	return pick(s.dice, byKill, byKill, byStop)
}

func (s *scene) crash() ending {
	if s.PowerOff && s.oneIn(2) {
		return byPowerOff
	}
	return byKill
}

// down ends claimed nodes, until up or the scene's end.
func (s *scene) down(how ending, nodes ...string) {
	if len(nodes) > 0 {
		s.touch(nodes...)
		s.end(s.name, how, nodes...)
	}
}

func (s *scene) up(nodes ...string) { s.start(s.name, nodes...) }

// lasting returns the undoing of a fault, which the scene's end calls if nothing did before.
func (s *scene) lasting(undo func()) func() {
	undo = sync.OnceFunc(undo)
	s.undo = append(s.undo, undo)
	return undo
}

// freeze pauses claimed nodes. Where the site cannot, it cuts them off.
func (s *scene) freeze(nodes ...string) (resume func()) {
	if !s.Pause || len(nodes) == 0 {
		return s.split(nodes, s.others(nodes...), rig.Link{Cut: true})
	}
	set := func(verb string, paused bool, act func(string) error) {
		s.say(s.name, "%s %v", verb, nodes)
		s.each(nodes, func(node string) error {
			if m := s.look(node); !m.running || m.paused == paused {
				return nil
			}
			s.edit(node, func(m *member) { m.paused = paused })
			if paused {
				defer s.noteOut(node, verb, s.watch.Now())
			} else {
				s.noteBack(node)
			}
			return act(node)
		})
	}
	s.touch(nodes...)
	set("pause", true, s.site.Pause)
	return s.lasting(func() { set("resume", false, s.site.Resume) })
}

// oneWay puts a fault on what some nodes send to others, and split on both directions.
func (s *scene) oneWay(from, to []string, link rig.Link) (heal func()) {
	return s.strain(fmt.Sprintf("%v -> %v", from, to), &strain{from, to, link})
}

func (s *scene) split(some, others []string, link rig.Link) (heal func()) {
	return s.strain(fmt.Sprintf("%v <-> %v", some, others), &strain{some, others, link}, &strain{others, some, link})
}

func (s *scene) strain(where string, added ...*strain) (heal func()) {
	first := added[0]
	if len(first.from) == 0 || len(first.to) == 0 {
		return func() {}
	}
	if s.touch(); len(first.from) <= len(first.to) {
		s.touch(first.from...)
	} else {
		s.touch(first.to...)
	}
	s.say(s.name, "%s %s", describe(first.link), where)
	s.rewire(func(all []*strain) []*strain { return append(all, added...) })
	return s.lasting(func() {
		s.say(s.name, "heal %s", where)
		s.rewire(func(all []*strain) []*strain {
			return slices.DeleteFunc(all, func(one *strain) bool { return slices.Contains(added, one) })
		})
	})
}

// cut is mostly silent, which is the harder case.
func (s *scene) cut() rig.Link {
	return pick(s.dice, rig.Link{Cut: true}, rig.Link{Cut: true}, rig.Link{Refused: true})
}

// ail sets a claimed node's disk.
func (s *scene) ail(node string, disk rig.Disk) (cure func()) {
	set := func(disk rig.Disk) {
		s.say(s.name, "disk of %s: %s", node, describe(disk))
		s.edit(node, func(m *member) {
			m.disk, m.since.failed = disk, m.since.failed || fails(disk)
			m.since.fragile = m.since.fragile || fails(disk) && m.since.restarted
			m.since.badLog = m.since.badLog || disk.FailReads > 0 && disk.Folder != "store"
		})
		s.must(s.site.SetDisk(node, disk))
	}
	s.touch(node)
	set(disk)
	return s.lasting(func() { set(rig.Disk{}) })
}

// describe gives the fields of a rig.Link or rig.Disk that are set.
func describe(setting any) string {
	fields := slices.DeleteFunc(strings.Fields(strings.Trim(fmt.Sprintf("%+v", setting), "{}")), func(field string) bool {
		_, value, _ := strings.Cut(field, ":")
		return slices.Contains([]string{"", "0", "0s", "false"}, value)
	})
	if len(fields) == 0 {
		return "sound"
	}
	return strings.ToLower(strings.ReplaceAll(strings.Join(fields, " "), ":true", ""))
}
