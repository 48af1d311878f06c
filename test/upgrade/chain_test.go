package upgrade

import (
	"bytes"
	"maps"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/test/harness"
)

// Each release is killed, so entries of the older formats are still in the logs. Each leaves work open, which ends at the newest level.
func TestWhatEachOlderReleaseStoredOpensWholeByTheStepsThatItsRefusalNames(t *testing.T) {
	t.Parallel()
	for _, chain := range [][]build{{format2, format4}, {format3, format4}, {format4}, {format5}} {
		t.Run(string(chain[0]), func(t *testing.T) {
			t.Parallel()
			s := start(t, chain[0], 4)
			s.expiring("scratch")
			s.create("odd", striped()).doWhatLaterRulesTreatOtherwise()
			if s.build != format5 {
				s.useANamespaceNameAgain("reused")
			}
			var stocks []*stock
			for _, next := range append(chain[1:], lastRelease) {
				stocks = append(stocks, s.stock("by-"+string(s.build), striped()))
				s.KillDev()
				s.wantRefusedUnchanged("build " + string(next))
				s.startAs(next)
				s.wantFacts()
			}
			s.KillDev()
			s.wantRefusedUnchanged("`varve upgrade finish`")
			s.startAs(lastRelease)
			s.noteDirectory()
			s.finishUpgrade()
			s.crashInto(thisBuild)
			s.finishUpgrade()
			s.wantWhole(stocks...)
		})
	}
}

func TestANamespaceOfFormat1ComesByTheLastReleasesMirrorAsItsRefusalSays(t *testing.T) {
	t.Parallel()
	old, s := start(t, format1, 1), start(t, lastRelease, 1)
	source := old.stockToMirror("tiles")
	s.command(append(mirrorCreate(source), "--removed-snapshots=retracted")...)
	s.crashInto(thisBuild)
	s.finishUpgrade()
	s.wantMirrorOf(source).commit(put("a", "three"))
	s.wantSound()
	old.KillDev()
	old.wantRefusedUnchanged("varve mirror create")
}

// wantRefusedUnchanged runs this build on the folder of a node that is stopped.
func (s *site) wantRefusedUnchanged(step string) {
	s.t.Helper()
	node := s.Node("n1")
	before := fuzztest.TakeImage(s.t, vfs.Default, node.Dir)
	result := harness.Run(s.t, harness.Command{Args: node.Command[1:]})
	if result.Exit == 0 || !strings.Contains(result.Stderr, step) {
		s.t.Errorf("want a refusal of %s's folder that names %s, but %v", s.build, step, result)
	}
	if !maps.EqualFunc(before, fuzztest.TakeImage(s.t, vfs.Default, node.Dir), bytes.Equal) {
		s.t.Errorf("%s's folder has changed", s.build)
	}
}
