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

// finishUpgrade raises the cluster to the newest level of the present build.
func (s *site) finishUpgrade() {
	s.t.Helper()
	newest := map[build]float64{lastRelease: level.Oldest, thisBuild: level.Newest}[s.build]
	if upgrade := s.call("FinishUpgrade", object{}); upgrade["level"] != newest {
		s.t.Fatalf("the upgrade ends with %v", upgrade)
	}
}

func TestWhatTheLastReleaseStoredOpensWholeAfterACleanStop(t *testing.T) {
	t.Parallel()
	s := start(t, lastRelease, 4)
	k := s.stock("tiles", striped())
	s.expiring("scratch")
	s.noteDirectory()
	s.StopDev()
	s.startAs(thisBuild)
	s.wantWhole(k)
}
