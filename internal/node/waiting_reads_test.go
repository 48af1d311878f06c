package node_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/internal/node"
)

func (o *outage) reads(via, ref string, within time.Duration) bool {
	ctx, cancel := context.WithTimeout(o.t.Context(), within)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if _, err := o.client(o.nodes[via]).List(ctx, client.Address{Namespace: "tiles", Ref: ref}, client.ListOptions{}); err == nil {
			return true
		}
	}
	return false
}

func (o *outage) snapshot(names ...string) {
	for _, name := range names {
		_, err := o.client(o.nodes[o.voters[0]]).CreateSnapshot(o.t.Context(), "tiles", "", name)
		must(o.t, err)
	}
	o.syncCommits()
}

// syncCommits has the second voter's disk know what is committed. While the third is cut off, each commit needs it.
func (o *outage) syncCommits() {
	o.sever(func(a, b string) bool { return a == o.voters[2] && slices.Contains(o.voters, b) })
	defer o.heal()
	for range 3 {
		o.commit(o.voters[0])
	}
}

func TestAGroupThatWaitsAfterAPowerCutReadsItsSnapshotsAndVersions(t *testing.T) {
	o := newOutageWith(t, "abcab", 2*timeout)
	o.snapshot("paper", "draft")
	must(t, o.client(o.nodes[o.voters[0]]).DeleteSnapshot(t.Context(), "tiles", "draft"))
	o.syncCommits()
	o.run(o.end(true, o.everyone()...)[1:]...)
	o.awaitNamedWait("tiles")
	if via := o.voters[1]; !o.reads(via, "paper", timeout) || !o.reads(via, "v1", timeout) || o.reads(via, "draft", time.Second) {
		t.Error("it reads less than it has, or a snapshot that is removed")
	}
}

func TestTwoOldVotersThatWaitReadNoSnapshotThatWasRemoved(t *testing.T) {
	o := newOutageWith(t, "abcab", 2*timeout)
	o.snapshot("draft")
	first, second := o.image(o.voters[1]), o.image(o.voters[2])
	must(t, o.client(o.nodes[o.voters[0]]).DeleteSnapshot(t.Context(), "tiles", "draft"))
	o.end(true, o.voters...)
	o.run(first, second)
	if o.reads(o.nonVoters()[0], "draft", 12*time.Second) {
		t.Error("the snapshot reads")
	}
}

func TestTheOneVoterThatRestartsReadsItsSnapshotsOnTheNotariesWord(t *testing.T) {
	o := newOutageWith(t, "abcab", 2*timeout)
	o.snapshot("paper", "draft")
	must(t, o.client(o.nodes[o.voters[0]]).DeleteSnapshot(t.Context(), "tiles", "draft"))
	o.syncCommits()
	o.run(o.end(true, o.voters...)[1])
	via := o.nonVoters()[0]
	if !o.reads(via, "paper", timeout) || !o.reads(via, "v1", timeout) || o.reads(via, "draft", time.Second) {
		t.Error("it reads less than it has, or a snapshot that is removed")
	}
}

// The stores join first, so the nodes that record removals are others than those of the set.
func TestAGroupThatWaitsReadsItsSnapshotsWhereMachinesRunTwoNodes(t *testing.T) {
	o := &outage{site: newSite(t), nodes: map[string]*process{}}
	var all []*process
	for i, machine := range "aabcdbcd" {
		config := blank(fmt.Sprint("n", i+1), string(machine), "n1:1")
		config.FS, config.ReplaceAfter, config.DownAfter = disktest.New(), time.Hour, 2*timeout
		if config.Machine, config.Roles = string(machine), []string{"meta", "gateway"}; i >= 1 && i <= 4 {
			config.Roles = []string{"store"}
		}
		o.run(config)
		if all = append(all, o.nodes[config.Name]); i == 0 {
			o.await("the node listens", func() bool { return o.greet(all[0], "") != nil })
			o.initAt(all[0], client.InitOptions{})
		}
		o.awaitSettled(all)
	}
	ns, err := o.client(all[0]).CreateNamespace(t.Context(), "tiles", copiesOn(2))
	must(t, err)
	o.voters = ns.Replicas
	o.commit("n1")
	o.snapshot("paper")
	dead := o.nodes[o.voters[0]].Machine
	o.run(slices.DeleteFunc(o.end(true, o.everyone()...), func(disk node.Config) bool { return disk.Machine == dead })...)
	if via := o.voters[1]; !o.reads(via, "paper", timeout) || !o.reads(via, "v1", timeout) {
		t.Error("it reads less than it has")
	}
}
