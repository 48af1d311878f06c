package node_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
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
	o := newOutageWith(t, "abcab", 2*patience)
	o.snapshot("paper", "draft")
	must(t, o.client(o.nodes[o.voters[0]]).DeleteSnapshot(t.Context(), "tiles", "draft"))
	o.syncCommits()
	o.run(o.end(true, o.everyone()...)[1:]...)
	o.awaitNamedWait("tiles")
	if via := o.voters[1]; !o.reads(via, "paper", patience) || !o.reads(via, "v1", patience) || o.reads(via, "draft", time.Second) {
		t.Error("it reads less than it has, or a snapshot that is removed")
	}
}

func TestTwoOldVotersThatWaitReadNoSnapshotThatWasRemoved(t *testing.T) {
	o := newOutageWith(t, "abcab", 2*patience)
	o.snapshot("draft")
	first, second := o.image(o.voters[1]), o.image(o.voters[2])
	must(t, o.client(o.nodes[o.voters[0]]).DeleteSnapshot(t.Context(), "tiles", "draft"))
	o.end(true, o.voters...)
	o.run(first, second)
	if o.reads(o.nonVoters()[0], "draft", 12*time.Second) {
		t.Error("the snapshot reads")
	}
}
