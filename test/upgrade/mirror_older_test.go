package upgrade

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/test/harness"
)

func TestNoMirrorIsMadeFromOrIntoAClusterBelowLevelTwo(t *testing.T) {
	t.Parallel()
	for _, way := range []struct {
		from, to build
		words    string
	}{
		{format1, thisBuild, "the source's cluster is below level 2"},
		{format5, thisBuild, "the source's cluster is below level 2"},
		{thisBuild, format5, "this cluster is below level 2"},
	} {
		t.Run(fmt.Sprintf("from %s to %s", way.from, way.to), func(t *testing.T) {
			t.Parallel()
			source, s := start(t, way.from, 1).create("tiles", object{}), start(t, way.to, 1)
			source.commit(put("a", "1"))
			s.commandsOf(thisBuild).wantRefused(way.words, mirrorCreate(source)...)
			if made := objects(s.call("ListNamespaces", object{})["namespaces"]); len(made) > 0 {
				t.Errorf("the refusal leaves %v", made)
			}
		})
	}
}

func TestACommandThatBringsNoIdempotencyKeysCannotFinishAMirror(t *testing.T) {
	t.Parallel()
	source, s := start(t, thisBuild, 1).create("tiles", object{}), start(t, thisBuild, 1)
	source.do("Commit", keyedJob())
	s.commandsOf(format5).wantRefused("too old to finish a mirror", mirrorCreate(source)...)
	s.wantRefused("is a mirror", "rm", "varve://tiles/keyed")
	s.command(mirrorCreate(source)...)
	namespace{s, "tiles"}.wantJobReplayed()
}

func TestARepeatFailsForAMirrorThatAnOlderCommandFinishedWithoutIdempotencyKeys(t *testing.T) {
	t.Parallel()
	source, s := start(t, lastRelease, 1).create("tiles", object{}), start(t, lastRelease, 1)
	source.do("Commit", keyedJob())
	s.commandsOf(format5).command(mirrorCreate(source)...)
	s.crashInto(thisBuild)
	s.wantRefused("its idempotency keys", mirrorCreate(source)...)
}

// The last release's command still reads older sources, and may bring them straight into this build.
func TestWhatAnOlderSourceCannotTellMisleadsNoMergeInItsMirror(t *testing.T) {
	t.Parallel()
	old, s := start(t, format4, 1), start(t, thisBuild, 1)
	source := old.stockToMirror("tiles")
	source.do("BeginTransaction", object{"branch": "early", "ref": "v3"})
	source.do("Commit", object{"transaction": "early", "changes": []object{put("new", "drafted")}})
	source.commit(put("withdrawn", "1"))
	source.do("BeginTransaction", object{"branch": "draft"})
	source.do("Commit", object{"transaction": "draft", "changes": []object{put("keyed", "1"), deletion("withdrawn")}})
	source.do("UpdateNamespace", object{"settings": object{"keep_versions": 1}})
	harness.Eventually(t, "the versions to expire", func() error {
		if ns := old.call("GetNamespace", object{"name": "tiles"}); ns["oldest"] != ns["head"] {
			return fmt.Errorf("the oldest is %v", ns["oldest"])
		}
		return nil
	})
	s.commandsOf(lastRelease).command(append(mirrorCreate(source), "--removed-snapshots=retracted")...)

	// The mirror does not know what the expired versions have deleted.
	advice, _ := s.commandLine([]string{"branch", "merge", "varve://tiles@early"}).CombinedOutput()
	if !bytes.Contains(advice, []byte("may have come and gone")) || bytes.Contains(advice, []byte("ours or theirs")) {
		t.Errorf("the merge must be in doubt, and no side be advised that would be refused again:\n%s", advice)
	}

	// The branch came without its sums, and still differs from a job that deletes nothing.
	namespace{s, "tiles"}.do("Commit", keyedJob())
	s.wantRefused("other paths or contents", "branch", "merge", "varve://tiles@draft", "--key", "job")
}
