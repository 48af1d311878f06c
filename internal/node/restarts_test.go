package node_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/internal/node"
)

func copyOf(disk node.Config) node.Config {
	disk.FS = disk.FS.(*disktest.FS).PowerLoss(0, 1)
	return disk
}

func diskOf(disks []node.Config, name string) *node.Config {
	return &disks[slices.IndexFunc(disks, func(disk node.Config) bool { return disk.Name == name })]
}

// sever cuts, both ways, the links for which `cut` holds either way.
func (o *outage) sever(cut func(a, b string) bool) {
	o.partition(func(from, to string) bool {
		a, b := strings.TrimSuffix(from, ":1"), strings.TrimSuffix(to, ":1")
		return a != b && (cut(a, b) || cut(b, a))
	})
}

// commitUnseen starts the disks with the victim cut off from all but its group. It then has commits made that only
// the keeper shares with the victim. The victim ends, and the keeper is left cut off.
func (o *outage) commitUnseen(keeper, victim, laggard string, disks ...node.Config) {
	o.t.Helper()
	unseen := func(a, b string) bool { return a == victim && b != keeper && b != laggard }
	o.sever(unseen)
	o.run(disks...)
	o.commit(victim)
	// The other two may have made that commit, and the keeper could not recover once it is cut off from their leader.
	o.awaitRecovered(o.nodes[keeper])
	o.sever(func(a, b string) bool { return unseen(a, b) || a == keeper && b == laggard })
	o.commit(victim)
	o.sever(func(a, b string) bool { return unseen(a, b) || a == laggard })
	o.commit(victim)
	o.commit(victim)
	o.sever(func(a, _ string) bool { return a == keeper || a == victim })
	must(o.t, o.nodes[victim].stop())
	o.sever(func(a, _ string) bool { return a == keeper })
}

func TestAClusterThatStoppedCleanlyWaitsForANodeThatNeverReturnsUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	for _, zones := range []string{"abca", "abcab"} {
		t.Run(zones, func(t *testing.T) {
			o := newOutage(t, zones)
			o.run(o.end(false, o.everyone()...)[1:]...)
			o.expectWait("tiles")
			c := o.client(o.nodes[o.voters[1]])
			_, err := c.RemoveNode(t.Context(), o.voters[0], client.RemoveOptions{})
			must(t, err)
			o.commit(o.voters[1])
			o.await("the root answers", func() bool {
				status, _ := c.Status(t.Context())
				return status.RootLeader != ""
			})
		})
	}
}

func TestOfThreeNodesThatStoppedCleanlyTwoWaitForTheThirdAndSayWhy(t *testing.T) {
	o := newOutage(t, "abc")
	disks := o.end(false, o.everyone()...)
	o.run(disks[1:]...)
	o.expectWait("tiles")
	status, err := o.client(o.nodes[o.voters[1]]).Status(t.Context())
	must(t, err)
	if !slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return strings.Contains(p.Message, "may be older than it looks") }) {
		t.Errorf("the problems are %v", status.Problems)
	}
	o.run(disks[0])
	o.commit(o.voters[0])
}

func TestAnImageOfACleanStopDoesNotHideARunThatOnlyItsGroupSaw(t *testing.T) {
	t.Parallel()
	for _, zones := range []string{"abc", "abcabca"} {
		t.Run(zones, func(t *testing.T) {
			o := newOutage(t, zones)
			keeper, victim, laggard := o.voters[0], o.voters[1], o.voters[2]
			disks := o.end(false, o.everyone()...)
			image := copyOf(*diskOf(disks, victim))
			o.commitUnseen(keeper, victim, laggard, disks...)
			o.run(image)
			o.expectNoAnswer(laggard)
			o.heal()
			o.commit(laggard)
		})
	}
}

func TestADiskThatStoppedCleanlyDoesNotHideARunFromAnOlderImageThatOnlyItsGroupSaw(t *testing.T) {
	o := newOutage(t, "abcabca")
	keeper, victim, laggard := o.voters[0], o.voters[1], o.voters[2]
	// The group does not hear of the stop, and so has nothing against the image.
	o.sever(func(a, b string) bool { return a == victim && (b == keeper || b == laggard) })
	image, stopped := o.image(victim), o.nodes[victim].Config
	must(t, o.nodes[victim].stop())
	o.commitUnseen(keeper, victim, laggard, image)
	o.run(stopped)
	o.expectNoAnswer(laggard)
	o.heal()
	o.commit(laggard)
}

func (o *outage) cutOff(names ...string) {
	o.sever(func(a, _ string) bool { return slices.Contains(names, a) })
}

// stopSeen is a clean stop that the other nodes see.
func (o *outage) stopSeen(name string) node.Config {
	o.t.Helper()
	must(o.t, o.nodes[name].stop())
	return o.nodes[name].Config
}

func (o *outage) nonVoters() []string {
	return slices.DeleteFunc(o.everyone(), func(name string) bool { return slices.Contains(o.voters, name) })
}

func TestAVoterThatJoinedAfterAnotherRunDoesNotGoOnWithAnImageFromBeforeIt(t *testing.T) {
	// A victim that was marked down would lose its replica in the place of the node that drains.
	o := newOutageWith(t, "abcabca", 2*patience)
	keeper, victim, old := o.voters[0], o.voters[1], o.voters[2]
	disk := o.stopSeen(victim)
	image := copyOf(disk)
	unseen := func(a, b string) bool { return a == victim && b != keeper && b != old }
	o.sever(unseen)
	o.run(disk)
	o.commit(victim)
	// The next commit needs the victim's replica to have recovered. Its replica of the root need not: that one rightly
	// waits unless the root's leader is one of the two nodes in its reach.
	o.sever(func(a, b string) bool { return unseen(a, b) || a == keeper && b == old })
	o.commit(victim)

	o.cutOff(victim)
	c, fresh := o.client(o.nodes[keeper]), ""
	o.await("the drain begins", func() bool { return c.DrainNode(t.Context(), old) == nil })
	o.await("another node has taken the replica", func() bool {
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

func TestWithAVoterAwayACleanRestartWaitsUntilItReturns(t *testing.T) {
	o := newOutage(t, "abcab")
	away := o.end(true, o.voters[0])[0]
	o.commit(o.voters[1])
	o.run(o.stopSeen(o.voters[1]))
	o.expectWait("tiles")
	o.run(away)
	o.commit(o.voters[1])
}

func TestAStoreIsCheckedAfterACleanRestartToo(t *testing.T) {
	o := newOutage(t, "abc")
	o.run(o.stopSeen("n3"))
	o.await("the namespaces are told to check it", func() bool { return o.mapAt(o.nodes["n1"]).NodeNamed("n3").GetCrashes() > 0 })
}
