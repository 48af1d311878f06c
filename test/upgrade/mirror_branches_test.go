package upgrade

import "testing"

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
