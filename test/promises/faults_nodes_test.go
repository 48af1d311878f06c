package promises

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

// fillVacancies has new nodes join, so that they take their shares during the next fault.
func (h *healingRun) fillVacancies() {
	for _, zone := range h.vacancies {
		name := h.cluster.Join(zone)
		h.record.Zones[name], h.record.Joined = zone, append(h.record.Joined, name)
		h.direct = append(h.direct, rawDoor{name, h.cluster.Node(name).Endpoint, h.direct[0].http})
	}
	if len(h.vacancies) > 0 {
		h.cluster.AwaitMap()
	}
	h.vacancies = nil
}

func (h *healingRun) destroy(nodes ...string) {
	h.cluster.Kill(nodes...)
	h.cluster.Wipe(nodes...)
}

// destroyInAZone takes three nodes of one zone, which is all that a stripe covers. Every group must be able to spare them.
func (h *healingRun) destroyInAZone() {
	var victims []string
	harness.Eventually(h.t, "three nodes of a zone that no group needs", func() error {
		root, nodes := h.seat(), h.shuffled(h.cluster.Running())
		for _, first := range nodes {
			zone := slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return h.record.Zones[node] != h.record.Zones[first] })
			victims = zone[:3]
			loss := Fault{Nodes: victims}
			if !loss.takesMajority(root) && !slices.ContainsFunc(h.recorders, func(rec *recorder) bool { return loss.takesMajority(rec.Replicas) }) {
				return nil
			}
		}
		return fmt.Errorf("each zone has most of some group; the root is on %v", root)
	})
	h.harm(Fault{Kind: "destroy three nodes of a zone", Nodes: victims, Harm: &Harm{Gone: victims}}, func(fault *Fault) {
		h.destroy(victims...)
		h.hold(fault, 0)
	})
}

// destroyALeader also pauses one of its followers, which must not be taken for lost.
func (h *healingRun) destroyALeader() {
	nodes := h.leaderFirst(h.trio())[:2]
	h.harm(Fault{Kind: "destroy a leader and pause a follower", Nodes: nodes, Harm: &Harm{Gone: nodes[:1]}}, func(fault *Fault) {
		h.cluster.Pause(nodes[1])
		h.destroy(nodes[0])
		h.hold(fault, shortOutage)
		h.cluster.Resume(nodes[1])
	})
}

// crashBesideADeadVoter brings about the one wait that needs an operator: the voter that crashed may have an old disk.
func (h *healingRun) crashBesideADeadVoter() {
	nodes := h.shuffled(h.leaderFirst(h.trio()))[:2]
	dead, crashed := nodes[0], nodes[1]
	h.harm(Fault{Kind: "destroy a voter, crash another, and remove the first", Nodes: nodes, Harm: &Harm{Gone: nodes[:1], Waits: true}}, func(fault *Fault) {
		h.cluster.Kill(nodes...)
		h.cluster.Wipe(dead)
		h.cluster.Restart(crashed)
		h.hold(fault, shortOutage)
		h.holdUntilNamed(fault, dead)
		h.remove(dead)
	})
}

// holdUntilNamed makes a fault last until `status` says that a group waits for the node, or the time for that is up.
func (h *healingRun) holdUntilNamed(fault *Fault, node string) {
	for deadline := time.Now().Add(probeRetryBudget); time.Now().Before(deadline); time.Sleep(surveyPoll) {
		s := &Survey{Start: time.Since(h.epoch)}
		s.Status, _ = h.surveyor.Status(h.t.Context()) // No answer names no one.
		if h.file(s); s.namesWaitFor(node) {
			break
		}
	}
	fault.Until = time.Since(h.epoch)
}

func (h *healingRun) remove(node string) {
	harness.Eventually(h.t, "the removal of "+node, func() error {
		_, err := h.patient.RemoveNode(h.t.Context(), node, client.RemoveOptions{})
		return err
	})
}

// drain retires a leader's node. While it drains, another node that has replicas crashes.
func (h *healingRun) drain() {
	nodes := h.leaderFirst(h.anyNamespace())
	leaver, crashed := nodes[0], nodes[1]
	h.harm(Fault{Kind: "drain " + leaver + ", crash another, and remove it", Nodes: []string{crashed}, Harm: &Harm{Gone: nodes[:1]}}, func(fault *Fault) {
		h.must(h.patient.DrainNode(h.t.Context(), leaver))
		h.cluster.Kill(crashed)
		h.cluster.Restart(crashed)
		defer h.keepProbing()()
		harness.Eventually(h.t, "the drain of "+leaver, func() error {
			drain, err := h.patient.GetDrain(h.t.Context(), leaver)
			if err == nil && !drain.Drained {
				time.Sleep(restPoll) // Each question makes every namespace scan its packs.
				err = fmt.Errorf("%+v", drain)
			}
			return err
		})
		fault.Harm.Drained = time.Since(h.epoch)
		h.remove(leaver)
		h.cluster.AwaitEnd(leaver)
		h.cluster.Wipe(leaver)
	})
}

// restartInTurn stops and starts each replica of a group as soon as the cluster says that it can be spared.
func (h *healingRun) restartInTurn() {
	nodes := h.leaderFirst(h.trio())
	h.harm(Fault{Kind: "restart in turn", Nodes: nodes}, func(*Fault) {
		defer h.keepProbing()()
		for _, node := range nodes {
			harness.Eventually(h.t, "leave to stop "+node, func() error {
				verdict, err := h.patient.OkToStop(h.t.Context(), node)
				if err == nil && !verdict.OK {
					err = fmt.Errorf("%v", verdict.Reasons)
				}
				return err
			})
			h.cluster.Stop(node)
			h.probe(Fault{})
			h.cluster.Restart(node)
		}
	})
}

// keepProbing writes and lists every namespace without a break, until the function that it returns is called. No call may fail.
func (h *healingRun) keepProbing() (stop func()) {
	var probes sync.WaitGroup
	stopped, d := make(chan struct{}), libraryDoor{h.cluster.Client(h.cluster.Running()...)}
	for _, rec := range h.recorders {
		j := &job{recorder: rec, random: h.fork()}
		probes.Go(func() {
			for j.rest(stopped, meanRest) {
				ctx, cancel := context.WithTimeout(h.t.Context(), clientBound+time.Second)
				w := rec.declare(Write{Changes: []Change{{Path: "probe", Content: &Content{j.random.Uint64(), 100}}}})
				rec.send(ctx, d, rec.newRequest(w), Call{Kind: kindWrite, Expect: expectSuccess})
				rec.read(ctx, d, Call{Path: "probe", Expect: expectSuccess})
				cancel()
			}
		})
	}
	return func() {
		close(stopped)
		probes.Wait()
	}
}
