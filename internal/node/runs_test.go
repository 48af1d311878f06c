package node_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/node"
	"github.com/tidewater-imaging/varve/internal/tables/disktest"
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
	o.sever(func(a, b string) bool { return unseen(a, b) || a == keeper && b == laggard })
	o.commit(victim)
	o.sever(func(a, b string) bool { return unseen(a, b) || a == laggard })
	o.commit(victim)
	o.commit(victim)
	o.sever(func(a, _ string) bool { return a == keeper || a == victim })
	must(o.t, o.nodes[victim].stop())
	o.sever(func(a, _ string) bool { return a == keeper })
}

func TestThreeNodesThatStoppedCleanlyNeedNoOperatorToDoWithoutOneDisk(t *testing.T) {
	t.Parallel()
	for name, lose := range lostDisks() {
		t.Run(name, func(t *testing.T) {
			o := newOutage(t, "abc")
			disks := o.end(false, o.everyone()...)
			lose(o, &disks[0])
			o.run(disks...)
			o.commit(o.voters[0])
		})
	}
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

// Were two let go on, the third could not tell a clean stop from one that the other has since been put back to.
func TestOfThreeNodesThatStoppedCleanlyTwoWaitForTheThirdAndSayWhy(t *testing.T) {
	o := newOutage(t, "abc")
	disks := o.end(false, o.everyone()...)
	o.run(disks[1:]...)
	o.expectWait("tiles")
	status, err := o.client(o.nodes[o.voters[1]]).Status(t.Context())
	must(t, err)
	if !slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return strings.Contains(p.Message, "since a clean stop") }) {
		t.Errorf("the problems are %v", status.Problems)
	}
	o.run(disks[0])
	o.commit(o.voters[0])
}

func TestAnImageOfACleanStopDoesNotHideARunThatOnlyItsGroupSaw(t *testing.T) {
	t.Parallel()
	for _, zones := range []string{"abc", "abcabca"} {
		for _, fate := range []string{"wiped", "cut off"} {
			t.Run(zones+", the keeper "+fate, func(t *testing.T) {
				o := newOutage(t, zones)
				keeper, victim, laggard := o.voters[0], o.voters[1], o.voters[2]
				disks := o.end(false, o.everyone()...)
				image := copyOf(*diskOf(disks, victim))
				o.commitUnseen(keeper, victim, laggard, disks...)
				if fate == "wiped" {
					blank := o.end(true, keeper)[0]
					blank.FS = disktest.New()
					o.run(blank)
				}
				o.run(image)
				if o.expectNoAnswer(laggard); fate == "cut off" {
					o.heal()
					o.commit(laggard)
				}
			})
		}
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

func (o *outage) awaitProven(name string) {
	o.t.Helper()
	o.await(name+" is proven", func() bool {
		_, metrics := o.request("GET", o.nodes[name], "/metrics")
		return strings.Contains(metrics, "\nvarve_start_standing 1\n")
	})
}

// Only the root could mark the late voter up, and the root waits for its proof to be heard.
func TestTheRootHearsTheLateProofOfAVoterThatItHasMarkedDown(t *testing.T) {
	o := newOutageWith(t, "abcabcabcabc", 3*time.Second)
	root, _ := o.byRoot(slices.Collect(maps.Values(o.nodes)))
	early, late, steady, x, y := root[0].Name, root[1].Name, root[2].Name, root[3].Name, root[4].Name
	disk := o.stopSeen(late)
	for _, name := range []string{early, steady} {
		o.await("it is marked down", func() bool { return o.mapAt(o.nodes[name]).NodeNamed(late).GetDown() })
	}
	o.cutOff(x, y)
	o.run(o.stopSeen(early))
	o.awaitProven(early)
	before := o.lastRun(late, early)
	o.sever(func(a, b string) bool { return a == x || a == y || a == late && b != early && b != steady })
	o.run(disk)
	o.await("it has recorded the other's run", func() bool { return o.lastRun(late, early) != before })
	o.cutOff(x, y)
	o.awaitProven(late)
	o.await("the root marks it up", func() bool { return !o.mapAt(o.nodes[steady]).NodeNamed(late).GetDown() })
}
