package cluster_test

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
)

// Entries of format 2.10 do not ask for the mark, and the S3 door takes bare version IDs for any bucket that is not known as a successor.
func TestASuccessorFromAnOlderBuildIsKnownUntilItsPredecessorIsArchived(t *testing.T) {
	r := newRoot(t)
	for _, id := range []uint64{100, 101} {
		command := create(id, "tiles", 0)
		command.GetCreateNamespace().MarkSuccessor = false
		if r.expect("", command); id == 100 {
			r.expect("", bury(id, 7, false))
		}
	}
	r.expect("", create(102, "first", 0))
	known := func(name string) bool {
		ns := r.cache.Map().Namespace(name)
		return ns.Successor || r.cache.Map().IsOldSuccessor(ns)
	}
	if !known("tiles") || known("first") {
		t.Fatal("just the namespace that took a used name must be known as a successor")
	}
	r.churn(15_000 - 3)
	r.expect("", create(103, "models", 0))
	knownbug.Expect(t, "old-successor", !known("tiles"), "a bucket shares its version IDs with a deleted one of its name, whose tombstone is archived")
}
