package upgrade

import (
	"fmt"
	"testing"
)

// mergeByID is how a branch is merged in the first day of a mirror of an earlier release.
func (s *site) mergeByID(namespace, branch string) []string {
	s.t.Helper()
	for _, open := range objects(s.call("ListTransactions", object{"namespace": namespace, "branches": true})["transactions"]) {
		if open["ref"] == branch {
			return []string{"branch", "merge", fmt.Sprint("varve://", namespace, "@", branch), "--branch-id", fmt.Sprint(open["branch_id"])}
		}
	}
	s.t.Fatalf("there is no branch %s", branch)
	return nil
}

func TestABranchOfAnEarlierReleaseKeepsItsRewritesInAMirror(t *testing.T) {
	t.Parallel()
	for _, first := range []build{format4, format5} {
		t.Run(string(first), func(t *testing.T) {
			t.Parallel()
			old, s := start(t, first, 1).create("tiles", object{}), start(t, thisBuild, 1)
			old.commit(put("config", "same"))
			old.do("BeginTransaction", object{"branch": "draft"})
			old.do("Commit", object{"transaction": "draft", "changes": []object{put("config", "same"), put("weights", "new")}})
			old.commit(put("config", "other"))
			create := []string{"mirror", "create", "tiles", "--from", old.ConfigFile(), "--once", "--removed-snapshots="}
			if first == format5 {
				s.wantRefused("the source's cluster is below level 2", create...)
				old.crashInto(thisBuild)
				old.command("upgrade", "finish")
			}
			for range 2 {
				s.command(create...)
			}
			s.wantRefused("conflict", s.mergeByID("tiles", "draft")...)
		})
	}
}

func TestARemovalThatAnEarlierReleaseHasAnsweredMeetsNoLaterBranchInItsMirror(t *testing.T) {
	t.Parallel()
	old, s := start(t, format4, 1).create("tiles", object{}), start(t, thisBuild, 1)
	old.commit(put("a", "1"))
	old.do("BeginTransaction", object{"branch": "nightly"})
	old.do("AbortTransaction", object{"transaction": "nightly"})
	s.command("mirror", "create", "tiles", "--from", old.ConfigFile(), "--once", "--removed-snapshots=")
	mirror := namespace{s, "tiles"}
	mirror.do("BeginTransaction", object{"branch": "nightly"})
	mirror.do("Commit", object{"transaction": "nightly", "changes": []object{put("a", "another job's")}})
	s.wantRefused("--branch-id", "branch", "rm", "varve://tiles@nightly")
	s.command(s.mergeByID("tiles", "nightly")...)
	mirror.wantFile("a", "another job's")
}
