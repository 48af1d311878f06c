package faults

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tidewater-imaging/varve/lab/check"
	"github.com/tidewater-imaging/varve/lab/rig"
)

// nemesis is one run: the site, and what has been done to it.
type nemesis struct {
	Traits
	site  Site
	watch *check.Run
	log   *slog.Logger
	// ctx ends at the first failure, and then no step waits any more.
	ctx  context.Context
	fail context.CancelCauseFunc
	// spare is how many shards every pack can lose, widest the most that one has, and quota how many nodes each zone began with.
	spare, widest int
	quota         map[string]int

	// commits are the scenes' own calls that are under way.
	commits sync.WaitGroup

	// mu guards what follows, and every member. It is never held over a wait.
	mu      sync.Mutex
	members []*member
	groups  map[string][]string
	strains []*strain
	result  *Result
	// waited are the groups that were seen to wait for a node, as rule 8 called for.
	waited []string
	// rewiring is held, as a lock that may wait, while links are set.
	rewiring chan struct{}
	links    map[[2]string]rig.Link
}

// member is what the nemesis knows of a node.
type member struct {
	Node
	running, paused, hasImage bool
	// badImage says that its image may hold a log that has rotted.
	badImage bool
	// claimed keeps other scenes from its process and its disk.
	claimed bool
	disk    rig.Disk
	// quit says that it has refused to start on a failing disk.
	quit bool
	// leaving, staying and gone are what the next healing must see to: finish a drain, cancel one, or remove a dead node.
	leaving, staying, gone bool
	// awaited says that a group was seen to wait for it once it was gone.
	awaited bool
	// removing says that `node rm` may have reached it, and retired that it is no member.
	removing, retired bool
	since             sinceHealing
	// out is the note of its absence, while that lasts.
	out *check.Fault
}

// sinceHealing is what has befallen a node since the cluster was last whole.
type sinceHealing struct {
	lostShards, lostReplicas bool
	// rotten says that only a scrub may find the loss, and failed that its disk gave errors, so that it may ask for a restart.
	rotten, failed bool
	// restarted says that it may have opened its parts anew.
	restarted bool
	// fragile says that its disk gave errors when it may have been starting, as a new incarnation too.
	fragile bool
	// badLog says that its Raft log has rotted, or lay on a disk whose reads failed.
	badLog bool
	// mayJoin says that it ran on a blank disk while it was removed, so that this may have joined after.
	mayJoin bool
}

func (n *nemesis) locked(do func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	do()
}

// look returns a copy.
func (n *nemesis) look(node string) (m member) {
	n.edit(node, func(now *member) { m = *now })
	return m
}

func (n *nemesis) edit(node string, change func(*member)) {
	n.locked(func() {
		change(n.members[slices.IndexFunc(n.members, func(m *member) bool { return m.Name == node })])
	})
}

// where lists the nodes that match, in the order in which they joined.
func (n *nemesis) where(match func(*member) bool) (nodes []string) {
	n.locked(func() {
		for _, m := range n.members {
			if match(m) {
				nodes = append(nodes, m.Name)
			}
		}
	})
	return nodes
}

func present(m *member) bool { return !m.gone && !m.retired }

func (n *nemesis) must(err error) {
	if err != nil {
		n.fail(err)
	}
}

// say adds a line to the schedule.
func (n *nemesis) say(who, format string, args ...any) {
	step := Step{At: n.watch.Now(), Who: who, What: fmt.Sprintf(format, args...)}
	n.log.Info(step.What, "by", who)
	n.locked(func() { n.result.Schedule = append(n.result.Schedule, step) })
}

// sleep says whether the run goes on.
func (n *nemesis) sleep(length time.Duration) bool { return pause(n.ctx, length) }

func pause(ctx context.Context, length time.Duration) bool {
	timer := time.NewTimer(length)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// each acts on nodes at once.
func (n *nemesis) each(nodes []string, act func(node string) error) {
	var acts sync.WaitGroup
	for _, node := range nodes {
		acts.Go(func() { n.must(act(node)) })
	}
	acts.Wait()
}

// ending is a way to end a process.
type ending string

const (
	byKill     ending = "kill"
	byStop     ending = "stop"
	byPowerOff ending = "power off"
)

func (n *nemesis) end(who string, how ending, nodes ...string) {
	n.say(who, "%s %v", how, nodes)
	begun := n.watch.Now()
	n.each(nodes, func(node string) (err error) {
		was := n.look(node)
		switch {
		case how == byPowerOff:
			err = n.site.PowerOff(node)
		case how == byStop && was.running:
			ctx, cancel := context.WithTimeout(context.WithoutCancel(n.ctx), n.Timeout)
			defer cancel()
			// A disk that has failed may well fail to close, but must not hang the stop.
			err = n.site.Stop(ctx, node)
			if ctx.Err() == nil && (was.since.lostShards || was.since.lostReplicas) {
				err = nil
			}
		}
		err = errors.Join(err, n.site.Kill(node))
		n.edit(node, func(m *member) {
			m.running, m.paused = false, false
		})
		n.noteOut(node, string(how), begun)
		return err
	})
}

// start passes over the nodes that are running, or gone.
func (n *nemesis) start(who string, nodes ...string) {
	nodes = n.where(func(m *member) bool { return present(m) && !m.running && slices.Contains(nodes, m.Name) })
	if len(nodes) > 0 {
		n.say(who, "start %v", nodes)
	}
	n.each(nodes, func(node string) error {
		n.edit(node, func(m *member) {
			m.running, m.quit, m.since.restarted, m.since.fragile = true, false, true, m.since.fragile || fails(m.disk)
		})
		n.noteBack(node)
		return n.site.Start(node)
	})
}

func fails(disk rig.Disk) bool {
	return disk.Full || disk.FailSyncs+disk.FailWrites+disk.FailReads > 0
}

// heedEndings fails the run if a node has ended, unless it was removed, or refused to start on a disk that was failing.
// A replica may stop for a log that it cannot read only if that log was harmed.
func (n *nemesis) heedEndings() {
	for _, e := range n.site.Ended() {
		m := n.look(e.Node)
		if e.UnreadableLog && m.since.badLog {
			continue
		}
		byDisk := strings.Contains(e.Why, syscall.EIO.Error()) || strings.Contains(e.Why, syscall.ENOSPC.Error())
		fragile := m.since.fragile || m.since.failed && e.NeverServed
		excused := m.removing && strings.Contains(e.Why, "removed") || fragile && byDisk && strings.HasPrefix(e.Why, "cannot start: ")
		n.say(e.Node, "has ended: %s", e.Why)
		if e.Panicked || !excused {
			n.fail(fmt.Errorf("node %s panicked or ended unasked: %s", e.Node, e.Why))
		}
		n.edit(e.Node, func(m *member) { m.quit = !m.removing || byDisk })
	}
}

// revive starts the nodes that have quit, once their disks are sound.
func (n *nemesis) revive(who string, nodes ...string) {
	n.heedEndings()
	for _, node := range n.where(func(m *member) bool { return m.quit && sound(m) && slices.Contains(nodes, m.Name) }) {
		n.end(who, byKill, node)
		n.start(who, node)
	}
}

// allow reserves a loss, if the protection covers it beside those since the last healing: one node's replicas,
// and the shards of as many nodes as every pack can spare.
func (n *nemesis) allow(node string, replicas bool) (allowed bool) {
	others := func(lost func(sinceHealing) bool) (count int) {
		for _, m := range n.members {
			if m.Name != node && lost(m.since) {
				count++
			}
		}
		return count
	}
	n.edit(node, func(m *member) {
		allowed = others(func(s sinceHealing) bool { return s.lostShards }) < n.spare &&
			(!replicas || others(func(s sinceHealing) bool { return s.lostReplicas }) == 0)
		if allowed {
			m.since.lostShards, m.since.lostReplicas = true, m.since.lostReplicas || replicas
		}
	})
	return allowed
}

// strain is one scene's fault on some links. Strains that overlap add up.
type strain struct {
	from, to []string
	link     rig.Link
}

// rewire changes the strains, and tells the site of each link that differs for it.
func (n *nemesis) rewire(change func([]*strain) []*strain) {
	n.rewiring <- struct{}{}
	defer func() { <-n.rewiring }()
	n.strains = change(n.strains)
	all, changed := n.where(func(*member) bool { return true }), map[string][]string{}
	var senders []string
	for _, from := range all {
		for _, to := range all {
			if link := sum(n.strains, from, to); from != to && link != n.links[[2]string{from, to}] {
				n.links[[2]string{from, to}], changed[from] = link, append(changed[from], to)
			}
		}
		if len(changed[from]) > 0 {
			senders = append(senders, from)
		}
	}
	n.each(senders, func(from string) (err error) {
		for _, to := range changed[from] {
			err = errors.Join(err, n.site.SetLink(from, to, n.links[[2]string{from, to}]))
		}
		return err
	})
}

func sum(strains []*strain, from, to string) (all rig.Link) {
	for _, s := range strains {
		if slices.Contains(s.from, from) && slices.Contains(s.to, to) {
			all.Cut, all.Refused = all.Cut || s.link.Cut, all.Refused || s.link.Refused
			all.Delay, all.Jitter, all.Loss = all.Delay+s.link.Delay, all.Jitter+s.link.Jitter, max(all.Loss, s.link.Loss)
		}
	}
	return all
}

// dice are one goroutine's share of the seed.
type dice struct{ *rand.Rand }

func (d dice) fork() dice { return dice{rand.New(rand.NewPCG(d.Uint64(), d.Uint64()))} }

func (d dice) oneIn(count int) bool { return d.IntN(count) == 0 }

func (d dice) between(least, most time.Duration) time.Duration {
	return least + time.Duration(d.Float64()*float64(most-least))
}

func (d dice) shuffled(nodes []string) []string {
	nodes = slices.Clone(nodes)
	d.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

func without(nodes []string, left ...string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return slices.Contains(left, node) })
}
