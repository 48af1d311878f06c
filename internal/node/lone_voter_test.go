package node_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/internal/node"
)

// newLoneOutage is a cluster of one node, as every cluster begins.
func newLoneOutage(t *testing.T, downAfter time.Duration) *outage {
	return newOneNode(t, downAfter, false)
}

// newSingleVoter is one that is set to stay on one voter.
func newSingleVoter(t *testing.T, downAfter time.Duration) *outage {
	return newOneNode(t, downAfter, true)
}

func newOneNode(t *testing.T, downAfter time.Duration, singleVoter bool) *outage {
	o := &outage{site: newSite(t), nodes: map[string]*process{}, voters: []string{"n1"}}
	config := blank("n1", "a", "n1:1", "n2:1")
	config.FS, config.ReplaceAfter, config.DownAfter, config.SmallCluster = disktest.New(), time.Hour, downAfter, 1
	config.SingleVoter = singleVoter
	o.run(config)
	o.await("the node listens", func() bool { return o.greet(o.nodes["n1"], "") != nil })
	o.initAt(o.nodes["n1"], client.InitOptions{Force: true})
	_, err := o.client(o.nodes["n1"]).CreateNamespace(t.Context(), "tiles", client.CreateOptions{})
	must(t, err)
	o.commit("n1")
	return o
}

func (o *outage) joinUpTo(nodes int) {
	o.t.Helper()
	for n := len(o.nodes) + 1; n <= nodes; n++ {
		config := blank(fmt.Sprint("n", n), "abc"[n-1:n], "n1:1")
		config.FS, config.ReplaceAfter, config.DownAfter, config.SmallCluster = disktest.New(), time.Hour, o.nodes["n1"].DownAfter, 1
		config.SingleVoter = o.nodes["n1"].SingleVoter
		o.run(config)
		o.await("it has joined", func() bool { return o.mapAt(o.nodes[config.Name]).NodeNamed(config.Name) != nil })
	}
}

func (o *outage) growTo(nodes int) {
	o.t.Helper()
	o.joinUpTo(nodes)
	o.await("the groups have grown", func() bool {
		m := o.mapAt(o.nodes[fmt.Sprint("n", nodes)])
		return nodes < 3 || len(m.Root()) == 3 && len(m.Namespace("tiles").GetReplicas()) == 3
	})
}

// outgrow returns an image of n1 that lacks the group's other voters and a commit of theirs, and leaves n1 stopped.
func (o *outage) outgrow() node.Config {
	o.t.Helper()
	image := o.stopSeen("n1")
	founder := copyOf(image)
	founder.SingleVoter = true
	o.run(founder)
	o.joinUpTo(3)
	for _, disk := range o.end(false, "n1", "n2", "n3") {
		disk.SingleVoter = false
		o.run(disk)
	}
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

// outrun has an image of n1 that leads alone change its map until the epoch is far beyond the cluster's.
func (o *outage) outrun(real string) {
	o.t.Helper()
	for i := range o.mapAt(o.nodes[real]).Epoch() + 10 {
		o.await("it makes a namespace", func() bool {
			_, err := o.client(o.nodes["n1"]).CreateNamespace(o.t.Context(), fmt.Sprint("more", i), client.CreateOptions{})
			return err == nil || client.Code(err) == client.Conflict
		})
	}
}

// wantRefusedAsLone waits until a node says why it does not serve. It fails the test at any answer.
func (o *outage) wantRefusedAsLone(via string) {
	o.t.Helper()
	for method, request := range map[string]string{
		"ListNamespaces":  `{}`,
		"CreateNamespace": `{"name": "other"}`,
		"GetNamespace":    `{"name": "tiles"}`,
		"Stat":            `{"namespace": "tiles", "ref": "v1", "path": "1"}`,
		"Commit":          `{"namespace": "tiles", "changes": [{"path": "lost", "put": {}}]}`,
	} {
		o.await(via+" refuses "+method+" and names the setting", func() bool {
			response, err := (&http.Client{Transport: o.transport()}).Post("http://"+via+":1/v1/"+method, "application/json", strings.NewReader(request))
			if err != nil {
				return false
			}
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			if response.StatusCode < http.StatusInternalServerError {
				o.t.Fatalf("%s answers %s with %s", via, method, body)
			}
			return strings.Contains(string(body), "--single-voter")
		})
	}
}

// Two empty nodes on its side of the cut would let it grow a second time.
func TestAnImageOfALoneNodeThatIsCutOffServesNobodyAndAdmitsNobody(t *testing.T) {
	t.Parallel()
	for why, join := range map[string][]string{"does not answer": {"n1:1", "n2:1", "n3:1"}, "names no other": {"n1:1"}} {
		t.Run(why, func(t *testing.T) {
			o := newLoneOutage(t, downAfter)
			image := o.outgrow()
			image.Join = join
			o.sever(func(a, b string) bool { return a == "n1" && (b == "n2" || b == "n3") })
			o.run(image)
			for _, empty := range []*process{o.start(blank("n4", "b", "n1:1")), o.start(blank("n5", "c", "n1:1"))} {
				o.await("an empty node is told why it cannot join", func() bool {
					_, body := o.request("GET", empty, "/readyz")
					return strings.Contains(body, why)
				})
			}
			o.wantRefusedAsLone("n1")
			o.heal()
			o.expectNoOldHead()
		})
	}
}

func TestAFounderThatRestartsBeforeAnyHasJoinedAdmitsTheDisksThatWereWaiting(t *testing.T) {
	s := newSite(t)
	s.partition(func(_, to string) bool { return to == "n1:1" })
	var nodes []*process
	for i, zone := range "abc" {
		nodes = append(nodes, s.start(blank(fmt.Sprint("n", i+1), string(zone), "n1:1", "n2:1", "n3:1")))
		s.await("the node listens", func() bool { return s.greet(nodes[i], "") != nil })
	}
	s.initAt(nodes[0], client.InitOptions{})
	must(t, nodes[0].stop())
	s.heal()
	nodes[0] = s.start(nodes[0].Config)
	s.awaitSettled(nodes)
}

// The setting says what is not so. The image then serves, and its map goes another way than the cluster's.
func TestAnImageThatIsWronglySetToBeTheSingleVoterIsFoundOutAndHarmsNoOtherNode(t *testing.T) {
	o := newLoneOutage(t, downAfter)
	image := o.outgrow()
	image.SingleVoter = true
	o.cutOff("n1")
	o.run(image)
	o.outrun("n2")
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

func TestALoneVoterThatHasRestartedServesThroughNoGatewayUntilItHasGrown(t *testing.T) {
	o := newLoneOutage(t, downAfter)
	o.growTo(2)
	o.run(o.end(true, "n1", "n2")...)
	o.wantRefusedAsLone("n1")
	o.wantRefusedAsLone("n2")
	o.growTo(3)
	o.commit("n2")
}

func TestASingleVoterServesAfterARestartAndGrowsOnlyOnceThatSettingHasGone(t *testing.T) {
	o := newSingleVoter(t, downAfter)
	o.joinUpTo(3)
	o.awaitSettled(slices.Collect(maps.Values(o.nodes)))
	o.run(o.end(true, "n1")...)
	o.commit("n3")
	o.awaitSettled(slices.Collect(maps.Values(o.nodes)))
	m := o.mapAt(o.nodes["n1"])
	for group, replicaSet := range m.ReplicaSets {
		if replicaSet.Generation != cluster.FirstGeneration {
			t.Fatalf("group %x has had other replicas: %v", group, replicaSet)
		}
	}
	for _, disk := range o.end(false, "n1", "n2", "n3") {
		disk.SingleVoter = false
		o.run(disk)
	}
	o.growTo(3)
	o.commit("n1")
}

func TestASingleVoterThatRestartsWhileTheOtherNodeIsAwayGoesOnWhateverBecomesOfThat(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"back", "back empty", "removed"} {
		t.Run(fate, func(t *testing.T) {
			o := newSingleVoter(t, 4*downAfter)
			o.growTo(2)
			disks := o.end(false, "n1", "n2")
			o.run(disks[0])
			o.commit("n1")
			switch fate {
			case "back empty":
				disks[1].FS = disktest.New()
				fallthrough
			case "back":
				o.run(disks[1])
				o.commit("n2")
			case "removed":
				o.await("it is removed", func() bool {
					_, err := o.client(o.nodes["n1"]).RemoveNode(t.Context(), "n2", client.RemoveOptions{Force: true})
					return err == nil
				})
			}
			o.commit("n1")
		})
	}
}

// Without its ledger, no watcher can tell that the original is behind.
func TestOnThreeMachinesASingleVoterGivesNoAnswerWithoutTheCommitsOfItsCopy(t *testing.T) {
	o := newSingleVoter(t, downAfter)
	o.joinUpTo(3)
	o.awaitSettled(slices.Collect(maps.Values(o.nodes)))
	o.awaitNamings(slices.Collect(maps.Values(o.nodes)))
	original := o.stopSeen("n1")
	o.run(copyOf(original))
	o.commit("n1")
	o.end(true, "n1")
	must(t, original.FS.Remove("/node/ledger"))
	o.run(original)
	o.expectNoAnswer("n1")
}

func TestOnThreeMachinesASingleVoterRunsWithoutOneAndRestartsOnceThatIsBackOrRemoved(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"back", "back empty", "removed"} {
		t.Run(fate, func(t *testing.T) {
			o := newSingleVoter(t, downAfter)
			o.joinUpTo(3)
			o.awaitSettled(slices.Collect(maps.Values(o.nodes)))
			o.awaitNamings(slices.Collect(maps.Values(o.nodes)))
			away := o.stopSeen("n3")
			o.commit("n1")
			o.run(o.end(true, "n1")...)
			switch fate {
			case "back empty":
				away.FS = disktest.New()
				fallthrough
			case "back":
				o.run(away)
			case "removed":
				o.await("it is removed", func() bool {
					_, err := o.client(o.nodes["n1"]).RemoveNode(t.Context(), "n3", client.RemoveOptions{Force: true})
					return err == nil
				})
			}
			o.commit("n1")
		})
	}
}

// The node's counter lies beside that folder, and stays new.
func TestALoneVoterWhoseMetaFolderHasGoneBackGivesNoAnswer(t *testing.T) {
	o := newSingleVoter(t, downAfter)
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
	o := newSingleVoter(t, downAfter)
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
	image.SingleVoter = true
	o.run(image, second)
	o.outrun("n3")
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
