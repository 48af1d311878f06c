package consensus

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes a manifest that has lost its end for one that a crash has torn, and opens the tables as they once were.
// The stopped replica is then all that tells of the damage.
func TestReplicaWhoseTablesHaveGoneBackSaysThatTheyAreDamaged(t *testing.T) {
	c := newCluster(t, 1, Config{MaxLogBytes: 256 << 10, Heal: true})
	c.config.MustExist = true
	c.found(1, 1)
	must(t, c.host(1).db.Flush(t.Context()))
	c.stop(1)
	earlier := c.nodes[1].fs.PowerLoss(100, 0)
	c.start(1)
	c.commit(1, 400, 1000)
	c.stop(1)
	must(t, c.nodes[1].fs.RemoveAll("/meta/tables"))
	_, err := vfs.Clone(earlier, c.nodes[1].fs, "/meta/tables", "/meta/tables")
	must(t, err)
	c.start(1)
	if stopped := c.status(1, 1).Stopped; stopped == nil || !strings.Contains(stopped.Error(), "damaged") {
		t.Fatalf("it says: %v", stopped)
	}
}
