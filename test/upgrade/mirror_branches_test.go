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

// The source refuses both repeats, and tells no reader that the name has been given again.
func TestARepeatMeetsNoLaterBranchThatCameFromTheLastRelease(t *testing.T) {
	t.Parallel()
	old, s := start(t, format5, 1).create("tiles", object{}), start(t, thisBuild, 1)
	old.do("BeginTransaction", object{"branch": "nightly"})
	old.do("AbortTransaction", object{"transaction": "nightly"})
	old.do("BeginTransaction", object{"branch": "nightly"})
	old.do("Commit", object{"transaction": "nightly", "changes": []object{put("a", "another job's")}})
	s.command("mirror", "create", "tiles", "--from", old.ConfigFile(), "--once")
	for _, at := range []*site{old.site, s} {
		at.wantRefused("--branch-id", "branch", "rm", "varve://tiles@nightly")
	}
	merge := []string{"branch", "merge", "varve://tiles@nightly"}
	old.wantRefused("--branch-id", merge...)
	knownbug.Expect(t, "older-mirror-forgets-ended-branches", s.commandLine(merge).Run() == nil, "the repeat of a merge publishes another job's branch of that name")
}

func TestAKeyTakesNoBranchOfTheLastReleaseThatDeletesForOneThatDoesNot(t *testing.T) {
	t.Parallel()
	old, s := start(t, format5, 1).create("tiles", object{}), start(t, thisBuild, 1)
	old.commit(put("withdrawn", "1"))
	old.do("BeginTransaction", object{"branch": "draft"})
	old.do("Commit", object{"transaction": "draft", "changes": []object{put("x", "1"), deletion("withdrawn")}})
	s.command("mirror", "create", "tiles", "--from", old.ConfigFile(), "--once")
	namespace{s, "tiles"}.do("Commit", object{"changes": []object{put("x", "1")}, "options": object{"idempotency_key": "job"}})
	s.wantRefused("other paths or contents", "branch", "merge", "varve://tiles@draft", "--key", "job")
}
