package node_test

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/node"
)

// restartWithout starts all nodes but some after a crash, where no notary can answer for those.
func (o *outage) restartWithout(names ...string) (disks []node.Config) {
	disks = jamNotaries(o.end(true, o.everyone()...))
	o.run(slices.DeleteFunc(slices.Clone(disks), func(disk node.Config) bool { return slices.Contains(names, disk.Name) })...)
	return disks
}

func TestOneRemovalEndsTheRootsWaitForTwoVoters(t *testing.T) {
	o := newOutage(t, "abcab")
	gone, via := []string{o.voters[0], o.nonVoters()[0]}, o.voters[1]
	o.restartWithout(gone...)
	o.awaitRootWaitingFor(via, gone[0])
	o.await("both are removed", func() bool {
		_, err := o.client(o.nodes[via]).RemoveNodes(t.Context(), gone, client.RemoveOptions{})
		if client.Code(err) == client.Unknown {
			t.Errorf("the root has gone on waiting: %v", err)
		}
		return err == nil || t.Failed()
	})
	if members := o.mapAt(o.nodes[via]).Members(); len(members) != 3 {
		t.Fatalf("the members are %v", members)
	}
	o.commit(via)
}

func TestTwoVotersOfThreeAreNotRemovedTogether(t *testing.T) {
	o := newOutage(t, "abcab")
	gone, via := o.voters[:2], o.voters[2]
	disks := o.restartWithout(gone...)
	o.awaitRootWaitingFor(via, gone[0])
	o.await("the removal is refused", func() bool {
		_, err := o.client(o.nodes[via]).RemoveNodes(t.Context(), gone, client.RemoveOptions{})
		if code := client.Code(err); code != client.Conflict && code != client.Unavailable {
			t.Fatalf("the removal gives %v", err)
		}
		return client.Code(err) == client.Conflict
	})
	o.run(*diskOf(disks, gone[0]), *diskOf(disks, gone[1]))
	o.commit(gone[0])
	o.commit(gone[1])
}
