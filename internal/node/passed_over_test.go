package node_test

import (
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
)

// On three machines the root has no notaries to ask. Only n1 has the new namespace, since n3 was away and n2 has gone back.
func TestARootThatDoesWithoutAVoterBesideAnOldDiskLosesNothing(t *testing.T) {
	o := newOutageWith(t, "abc", 4*downAfter)
	away := o.end(true, "n3")[0]
	image := o.image("n2")
	_, refused := o.client(o.nodes["n1"]).CreateNamespace(t.Context(), "late", copiesOn(2)) // It is once n3 is marked down.
	o.end(false, "n1", "n2")
	o.run(image, away)
	o.awaitRootWaitingFor("n3", "n1")

	c, lost := o.client(o.nodes["n3"]), false
	if _, err := c.RemoveNode(t.Context(), "n1", client.RemoveOptions{}); err == nil && refused == nil {
		listed, err := c.ListNamespaces(t.Context())
		lost = err == nil && len(listed) == 1
	}
	knownbug.ExpectSometimes(t, "root-passed-over-a-member", lost, "after a removal with no force, the root goes on without an acknowledged namespace")
}
