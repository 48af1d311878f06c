package promises

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/check"
	"github.com/tidewater-imaging/varve/test/harness"
)

// stopTimers are the healing runs', but a voter that is merely away keeps its seat, however long a step takes.
const stopTimers = healingTimers + " --replace-after 1h"

// relapse is a group, and images that were taken of two of its voters at a clean stop.
type relapse struct {
	rec    *check.Recorder
	voters []string
	images []harness.Image
}

// It runs beside the two runs that heal.
func TestPromisesHoldWhileNodesStopCleanly(t *testing.T) {
	if *recordFlag != "" {
		return // The first test judges a record of any kind.
	}
	t.Parallel()
	cluster := harness.Start(t, harness.Options{ServeArgs: strings.Fields(stopTimers + " " + *serveFlag)})
	cluster.Tap()
	h := &healingRun{run: runOn(t, *seedFlag, cluster), peer: cluster.Peer(), surveyor: cluster.ClientWith(client.Config{RetryBudget: time.Second})}
	jobs := max(2, *jobsFlag/6)
	h.startLoad(jobs)
	stopWatching := h.startWatching()
	defer stopWatching()
	time.Sleep(calm)
	var old relapse
	for _, fault := range []func(){
		h.stopAllAndWipe, h.restartBesideAnAbsentVoter, func() { h.leaveTwoVotersAway(false) }, func() { h.leaveTwoVotersAway(true) },
		h.stopAllAndRemove, func() { old = h.stopAllAndReturnLate() },
	} {
		// After a fault that did not heal, another would go beyond what is promised.
		if !t.Failed() {
			h.addKeepsake()
			h.syncClocks()
			fault()
		}
	}
	newest, _ := h.addKeepsake()
	h.stopLoad()
	t.Logf("at %.1f s: wait for re-coding, and for the garbage to go", h.Now().Seconds())
	h.awaitRecoding()
	stopWatching()
	h.awaitCollection()
	t.Logf("at %.1f s: read back", h.Now().Seconds())
	if h.readBack(); !t.Failed() {
		h.stopAllAndGoBack(old, newest, jobs)
	}
	judge(t, h.record)
}

// stopFloors asks only for what the run's steps bring about for certain, or many times over.
func stopFloors() check.Floors {
	return check.Floors{"versions": 100, "fresh reads": 100, "faults": 7, "faults healed": 6, "waits named": 2, "probes for refusal": 24}
}

// syncClocks keeps the IDs of single attempts from drifting into the future, since logged time stands still while a group waits.
func (h *healingRun) syncClocks() {
	for _, rec := range h.recorders {
		harness.Eventually(h.t, "the logged time of "+rec.Name, func() error {
			_, err := rec.Locate(h.t.Context(), h.cluster.Running()[0])
			return err
		})
	}
}

// restartBesideAnAbsentVoter must hold no group up, since the notaries show that the disk is not old.
func (h *healingRun) restartBesideAnAbsentVoter() {
	nodes := h.shuffled(h.leaderFirst(h.trio()))
	absent, restarted := nodes[0], nodes[1]
	h.harm(check.Fault{Kind: "stop and start " + restarted + " beside a voter that is away", Nodes: nodes[:1], Crashed: restarted}, func(fault *check.Fault) {
		h.cluster.Kill(absent)
		h.probe(check.Fault{Nodes: fault.Nodes})
		h.cluster.Stop(restarted)
		h.cluster.Restart(restarted)
		h.hold(fault, oldDiskOutage)
		h.cluster.Restart(absent)
	})
}

// leaveTwoVotersAway has a group wait, since no notaries stand in for a majority. Its last voter restarts, or all nodes do.
func (h *healingRun) leaveTwoVotersAway(all bool) {
	nodes := h.shuffled(h.leaderFirst(h.trio()))
	absent, restarted := nodes[:2], nodes[2]
	planned := check.Fault{
		Kind: "stop and start " + restarted + " beside two voters that are away", Nodes: absent, Crashed: restarted, Awaited: absent[0], Harm: &check.Harm{Waits: true},
	}
	if all {
		planned.Kind, planned.AllStopped = "stop all, and start two voters late", true
	}
	h.harm(planned, func(fault *check.Fault) {
		if all {
			h.stopAll(func() {}, absent...)
		} else {
			h.cluster.Kill(absent...)
			h.cluster.Stop(restarted)
			h.cluster.Restart(restarted)
		}
		h.hold(fault, oldDiskOutage)
		h.holdUntilNamed(fault, absent[0])
		h.cluster.Restart(absent...)
	})
}

// stopAll stops the whole cluster cleanly, and afterwards starts all nodes but those that are to stay away.
func (h *healingRun) stopAll(meanwhile func(), away ...string) {
	nodes := h.cluster.Running()
	h.cluster.Stop(nodes...)
	meanwhile()
	h.cluster.Restart(slices.DeleteFunc(nodes, func(node string) bool { return slices.Contains(away, node) })...)
}

func (h *healingRun) stopAllAndWipe() {
	wiped := h.leaderFirst(h.trio())[:1]
	h.harm(check.Fault{Kind: "stop all, and wipe a voter", Nodes: wiped, Harm: &check.Harm{Replaced: h.diskOf(wiped[0])}}, func(fault *check.Fault) {
		h.stopAll(func() { h.cluster.Wipe(wiped...) })
		h.hold(fault, 0)
	})
}

func (h *healingRun) stopAllAndRemove() {
	gone := h.shuffled(h.leaderFirst(h.trio()))[:1]
	planned := check.Fault{Kind: "stop all, and remove a voter that stays away", Nodes: gone, AllStopped: true, Harm: &check.Harm{Gone: gone}}
	h.harm(planned, func(fault *check.Fault) {
		h.stopAll(func() { h.cluster.Wipe(gone...) }, gone...)
		h.hold(fault, oldDiskOutage)
		h.remove(gone[0])
	})
}

// stopAllAndReturnLate also takes images of the two voters that return in time.
func (h *healingRun) stopAllAndReturnLate() relapse {
	old := relapse{rec: h.trio()}
	old.voters = h.shuffled(h.leaderFirst(old.rec))
	late := old.voters[2]
	planned := check.Fault{Kind: "stop all, and start a voter late", Nodes: []string{late}, AllStopped: true}
	h.harm(planned, func(fault *check.Fault) {
		h.stopAll(func() {
			old.images = []harness.Image{h.cluster.TakeImage(old.voters[0]), h.cluster.TakeImage(old.voters[1])}
		}, late)
		h.hold(fault, oldDiskOutage)
		h.cluster.Restart(late)
	})
	return old
}

// stopAllAndGoBack puts two voters of three back to their images, and cuts off the only one that has the newest commits.
// At first the two reach only each other, and then also their watchers. That is more than a group can lose, so
// it comes after the read-back, and nothing is required but that the group gives no answer.
func (h *healingRun) stopAllAndGoBack(old relapse, newest string, jobs int) {
	restored, holder := old.voters[:2], old.voters[2]
	h.syncClocks()
	// Should a seat have moved since the images, the voters of today must not answer either.
	h.seat()
	cut := slices.DeleteFunc(slices.Clone(old.rec.Replicas), func(node string) bool { return node == holder || slices.Contains(restored, node) })
	cut = append(cut, holder)
	fault := check.Fault{Kind: "stop all, put two voters back to images, and cut off the last", Nodes: slices.Concat(restored, cut), Begun: h.Now()}
	fault.Replicas, fault.Beyond = map[string][]string{}, true
	for _, rec := range h.recorders {
		fault.Replicas[rec.Name] = rec.Replicas
	}
	h.t.Logf("%s at %.1f s: %s %v", time.Now().Format("15:04:05.000"), fault.Begun.Seconds(), fault.Kind, fault.Nodes)
	var rejoin func()
	h.stopAll(func() {
		for _, image := range old.images {
			h.cluster.Restore(image)
		}
		for _, node := range cut {
			h.cutOff(node)
		}
		rejoin = h.cluster.Sever(h.t, restored, h.cluster.Names(restored...))
		fault.From = h.Now()
	})
	// The load falls on this group alone, since the heads have been read.
	stop := old.rec.StartJobs(h.t.Context(), check.Jobs{Plain: 4 * jobs})
	gateways := append(slices.Clone(old.voters), h.shuffled(slices.DeleteFunc(h.cluster.Running(), func(node string) bool { return slices.Contains(fault.Nodes, node) }))[0])
	h.probeThrough(gateways, old.rec, newest)
	rejoin()
	h.probeThrough(gateways, old.rec, newest)
	stop()
	fault.Until = h.Now()
	h.record.Faults = append(h.record.Faults, fault)
}

// probeThrough requires each gateway to refuse a write and a listing. It also asks for a file that the images lack,
// at the last version, which the one replica that has it may serve and no other may deny.
func (h *healingRun) probeThrough(gateways []string, rec *check.Recorder, newest string) {
	ctx, cancel := context.WithTimeout(h.t.Context(), check.ClientBound+time.Second)
	defer cancel()
	var probes sync.WaitGroup
	for _, endpoint := range h.cluster.Endpoints(gateways...) {
		d := check.ClientDoor{Client: h.cluster.ClientWith(client.Config{Endpoints: []string{endpoint}, RetryBudget: check.JobRetryBudget})}
		probes.Go(func() {
			rec.Put(ctx, d, "probe", check.Content{Seed: h.random.Uint64(), Size: 100}, check.ExpectRefusal)
		})
		probes.Go(func() { rec.List(ctx, d, 0, check.Call{Expect: check.ExpectRefusal}) })
		probes.Go(func() { rec.Stat(ctx, d, check.Call{Pin: rec.Head, Path: newest}) })
	}
	probes.Wait()
}
