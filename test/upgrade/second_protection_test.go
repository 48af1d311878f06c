package upgrade

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/test/harness"
)

// The last release is killed as soon as it has finished, so this build has what is left of the mending to do.
func TestTheUpgradeMendsBytesWhoseSecondProtectionWasRaisedAtLevel1AndLeavesTheRest(t *testing.T) {
	t.Parallel()
	s := start(t, format5, 5)
	n := s.create("tiles", with(striped(), "protection", "replicated"))
	protection := func(path string) any {
		return objects(s.call("Stat", object{"namespace": n.name, "path": path})["blocks"])[0]["protection"]
	}
	n.commit(put("alone", "put once"))
	n.do("Commit", object{"protection": "erasure", "changes": []object{put("chosen", "put twice")}})
	n.commit(put("usual", "put twice"))
	n.do("UpdateNamespace", object{"settings": object{"stripe": scheme(2, 2)}})
	s.crashInto(lastRelease)
	if got := protection("chosen"); got != "2x" {
		t.Fatalf("before the finish it is %v", got)
	}
	s.finishUpgrade()
	s.crashInto(thisBuild)
	s.finishUpgrade()
	harness.Eventually(t, "the block to be re-coded", func() error {
		if got := protection("chosen"); got != "2+2" {
			return fmt.Errorf("it is %v", got)
		}
		return nil
	})
	if got := protection("alone"); got != "2x" {
		t.Errorf("a block that was put once has become %v", got)
	}
	n.wantFile("chosen", "put twice")
	n.wantFile("usual", "put twice")
}
