package node_test

import (
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/node"
)

func TestANamespaceWithTwoOldVotersSaysWhyItWaitsAndIsRecoveredWithNoVersionGivenTwice(t *testing.T) {
	o := newOutage(t, "abcab")
	o.awaitNotaries("n1", o.nonVoters())
	laggard := o.stopSeen(o.voters[2])
	o.commit(o.voters[0])
	images := []node.Config{o.image(o.voters[0]), o.image(o.voters[1])}
	o.commit(o.voters[0])
	o.end(true, o.voters[:2]...)
	for _, image := range images {
		must(t, image.FS.Remove("/node/ledger")) // Now no watcher can tell that it is old.
	}
	o.run(append(images, laggard)...)

	c := o.client(o.nodes[o.nonVoters()[0]])
	o.await("status says why the namespace waits, with every node up", func() bool {
		status, _ := c.Status(t.Context())
		return status.RootLeader != "" && status.NodesUp == 5 && o.hasProblem(c, "GROUP_WAITING", "`varve root recover`: tiles")
	})
	o.await("it is recovered", func() bool {
		_, err := c.RecoverNamespace(t.Context(), "tiles", client.RecoverNamespaceOptions{Force: true})
		return err == nil
	})
	outcome, err := c.Publish(t.Context(), "tiles", []client.Change{client.Put("after", client.Bytes(nil))}, client.PublishOptions{})
	if err != nil || outcome.Version <= o.head {
		t.Fatalf("after version %d a commit made version %d: %v", o.head, outcome.Version, err)
	}
}
