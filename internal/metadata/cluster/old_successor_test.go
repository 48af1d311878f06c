package cluster_test

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
)

// Entries of format 2.10 do not ask for the mark, and the S3 door takes bare version IDs for any bucket that is not known as a successor.
func TestASuccessorFromAnOlderBuildIsStillKnownOnceItsPredecessorIsArchived(t *testing.T) {
	for _, archivedByOlderBuild := range []bool{false, true} {
		r := newRootAt(t, level.Zero)
		r.expect("", create(100, "tiles", 0))
		r.expect("", bury(100, 7, false))
		r.expect("", create(101, "tiles", 0))
		r.expect("", create(102, "first", 0))
		earlier, away, near := r.cache.Map(), cluster.NewCache(), cluster.NewCache()
		away.Merge(earlier.Since(0))
		check := func(who string, m *cluster.Map, doubtful bool) {
			for _, records := range []*cluster.Map{m, earlier} { // A request may outlast the map that it began with.
				known := func(name string) bool {
					ns := records.Namespace(name)
					return ns.Successor || m.IsOldSuccessor(ns)
				}
				if !known("tiles") {
					t.Errorf("for %s, a bucket shares its version IDs with a deleted one of its name", who)
				}
				if known("first") != doubtful {
					t.Errorf("for %s, that a name's first owner may be a successor is %v", who, !doubtful)
				}
			}
		}
		check("the root, before the archive", earlier, false)

		r.churn(15_000 - 3)
		near.Merge(r.cache.Map().Since(0))
		for i, name := range []string{"models", "notes"} {
			command := create(103+uint64(i), name, 0)
			command.GetCreateNamespace().MarkOldSuccessors = i > 0 || !archivedByOlderBuild
			r.expect("", command)
			check("the root", r.cache.Map(), archivedByOlderBuild)
		}
		if r.cache.Map().NamespaceByID(100) != nil {
			t.Fatal("the predecessor has not been archived")
		}
		away.Merge(r.cache.Map().Since(away.Map().Epoch()))
		near.Merge(r.cache.Map().Since(near.Map().Epoch()))
		r.reopen()
		for who, m := range map[string]*cluster.Map{"one that was away": away.Map(), "one that kept up": near.Map(), "the root, reopened": r.cache.Map()} {
			check(who, m, archivedByOlderBuild)
		}
	}
}
