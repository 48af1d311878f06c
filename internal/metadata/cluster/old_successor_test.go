package cluster_test

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
)

// Entries of format 2.10 do not ask for the mark, and the S3 door takes bare version IDs for any bucket that lacks it.
func TestASuccessorFromAnOlderBuildKeepsItsBareVersionIDs(t *testing.T) {
	r := newRoot(t)
	for _, id := range []uint64{100, 101} {
		command := create(id, "tiles", 0)
		command.GetCreateNamespace().MarkSuccessor = false
		if r.expect("", command); id == 100 {
			r.expect("", bury(id, 7, false))
		}
	}
	knownbug.Expect(t, "old-successor", !r.cache.Map().Namespace("tiles").Successor, "a bucket shares its version IDs with a deleted one of its name")
}
