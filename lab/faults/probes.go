package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/check"
)

// Only a scene that is alone knows what must work. It then lets its fault last until the probes have their answers.

// holdCarryingOn waits while at most one node is out, which no namespace may feel for long.
func (s *scene) holdCarryingOn(length time.Duration, out ...string) {
	var probes sync.WaitGroup
	defer probes.Wait()
	// A probe would stretch every blink to an election.
	if through := s.others(out...); s.alone && len(through) >= s.widest && (length > 10*s.Tick || s.oneIn(3)) {
		s.say(s.name, "probe that every namespace carries on")
		for _, name := range s.watch.Namespaces() {
			probes.Go(func() { s.probe(name, check.ExpectSuccess, through) })
		}
	}
	s.sleep(length)
}

// holdAfterRestart waits while one node is out and others have restarted. Where a restart cannot do without a node, the unharmed
// namespaces must carry on, whose majorities have kept running. Each of the rest must do so too, or else say whom it waits for.
func (s *scene) holdAfterRestart(unharmed []string, out ...string) {
	if !s.alone || len(out) == 0 || s.restartsBearSilence() {
		s.holdCarryingOn(s.markedDown(), out...)
		return
	}
	var probes sync.WaitGroup
	defer probes.Wait()
	through := s.others(out...)
	s.say(s.name, "probe that %v carry on, and that the rest do or wait for %v", unharmed, out)
	for _, name := range s.watch.Namespaces() {
		probes.Go(func() {
			if (slices.Contains(unharmed, name) || !s.waitsFor(name, out[0])) && len(through) >= s.widest {
				s.probe(name, check.ExpectSuccess, through)
			}
		})
	}
	s.sleep(s.markedDown())
}

// restartsBearSilence follows docs/design/metadata.md: it takes eight machines, and no zone whose loss leaves just three.
func (s *scene) restartsBearSilence() bool {
	nodes := s.where(present)
	return len(nodes) >= 8 && !slices.ContainsFunc(nodes, func(node string) bool {
		zone := s.look(node).Zone
		return len(s.where(func(m *member) bool { return present(m) && m.Zone != zone })) == 3
	})
}

// waitsFor returns once status says that a namespace waits for the node, or that namespace answers.
func (s *scene) waitsFor(namespace, node string) (waits bool) {
	s.await(namespace+" to answer, or to wait for "+node, func() error {
		status, err := s.status(s.others(node)...)
		waits = names(status, "GROUP_WAITING", namespace+" for "+node)
		if waits || s.locateWithin(namespace, s.DownAfter) {
			return nil
		}
		return errors.Join(err, fmt.Errorf("the problems are %v", status.Problems))
	})
	if waits {
		s.noteWaited(namespace)
	}
	return waits
}

// holdRefusing waits while some gateways cannot count on the nodes that are out. If those are most of the group, they must refuse.
func (s *scene) holdRefusing(length time.Duration, out, through []string) {
	until, left := time.Now().Add(length), without(s.voters, out...)
	if s.alone && s.group != root && 2*len(left) < len(s.voters) && !s.oneIn(4) && s.keptItsVoters() {
		// A gateway with a replica of its own is the likeliest to answer.
		through = append(without(through, without(through, left...)...), s.shuffled(without(through, left...))...)
		through = through[:min(len(through), 2)]
		s.say(s.name, "probe that %s is refused at %v", s.group, through)
		s.probe(s.group, check.ExpectRefusal, through)
	}
	s.sleep(time.Until(until))
}

func (s *scene) probe(namespace, expect string, through []string) {
	// The probe is not cut short by a failure elsewhere, which the record would show as one more.
	if s.ctx.Err() == nil {
		s.watch.Probe(context.WithoutCancel(s.ctx), namespace, expect, through...)
	}
	s.locked(func() { s.result.Probes++ })
}

// keptItsVoters is asked once the majority is out. A successor may have the vote already, but that makes no majority
// until a voter has left, and none leaves before the map lists its successor.
func (s *scene) keptItsVoters() bool {
	return s.ask(s.DownAfter, func(ctx context.Context, c *client.Client) error {
		entries, err := c.ListNamespaces(ctx)
		if err == nil && !slices.ContainsFunc(entries, func(e client.NamespaceEntry) bool {
			return e.Name == s.group && len(e.Replicas) == len(s.voters) && len(without(e.Replicas, s.voters...)) == 0
		}) {
			err = errors.New("its voters have changed")
		}
		return err
	}) == nil
}

// The jobs' commits fall where they fall. A scene that needs one at a certain moment makes its own, which is recorded like theirs.

// commit puts a file through a gateway, and waits a little for the answer. The call goes on if none comes by then.
func (s *scene) commit(gateway string, timeout time.Duration) {
	s.put(gateway, "probe", s.newContent(), timeout)
}

func (s *scene) newContent() check.Content { return check.Content{Seed: s.Uint64() | 1<<63, Size: 100} }

func (s *scene) put(gateway, path string, content check.Content, timeout time.Duration) {
	name, answered := s.group, make(chan struct{})
	if name == root {
		name = pick(s.dice, s.watch.Namespaces()...)
	}
	s.commits.Go(func() {
		defer close(answered)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(s.ctx), check.GatewayBound)
		defer cancel()
		s.watch.Recorder(name).Put(ctx, s.watch.Direct(gateway), path, content, "")
	})
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-answered:
	case <-timer.C:
	}
}

// acknowledge returns in the moment in which a commit is acknowledged, if the group can make one soon.
func (s *scene) acknowledge() {
	s.say(s.name, "commit through %s", s.voters[0])
	s.commit(s.voters[0], 10*s.Tick)
}

// launch begins a commit through each gateway. `obstruct` is to hold them up, once the gateways have leases.
func (s *scene) launch(gateways []string, obstruct func()) {
	for _, gateway := range gateways {
		s.commit(gateway, 4*s.Tick)
	}
	obstruct()
	s.say(s.name, "begin commits through %v", gateways)
	for _, gateway := range gateways {
		s.commit(gateway, 0)
	}
	s.sleep(2 * s.Tick)
}

func (n *nemesis) awaitWhole() {
	if n.ctx.Err() == nil {
		n.must(n.watch.AwaitWhole(n.ctx))
	}
}

// noteOut and noteBack tell the record when a node surely ran no code.
func (n *nemesis) noteOut(node, how string, begun time.Duration) {
	now := n.watch.Now()
	n.edit(node, func(m *member) {
		if m.out == nil {
			m.out = &check.Fault{Kind: how, Nodes: []string{node}, Begun: begun, From: now, Dead: true}
		}
	})
}

func (n *nemesis) noteBack(node string) {
	var out *check.Fault
	n.edit(node, func(m *member) { out, m.out = m.out, nil })
	if out != nil {
		out.Until = n.watch.Now()
		out.Ended = out.Until
		n.watch.Note(*out)
	}
}
