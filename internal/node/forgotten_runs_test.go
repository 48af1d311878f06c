package node_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/membership"
	"github.com/tidewater-imaging/varve/internal/node"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func (o *outage) cutOff(names ...string) {
	o.sever(func(a, _ string) bool { return slices.Contains(names, a) })
}

// stopSeen is a clean stop that the other nodes see.
func (o *outage) stopSeen(name string) node.Config {
	o.t.Helper()
	must(o.t, o.nodes[name].stop())
	return o.nodes[name].Config
}

// runUntilOpen returns once the node's parts are open.
func (o *outage) runUntilOpen(disk node.Config) {
	o.t.Helper()
	o.run(disk)
	o.await("the node has opened its replicas", func() bool {
		return o.mapAt(o.nodes[disk.Name]).NodeNamed(disk.Name) != nil
	})
}

func (o *outage) nonVoters() []string {
	return slices.DeleteFunc(o.everyone(), func(name string) bool { return slices.Contains(o.voters, name) })
}

func TestAVoterThatJoinedAfterAnotherRunDoesNotAcquitAnImageFromBeforeIt(t *testing.T) {
	// A victim that was marked down would lose its seat in the place of the node that drains.
	o := newOutageWith(t, "abcabca", 2*patience)
	keeper, victim, old := o.voters[0], o.voters[1], o.voters[2]
	disk := o.stopSeen(victim)
	image := copyOf(disk)
	unseen := func(a, b string) bool { return a == victim && b != keeper && b != old }
	before := o.lastRun(old, victim)
	o.sever(unseen)
	o.run(disk)
	o.await("its fellows have recorded the run", func() bool {
		run := o.lastRun(old, victim)
		return run != 0 && run != before && run == o.lastRun(keeper, victim)
	})
	o.commit(victim)
	o.sever(func(a, b string) bool { return unseen(a, b) || a == keeper && b == old })
	o.commit(victim)

	o.cutOff(victim)
	c, fresh := o.client(o.nodes[keeper]), ""
	o.await("the drain begins", func() bool { return c.DrainNode(t.Context(), old) == nil })
	o.await("another node has taken the seat", func() bool {
		ns, _ := c.GetNamespace(t.Context(), "tiles")
		others := slices.DeleteFunc(slices.Clone(ns.Replicas), func(name string) bool { return name == keeper || name == victim })
		if len(ns.Replicas) == 3 && len(others) == 1 && others[0] != old {
			fresh = others[0]
		}
		return fresh != ""
	})
	o.commit(keeper)
	o.sever(func(a, b string) bool { return unseen(a, b) || a == fresh })
	o.commit(keeper)
	o.cutOff(keeper, victim, old, fresh)
	o.stopSeen(victim)
	o.cutOff(keeper, old)
	o.run(image)
	o.expectNoAnswer(fresh)
}

func TestAWitnessThatLostItsLedgerAndThenRestartedCleanlyDoesNotProveAnOldImage(t *testing.T) {
	o := newOutageWith(t, "abca", 2*patience)
	keeper, victim, laggard, witness := o.voters[0], o.voters[1], o.voters[2], o.nonVoters()[0]
	disk := o.stopSeen(victim)
	image := copyOf(disk)
	o.cutOff(laggard)
	o.run(disk)
	o.commit(keeper)
	o.stopSeen(victim)
	rotten := o.stopSeen(witness)
	o.rot(&process{Config: rotten}, "ledger")
	o.runUntilOpen(rotten)
	o.runUntilOpen(o.stopSeen(witness))
	o.cutOff(keeper)
	o.run(image)
	o.expectNoAnswer(laggard)
}

func TestTwoImagesFromTheSameBackupOfAStoppedClusterLoseNoCommit(t *testing.T) {
	o := newOutage(t, "abca")
	keeper, victim, laggard, witness := o.voters[0], o.voters[1], o.voters[2], o.nonVoters()[0]
	disks := o.end(false, o.everyone()...)
	backup := []node.Config{copyOf(*diskOf(disks, victim)), copyOf(*diskOf(disks, witness)), *diskOf(disks, laggard)}
	o.run(*diskOf(disks, keeper), *diskOf(disks, victim), *diskOf(disks, witness))
	// If these three go on, the laggard cannot tell that the backup is old.
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
	defer cancel()
	for c := o.client(o.nodes[keeper]); ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if _, err := c.GetNamespace(ctx, "tiles"); err == nil {
			o.commit(keeper)
			break
		}
	}
	o.end(false, victim, witness)
	o.cutOff(keeper)
	o.run(backup...)
	o.expectNoAnswer(laggard)
}

func TestAReplicaThatWasAcquittedGoesOnProbationWhenALateAnswerShowsAnotherRun(t *testing.T) {
	// No witness may be taken for down by mistake, but status names a wait only once the voter is.
	o := newOutageWith(t, "abcabca", patience/5)
	away, victim := o.voters[0], o.voters[1]
	// A run that reaches no watcher, or one of many, leaves no mark that would make the other disk unfit.
	m, late := o.mapAt(o.nodes[victim]), o.nonVoters()[0]
	for _, name := range o.nonVoters() {
		if !slices.ContainsFunc(membership.Watchers(m, m.NodeNamed(victim).Id), func(n *clusterpb.Node) bool { return n.Name == name }) {
			late = name
		}
	}
	o.await("it has recorded the first run", func() bool { return o.lastRun(late, victim) != 0 })
	disk, before := o.stopSeen(victim), o.lastRun(late, victim)
	o.sever(func(a, b string) bool { return a == victim && b != late })
	o.run(copyOf(disk))
	o.await("it has recorded the other", func() bool { return !slices.Contains([]uint64{0, before}, o.lastRun(late, victim)) })
	o.stopSeen(victim)

	o.sever(func(a, b string) bool { return a == away || a == victim && b == late })
	o.run(disk)
	o.commit(victim)
	if _, metrics := o.request("GET", o.nodes[victim], "/metrics"); !strings.Contains(metrics, "\nvarve_start_standing 1\n") {
		t.Fatal("the start is not proven")
	}
	o.cutOff(away)
	o.awaitNamedWait("tiles")
	o.expectNoAnswer(victim)
	o.heal()
	o.commit(victim)
}
