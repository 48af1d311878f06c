package node_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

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

func TestAfterAPowerCutEveryGroupGoesOnWithoutANodeThatNeverReturns(t *testing.T) {
	t.Parallel()
	for _, zones := range []string{"abcabcab", "abcabcabc"} {
		t.Run(zones, func(t *testing.T) {
			o := newOutage(t, zones)
			o.commit(o.voters[0])
			o.awaitRootCommit(o.voters[0], "earlier")
			o.run(o.end(true, o.everyone()...)[1:]...)
			o.commit(o.voters[1])
			o.awaitRootCommit(o.voters[1], "later")
		})
	}
}

// The node that is away may be the only one of three that still has a commit.
func TestAfterAPowerCutASmallClusterWaitsForANodeUntilItReturnsOrIsRemoved(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		zones          string
		votes, returns bool
	}{{"abcd", true, false}, {"abca", false, true}, {"abcab", true, true}, {"abcabc", false, false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			o := newOutage(t, c.zones)
			o.awaitRootCommit(o.voters[0], "earlier")
			away, via := o.nonVoters()[0], o.voters[1]
			if c.votes {
				away = o.voters[0]
			}
			disks := o.end(true, o.everyone()...)
			o.run(slices.DeleteFunc(slices.Clone(disks), func(disk node.Config) bool { return disk.Name == away })...)
			o.expectNoAnswer(via)
			o.awaitWaitFor("tiles", away)
			if c.returns {
				o.run(*diskOf(disks, away))
			} else {
				_, err := o.client(o.nodes[via]).RemoveNode(t.Context(), away, client.RemoveOptions{})
				must(t, err)
			}
			o.commit(via)
			o.awaitRootCommit(via, "later")
		})
	}
}

func TestTwoOldVotersLoseNoCommitThatAllThreeTook(t *testing.T) {
	o := newOutage(t, "abcabcab")
	images := []node.Config{o.image(o.voters[1]), o.image(o.voters[2])}
	o.commit(o.voters[0])
	disks := o.end(true, o.voters...)
	o.run(images...)
	o.expectNoAnswer(o.nonVoters()[0])
	// If the images have counted further meanwhile, it is the newer disks that seem old.
	o.end(true, o.voters[1:]...)
	o.run(disks...)
	o.commit(o.voters[0])
}

func TestTwoImagesFromTheSameBackupOfAStoppedClusterLoseNoCommit(t *testing.T) {
	o := newOutage(t, "abcabcab")
	keeper, victim, laggard, notary := o.voters[0], o.voters[1], o.voters[2], o.nonVoters()[0]
	disks := o.end(false, o.everyone()...)
	backup := []node.Config{copyOf(*diskOf(disks, victim)), copyOf(*diskOf(disks, notary)), *diskOf(disks, laggard)}
	o.run(slices.DeleteFunc(disks, func(disk node.Config) bool { return disk.Name == laggard })...)
	o.commit(keeper)
	o.end(false, victim, notary)
	o.cutOff(keeper)
	o.run(backup...)
	o.expectNoAnswer(laggard)
}

func (o *outage) awaitRootCommit(via, namespace string) {
	o.t.Helper()
	o.await("the root commits", func() bool {
		_, err := o.client(o.nodes[via]).CreateNamespace(o.t.Context(), namespace, copiesOn(2))
		return err == nil || client.Code(err) == client.Conflict
	})
}

func TestWithoutNotariesAClusterThatStoppedWaitsForANodeThatNeverReturnsUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	for _, zones := range []string{"abca", "abcab"} {
		t.Run(zones, func(t *testing.T) {
			o := newOutage(t, zones)
			o.run(jamNotaries(o.end(false, o.everyone()...))[1:]...)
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
	o := newOutageWith(t, "abcabca", 2*timeout)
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

func TestImagesOfAVoterAndOfANotaryLoseNoCommit(t *testing.T) {
	t.Parallel()
	for _, zones := range []string{"abcd", "abcabc"} {
		t.Run(zones, func(t *testing.T) {
			o := newOutage(t, zones)
			o.goBackToImagesOfAVoterAnd(o.nonVoters()[0])
			o.expectNoAnswer(o.voters[2])
		})
	}
}

// goBackToImagesOfAVoterAnd has the third voter away for a commit, which the second then forgets. The first is left cut off.
func (o *outage) goBackToImagesOfAVoterAnd(notary string) {
	keeper, victim := o.voters[0], o.voters[1]
	disks := append(o.end(false, o.voters[2]), o.image(victim), o.image(notary))
	o.commit(keeper)
	o.end(false, victim, notary)
	o.cutOff(keeper)
	o.run(disks...)
}

func TestWithAVoterAwayAnotherRestartsAndTheGroupGoesOn(t *testing.T) {
	t.Parallel()
	for _, zones := range []string{"abcab", "abcabcab"} {
		t.Run(zones, func(t *testing.T) {
			o := newOutage(t, zones)
			away := o.end(true, o.voters[0])[0]
			if len(zones) < 8 {
				o.awaitLeftOut(o.voters[0])
			}
			o.commit(o.voters[1])
			o.run(o.stopSeen(o.voters[1]))
			o.commit(o.voters[1])
			o.run(away)
			o.commit(o.voters[0])
		})
	}
}

func TestAStoreIsCheckedAfterACleanRestartToo(t *testing.T) {
	o := newOutage(t, "abc")
	o.run(o.stopSeen("n3"))
	o.await("the namespaces are told to check it", func() bool { return o.mapAt(o.nodes["n1"]).NodeNamed("n3").GetCrashes() > 0 })
}

func TestOkToStopRefusesAVoterTogetherWithItsGroupsNotaries(t *testing.T) {
	o := newOutage(t, "abcab")
	o.awaitNotaries("n1", o.nonVoters())
	objects := func(names ...string) bool {
		var reasons []string
		o.await("it answers", func() bool {
			answer, err := o.client(o.nodes[o.voters[1]]).OkToStop(t.Context(), names...)
			reasons = answer.Reasons
			return err == nil
		})
		return slices.ContainsFunc(reasons, func(why string) bool { return strings.Contains(why, "notaries") && strings.Contains(why, "tiles") })
	}
	o.await("a voter and both notaries are too many", func() bool { return objects(append(o.nonVoters(), o.voters[0])...) })
	if objects(o.nonVoters()[0], o.voters[0]) {
		t.Error("one notary of two is enough")
	}
}

// No node restarts, so no replica is in recovery.
func TestAGroupThatLacksAVoterAndItsNotariesSaysSoAndGoesOnOnceTheVoterIsRemoved(t *testing.T) {
	o := newOutage(t, "abcab")
	// An idle group that kept its leader would have no cause to try its notaries.
	leader := slices.Index(o.voters, o.leaderOfTiles(o.client(o.nodes["n1"]), slices.Collect(maps.Values(o.nodes))).Name)
	o.voters[0], o.voters[leader] = o.voters[leader], o.voters[0]
	for _, p := range o.nodes {
		jamNotaries([]node.Config{p.Config})
	}
	o.end(true, o.voters[0])
	o.awaitNamedWait("tiles")
	o.await("the voter is removed", func() bool {
		_, err := o.client(o.nodes[o.voters[1]]).RemoveNode(t.Context(), o.voters[0], client.RemoveOptions{})
		return err == nil
	})
	o.commit(o.voters[1])
}
