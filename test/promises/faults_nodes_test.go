package promises

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/check"
	"github.com/tidewater-imaging/varve/test/harness"
)

// fillVacancies has new nodes join, so that they take their shares during the next fault.
func (h *healingRun) fillVacancies() {
	for _, zone := range h.vacancies {
		name := h.cluster.Join(zone)
		h.record.Zones[name], h.record.Joined = zone, append(h.record.Joined, name)
		h.AddGateway(check.Gateway{Name: name, URL: h.cluster.Node(name).Endpoint})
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
			loss := check.Fault{Nodes: victims}
			if !loss.TakesMajority(root) && !slices.ContainsFunc(h.recorders, func(rec *check.Recorder) bool { return loss.TakesMajority(rec.Replicas) }) {
				return nil
			}
		}
		return fmt.Errorf("each zone has most of some group; the root is on %v", root)
	})
	h.harm(check.Fault{Kind: "destroy three nodes of a zone", Nodes: victims, Harm: &check.Harm{Gone: victims}}, func(fault *check.Fault) {
		h.destroy(victims...)
		h.hold(fault, 0)
	})
}

// destroyALeader also pauses one of its followers, which must not be taken for lost.
func (h *healingRun) destroyALeader() {
	nodes := h.leaderFirst(h.trio())[:2]
	h.harm(check.Fault{Kind: "destroy a leader and pause a follower", Nodes: nodes, Harm: &check.Harm{Gone: nodes[:1]}}, func(fault *check.Fault) {
		h.cluster.Pause(nodes[1])
		h.destroy(nodes[0])
		h.hold(fault, shortOutage)
		h.cluster.Resume(nodes[1])
	})
}

// crashBesideADeadVoter must hold no group up, since the notaries show that the disk of the voter that crashed is not old.
func (h *healingRun) crashBesideADeadVoter() {
	nodes := h.shuffled(h.leaderFirst(h.trio()))[:2]
	dead, crashed := nodes[0], nodes[1]
	h.harm(check.Fault{Kind: "destroy a voter, and crash another", Nodes: nodes[:1], Crashed: crashed, Harm: &check.Harm{Gone: nodes[:1]}}, func(fault *check.Fault) {
		h.cluster.Kill(nodes...)
		h.cluster.Wipe(dead)
		h.cluster.Restart(crashed)
		h.hold(fault, shortOutage)
	})
}

// stayAwayBesideADeadVoter stops a group until the voter that crashed is back.
func (h *healingRun) stayAwayBesideADeadVoter() {
	nodes := h.shuffled(h.leaderFirst(h.trio()))[:2]
	dead, crashed := nodes[0], nodes[1]
	h.harm(check.Fault{Kind: "destroy a voter, and keep another away", Nodes: nodes, Harm: &check.Harm{Gone: nodes[:1]}}, func(fault *check.Fault) {
		h.cluster.Kill(nodes...)
		h.cluster.Wipe(dead)
		h.hold(fault, shortOutage)
		h.cluster.Restart(crashed)
	})
}

// holdUntilNamed makes a fault last until `status` says that a group waits for the node, or the time for that is up.
func (h *healingRun) holdUntilNamed(fault *check.Fault, node string) {
	for deadline := time.Now().Add(check.ProbeRetryBudget); time.Now().Before(deadline); time.Sleep(surveyPoll) {
		s := &check.Survey{Start: h.Now()}
		s.Status, _ = h.surveyor.Status(h.t.Context()) // No answer names no one.
		if h.file(s); s.NamesWaitFor(node) {
			break
		}
	}
	fault.Until = h.Now()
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
	h.harm(check.Fault{Kind: "drain " + leaver + ", crash another, and remove it", Nodes: []string{crashed}, Harm: &check.Harm{Gone: nodes[:1]}}, func(fault *check.Fault) {
		h.must(h.patient.DrainNode(h.t.Context(), leaver))
		h.cluster.Kill(crashed)
		h.cluster.Restart(crashed)
		defer h.keepProbing()()
		harness.Eventually(h.t, "the drain of "+leaver, func() error {
			drain, err := h.patient.GetDrain(h.t.Context(), leaver)
			if err == nil && !drain.Drained {
				time.Sleep(check.RestPoll) // Each question makes every namespace scan its packs.
				err = fmt.Errorf("%+v", drain)
			}
			return err
		})
		fault.Harm.Drained = h.Now()
		h.remove(leaver)
		h.cluster.AwaitEnd(leaver)
		h.cluster.Wipe(leaver)
	})
}

// restartInTurn stops and starts each replica of a group as soon as the cluster says that it can be spared.
func (h *healingRun) restartInTurn() {
	nodes := h.leaderFirst(h.trio())
	h.harm(check.Fault{Kind: "restart in turn", Nodes: nodes}, func(*check.Fault) {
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
			h.probe(check.Fault{})
			h.cluster.Restart(node)
		}
	})
}

const probeRest = 20 * time.Millisecond

// keepProbing writes and lists every namespace without a break, until the function that it returns is called. No call may fail.
func (h *healingRun) keepProbing() (stop func()) {
	var probes sync.WaitGroup
	stopped, d := make(chan struct{}), check.ClientDoor{Client: h.cluster.Client(h.cluster.Running()...)}
	for _, rec := range h.recorders {
		random := h.fork()
		probes.Go(func() {
			for pause(random, stopped, probeRest) {
				ctx, cancel := context.WithTimeout(h.t.Context(), check.ClientBound+time.Second)
				rec.Put(ctx, d, "probe", check.Content{Seed: random.Uint64(), Size: 100}, check.ExpectSuccess)
				rec.Read(ctx, d, check.Call{Path: "probe", Expect: check.ExpectSuccess})
				cancel()
			}
		})
	}
	return func() {
		close(stopped)
		probes.Wait()
	}
}
