package upgrade

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/test/harness"
)

func striped() object { return object{"copies": scheme(1, 1), "stripe": scheme(2, 1)} }

// expiring makes a public namespace whose first versions have expired, but for one that a snapshot keeps.
func (s *site) expiring(name string) {
	n := s.create(name, object{"keep_versions": 2})
	for version := 1; version <= 5; version++ {
		if n.commit(put("a", fmt.Sprint("version ", version))); version == 2 {
			n.do("CreateSnapshot", object{"name": "kept"})
		}
	}
	harness.Eventually(s.t, "versions to expire", func() error {
		if oldest := s.call("GetNamespace", object{"name": name})["oldest"]; oldest != "4" {
			return fmt.Errorf("the oldest is %v", oldest)
		}
		return nil
	})
	public := object{"namespace": name, "public": true, "seen_epoch": 0}
	if failure, refused := s.try("SetPublic", public)["error"].(object); refused {
		s.call("SetPublic", with(public, "seen_epoch", failure["head"]))
	}
	n.survey()
	s.noteRead(name + "@v1/a")
	if status := s.noteReadBy(&client.Config{}, name+"@kept/a"); status != http.StatusOK {
		s.t.Fatalf("%s answers an anonymous reader of a public namespace with %d", s.build, status)
	}
}

// noteDirectory notes which namespaces and access keys there are.
func (s *site) noteDirectory() {
	s.noteCall("ListNamespaces", object{})
	s.noteCall("ListKeys", object{})
}

// wantWhole checks the facts, finishes the open work, and checks that the outcome outlasts one more crash, and the rise to the newest level.
func (s *site) wantWhole(stocks ...*stock) {
	s.t.Helper()
	s.wantFacts()
	s.wantSound()
	s.facts = nil
	for _, k := range stocks {
		k.finish()
		k.survey()
	}
	s.crashInto(thisBuild)
	s.wantFacts()
	s.wantSound()
	s.finishUpgrade()
	s.wantFacts()
	s.wantSound()
}

func (s *site) finishUpgrade() {
	s.t.Helper()
	if upgrade := s.call("FinishUpgrade", object{}); upgrade["level"] != float64(level.Newest) {
		s.t.Fatalf("the upgrade ends with %v", upgrade)
	}
}

func TestWhatTheLastReleaseStoredOpensWholeAfterACleanStop(t *testing.T) {
	t.Parallel()
	s := start(t, format4, 4)
	k := s.stock("tiles", striped())
	s.expiring("scratch")
	s.noteDirectory()
	s.StopDev()
	s.startAs(thisBuild)
	s.wantWhole(k)
}

// The release in between is killed too, so entries of the older format are still in the logs.
func TestWhatTheLastReleaseHadUpgradedOpensWhole(t *testing.T) {
	t.Parallel()
	for _, first := range []build{format2, format3} {
		t.Run(string(first), func(t *testing.T) {
			t.Parallel()
			s := start(t, first, 4)
			older := s.stock("older", striped())
			s.expiring("scratch")
			s.create("odd", striped()).doWhatLaterRulesTreatOtherwise()
			s.crashInto(format4)
			s.wantFacts()
			newer := s.stock("newer", striped())
			s.noteDirectory()
			s.crashInto(thisBuild)
			s.wantWhole(older, newer)
		})
	}
}

func TestWorkThatWasOpenAtAnEarlierLevelEndsAtTheNewest(t *testing.T) {
	t.Parallel()
	for _, first := range []build{format4, format5} {
		t.Run(string(first), func(t *testing.T) {
			t.Parallel()
			s := start(t, first, 4)
			k := s.stock("tiles", striped())
			s.expiring("scratch")
			s.noteDirectory()
			s.crashInto(thisBuild)
			s.finishUpgrade()
			s.wantWhole(k)
		})
	}
}
