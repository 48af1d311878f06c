package node_test

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/internal/node"
)

// newLoneOutage is a cluster of one node, as every cluster begins.
func newLoneOutage(t *testing.T, downAfter time.Duration) *outage {
	o := &outage{site: newSite(t), nodes: map[string]*process{}, voters: []string{"n1"}}
	config := blank("n1", "a")
	config.FS, config.ReplaceAfter, config.DownAfter, config.SmallCluster = disktest.New(), time.Hour, downAfter, 1
	o.run(config)
	o.await("the node listens", func() bool { return o.greet(o.nodes["n1"], "") != nil })
	var err error
	o.id, err = o.client(o.nodes["n1"]).Init(t.Context(), client.InitOptions{})
	must(t, err)
	_, err = o.client(o.nodes["n1"]).CreateNamespace(t.Context(), "tiles", client.CreateOptions{})
	must(t, err)
	o.commit("n1")
	return o
}

func (o *outage) growTo(nodes int) {
	o.t.Helper()
	for n := len(o.nodes) + 1; n <= nodes; n++ {
		config := blank(fmt.Sprint("n", n), "abc"[n-1:n], "n1:1")
		config.FS, config.ReplaceAfter, config.DownAfter, config.SmallCluster = disktest.New(), time.Hour, o.nodes["n1"].DownAfter, 1
		o.run(config)
		o.await("it has joined", func() bool { return o.mapAt(o.nodes[config.Name]).NodeNamed(config.Name) != nil })
	}
	o.await("the groups have grown", func() bool {
		m := o.mapAt(o.nodes[fmt.Sprint("n", nodes)])
		return nodes < 3 || len(m.Root()) == 3 && len(m.Namespace("tiles").GetReplicas()) == 3
	})
}

// outgrow returns an image of n1 that lacks the group's other voters and a commit of theirs, and leaves n1 stopped.
func (o *outage) outgrow() node.Config {
	o.t.Helper()
	image := o.stopSeen("n1")
	o.run(copyOf(image))
	o.growTo(3)
	o.commit("n1")
	o.await("both watchers know of the run", func() bool { return o.watchersKnow("n1") })
	o.end(true, "n1")
	return image
}

// expectNoOldHead asks until n1 has joined anew.
func (o *outage) expectNoOldHead() {
	o.t.Helper()
	c := o.client(o.nodes["n1"])
	o.await("it is a new incarnation", func() bool {
		ctx, cancel := context.WithTimeout(o.t.Context(), time.Second)
		defer cancel()
		if ns, err := c.GetNamespace(ctx, "tiles"); err == nil && ns.Head < o.head {
			o.t.Fatalf("after commit %d the head is %d", o.head, ns.Head)
		}
		return o.mapAt(o.nodes["n2"]).NodeNamed("n1").GetIncarnation() == 2
	})
	o.commit("n1")
}

func TestAnImageOfALoneNodeIsFoundOutByTheNodesThatJoinedLater(t *testing.T) {
	o := newLoneOutage(t, downAfter)
	o.run(o.outgrow())
	o.expectNoOldHead()
}

// By then it has led by itself, and its map has gone another way than theirs.
func TestAnImageOfALoneNodeThatWasCutOffIsFoundOutLate(t *testing.T) {
	o := newLoneOutage(t, downAfter)
	image := o.outgrow()
	o.cutOff("n1")
	o.run(image)
	// Nothing can tell this from a cluster of one node that has restarted.
	var head uint64
	o.await("it answers", func() bool {
		ns, err := o.client(o.nodes["n1"]).GetNamespace(t.Context(), "tiles")
		head = ns.Head
		return err == nil
	})
	knownbug.Expect(t, "07", head == o.head-1, "an image that knows of no other node, and that none can reach, gives its old head")
	for i := range o.mapAt(o.nodes["n2"]).Epoch() + 10 {
		o.await("it makes a namespace", func() bool {
			_, err := o.client(o.nodes["n1"]).CreateNamespace(t.Context(), fmt.Sprint("more", i), client.CreateOptions{})
			return err == nil || client.Code(err) == client.Conflict
		})
	}
	o.heal()
	o.await("it is a new incarnation", func() bool { return o.mapAt(o.nodes["n2"]).NodeNamed("n1").GetIncarnation() == 2 })
	o.commit("n1")
}

func TestAnImageOfALoneVoterWaitsForTheOtherNodeThatItKnows(t *testing.T) {
	o := newLoneOutage(t, 4*downAfter)
	o.growTo(2)
	image := o.outgrow()
	o.cutOff("n1")
	o.run(image)
	o.expectNoAnswer("n1")
	o.heal()
	o.expectNoOldHead()
}

func TestALoneVoterThatRestartsWhileTheOtherNodeIsAwayGoesOnWhenThatReturns(t *testing.T) {
	o := newLoneOutage(t, 4*downAfter)
	o.growTo(2)
	disks := o.end(false, "n1", "n2")
	o.run(disks[0])
	knownbug.Expect(t, "away-and-restarted", !o.answersSoon("n1"), "a lone voter that has restarted waits for a node that is no voter")
	o.run(disks[1])
	o.commit("n1")
}

func TestALoneVoterThatWaitsForANodeGoesOnOnceThatIsRemovedOrBackEmpty(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"removed", "back empty"} {
		t.Run(fate, func(t *testing.T) {
			o := newLoneOutage(t, 4*downAfter)
			o.growTo(2)
			disks := o.end(false, "n1", "n2")
			o.run(disks[0])
			o.voters = []string{"n2", "n1"}
			o.awaitNamedWait("tiles")
			if disks[1].FS = disktest.New(); fate == "back empty" {
				o.run(disks[1])
			} else {
				o.await("it is removed", func() bool {
					_, err := o.client(o.nodes["n1"]).RemoveNode(t.Context(), "n2", client.RemoveOptions{Force: true})
					return err == nil
				})
			}
			o.commit("n1")
		})
	}
}

// The node's counter lies beside that folder, and stays new.
func TestALoneVoterWhoseMetaFolderHasGoneBackGivesNoAnswer(t *testing.T) {
	o := newLoneOutage(t, downAfter)
	image := o.image("n1")
	o.commit("n1")
	// Each rise takes a second, and the third comes well after the commit.
	for range 3 {
		counter := o.counterOf("n1")
		o.await("the counter rises", func() bool { o.commit("n1"); return o.counterOf("n1") != counter })
	}
	disk := o.end(true, "n1")[0]
	must(t, disk.FS.RemoveAll("/node/meta"))
	_, err := vfs.Clone(image.FS, disk.FS, "/node/meta", "/node/meta", vfs.CloneSync)
	must(t, err)
	o.run(disk)
	o.expectNoAnswer("n1")
}

func TestALoneVoterWhoseMetaFolderLacksOnlyItsLastCommitGivesNoAnswer(t *testing.T) {
	o := newLoneOutage(t, downAfter)
	image := o.image("n1")
	o.commit("n1")
	disk := o.end(true, "n1")[0]
	must(t, disk.FS.RemoveAll("/node/meta"))
	_, err := vfs.Clone(image.FS, disk.FS, "/node/meta", "/node/meta", vfs.CloneSync)
	must(t, err)
	o.run(disk)
	o.expectNoAnswer("n1")
}

func (o *outage) counterOf(name string) string {
	_, metrics := o.request("GET", o.nodes[name], "/metrics")
	return regexp.MustCompile(`\nvarve_disk_counter \d+`).FindString(metrics)
}

func TestALoneVoterWhoseMetaFolderIsFromBeforeItsGroupGrewDoesNotLeadAlone(t *testing.T) {
	o := newLoneOutage(t, downAfter)
	image := o.image("n1")
	o.growTo(3)
	o.commit("n1")
	o.await("its map has all the voters", func() bool { return len(o.mapAt(o.nodes["n1"]).Namespace("tiles").GetReplicas()) == 3 })
	disk := o.stopSeen("n1")
	// With the record of the log's end gone too, only the map knows better.
	must(t, errors.Join(disk.FS.RemoveAll("/node/meta"), disk.FS.Remove("/node/meta.end")))
	_, err := vfs.Clone(image.FS, disk.FS, "/node/meta", "/node/meta", vfs.CloneSync)
	must(t, err)
	o.cutOff("n1")
	o.run(disk)
	o.expectNoAnswer("n1")
	o.heal()
	o.commit("n1")
}

// The one node that reaches the image is one that it has down, and that has no mark of it, as most in a large cluster have none.
func TestAnImageThatHasLedAloneGivesItsMapToNoNodeThatKnowsOfALaterRoot(t *testing.T) {
	o := newLoneOutage(t, downAfter)
	o.growTo(2)
	second := o.stopSeen("n2")
	o.await("it is marked down", func() bool { return o.mapAt(o.nodes["n1"]).NodeNamed("n2").GetDown() })
	image := o.stopSeen("n1")
	o.run(copyOf(image), second)
	o.growTo(3)
	o.commit("n1")
	o.await("both watchers know of the run", func() bool { return o.watchersKnow("n1") })
	o.end(true, "n1")
	second = o.stopSeen("n2")
	must(t, second.FS.Remove("/node/ledger"))
	o.cutOff("n1")
	o.run(image, second)
	for i := range o.mapAt(o.nodes["n3"]).Epoch() + 10 {
		o.await("it makes a namespace", func() bool {
			_, err := o.client(o.nodes["n1"]).CreateNamespace(t.Context(), fmt.Sprint("more", i), client.CreateOptions{})
			return err == nil || client.Code(err) == client.Conflict
		})
	}
	o.sever(func(a, b string) bool { return a == "n1" && b == "n3" })
	o.await("the image is found out", func() bool {
		if m := o.mapAt(o.nodes["n2"]); len(m.Namespaces()) > 1 {
			t.Fatalf("n2 has taken the image's map, with %d voters of the root", len(m.Root()))
		}
		standing := o.greet(o.nodes["n1"], "")
		return standing != nil && standing.ClusterId == ""
	})
	o.heal()
	o.await("it is a new incarnation", func() bool { return o.mapAt(o.nodes["n2"]).NodeNamed("n1").GetIncarnation() == 2 })
	o.commit("n1")
}
