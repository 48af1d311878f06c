package node_test

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/node"
	"github.com/tidewater-imaging/varve/proto/witnesspb"
)

// newOutageOfTwoOldVoters also returns the first voter's disk from before it went back.
func newOutageOfTwoOldVoters(t *testing.T) (o *outage, newer node.Config) {
	o = newOutage(t, "abcab")
	o.awaitNotaries("n1", o.nonVoters())
	laggard := o.stopSeen(o.voters[2])
	o.commit(o.voters[0])
	images := []node.Config{o.image(o.voters[0]), o.image(o.voters[1])}
	o.commit(o.voters[0])
	newer = o.end(true, o.voters[:2]...)[0]
	for _, image := range images {
		must(t, image.FS.Remove("/node/ledger")) // Now no watcher can tell that it is old.
	}
	o.run(append(images, laggard)...)

	c := o.client(o.nodes[o.nonVoters()[0]])
	o.await("status says why the namespace waits, with every node up", func() bool {
		status, _ := c.Status(t.Context())
		return status.RootLeader != "" && status.NodesUp == 5 && o.hasProblem(c, "GROUP_WAITING", "`varve root recover`: tiles")
	})
	return o, newer
}

func TestTheNewerDiskOfOneOfTwoOldVotersIsNotSetAsideThoughItSeemsOld(t *testing.T) {
	o, newer := newOutageOfTwoOldVoters(t)
	o.stopSeen(newer.Name)
	must(t, membership.SaveRecord(newer.FS, newer.Dir, "ledger", &witnesspb.Ledger{Behind: "an image has counted further"}))
	o.run(newer)
	o.await("it is refused, and says what to do", func() bool {
		if o.mapAt(o.nodes[o.voters[2]]).NodeNamed(newer.Name).GetIncarnation() > 1 {
			t.Fatal("the only disk with the last commit has been replaced")
		}
		_, said, err := o.tryRequest("GET", o.nodes[newer.Name], "/readyz")
		return err == nil && strings.Contains(said, "delete the file `ledger`")
	})
	o.stopSeen(newer.Name)
	must(t, newer.FS.Remove("/node/ledger"))
	o.run(newer)
	o.commit(o.voters[2])
}

func TestANamespaceWithTwoOldVotersSaysWhyItWaitsAndIsRecoveredWithNoVersionGivenTwice(t *testing.T) {
	o, _ := newOutageOfTwoOldVoters(t)
	c := o.client(o.nodes[o.nonVoters()[0]])
	o.await("it is recovered", func() bool {
		_, err := c.RecoverNamespace(t.Context(), "tiles", client.RecoverNamespaceOptions{Force: true})
		return err == nil
	})
	outcome, err := c.Publish(t.Context(), "tiles", []client.Change{client.Put("after", client.Bytes(nil))}, client.PublishOptions{})
	if err != nil || outcome.Version <= o.head {
		t.Fatalf("after version %d a commit made version %d: %v", o.head, outcome.Version, err)
	}
}
