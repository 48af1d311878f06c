package upgrade

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
)

// mergeByID is how a new branch is merged in the first day of a mirror of an earlier release.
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
			for range 2 {
				s.command("mirror", "create", "tiles", "--from", old.ConfigFile(), "--once", "--removed-snapshots=")
			}
			s.wantRefused("conflict", "branch", "merge", "varve://tiles@draft")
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

func TestARepeatedRemovalMeetsNoLaterBranchInAMirrorBelowLevelTwo(t *testing.T) {
	t.Parallel()
	old := start(t, format5, 1).create("tiles", object{})
	old.commit(put("a", "1"))
	old.do("BeginTransaction", object{"branch": "nightly"})
	old.do("AbortTransaction", object{"transaction": "nightly"})
	operator := *old.site
	operator.build = thisBuild
	operator.command("mirror", "create", "copy", "--source", "tiles", "--from", old.ConfigFile(), "--once")
	namespace{old.site, "copy"}.do("BeginTransaction", object{"branch": "nightly"})
	knownbug.Expect(t, "older-mirror-forgets-ended-branches", operator.commandLine([]string{"branch", "rm", "varve://copy@nightly"}).Run() == nil,
		"the repeat of a removal takes another job's branch of that name")
}
