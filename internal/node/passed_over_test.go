package node_test

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

// On three machines a group has no notaries to ask. Only n1 has the last commit, since n3 was away and n2 has gone back.
func TestOnThreeMachinesAVoterThatIsWaitedForIsRemovedOnlyByForce(t *testing.T) {
	o := newOutageWith(t, "abc", 4*downAfter)
	away := o.end(true, "n3")[0]
	image := o.image("n2")
	o.await("two nodes commit", func() bool {
		_, err := o.client(o.nodes["n1"]).Publish(t.Context(), "tiles", []client.Change{client.Put("late", client.Bytes(nil))}, client.PublishOptions{})
		return err == nil
	})
	o.end(false, "n1", "n2")
	o.run(image, away)
	o.awaitRootWaitingFor("n3", "n1")

	c := o.client(o.nodes["n3"])
	o.await("nothing else stands against the removal", func() bool {
		_, err := c.RemoveNode(t.Context(), "n1", client.RemoveOptions{})
		if client.Code(err) != client.Conflict {
			t.Fatalf("a removal with no force got %v", err)
		}
		return strings.Contains(err.Error(), "under four machines") && strings.Contains(err.Error(), "(root), tiles")
	})
	notes, err := c.RemoveNode(t.Context(), "n1", client.RemoveOptions{Force: true})
	must(t, err)
	if !strings.Contains(strings.Join(notes, "\n"), "under four machines") {
		t.Errorf("a forced removal does not say what it has risked: %q", notes)
	}
}
