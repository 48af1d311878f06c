package upgrade

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestAMirrorOfAnEarlierReleaseMisleadsNobodyByWhatThatCannotTell(t *testing.T) {
	t.Parallel()
	old, s := start(t, format4, 1), start(t, thisBuild, 1)
	source := old.stockToMirror("tiles")
	source.do("BeginTransaction", object{"branch": "draft", "ref": "v3"})
	source.do("Commit", object{"transaction": "draft", "changes": []object{put("new", "drafted")}})
	job := func() object {
		return object{"namespace": "tiles", "changes": []object{put("keyed", "1")}, "options": object{"idempotency_key": "job"}}
	}
	old.call("Commit", job())
	source.do("UpdateNamespace", object{"settings": object{"keep_versions": 1}})
	harness.Eventually(t, "the versions to expire", func() error {
		if ns := old.call("GetNamespace", object{"name": "tiles"}); ns["oldest"] != ns["head"] {
			return fmt.Errorf("the oldest is %v", ns["oldest"])
		}
		return nil
	})
	s.command("mirror", "create", "tiles", "--from", old.ConfigFile(), "--once", "--removed-snapshots=")

	knownbug.Expect(t, "mirror-gives-a-name-again", s.commandLine([]string{"snapshot", "create", "varve://tiles", "retracted"}).Run() == nil,
		"the name of a snapshot that the source has removed is given to another tree")

	knownbug.Expect(t, "keyed-write-applies-again-in-a-mirror", s.call("Commit", job())["replayed"] != true, "a write that the source has applied is applied again")

	// The mirror does not know what the expired versions have deleted.
	merge := s.mergeByID("tiles", "draft")
	advice, _ := s.commandLine(merge).CombinedOutput()
	if !bytes.Contains(advice, []byte("may have come and gone")) {
		t.Fatalf("the merge is in no doubt:\n%s", advice)
	}
	if bytes.Contains(advice, []byte("ours or theirs")) {
		t.Errorf("the command line advises a side that would be refused again:\n%s", advice)
	}
}
