package upgrade

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// A lost root is recovered from the map of whichever node is left.
func TestAFinishedUpgradeIsOnEveryNodesDisk(t *testing.T) {
	t.Parallel()
	s := start(t, lastRelease, 4)
	s.crashInto(thisBuild)
	s.call("CreateKey", object{"name": "somebody", "nonce": nonce()}) // Of itself, a node saves a second change only after a rest.
	s.finishUpgrade()
	s.KillDev()
	for _, node := range s.Nodes() {
		saved := &clusterpb.Delta{}
		if must(t, membership.LoadRecord(vfs.Default, node.Dir, "map", saved)); saved.Level != level.Newest {
			t.Errorf("the map that %s has saved is at level %d", node.Name, saved.Level)
		}
	}
}
