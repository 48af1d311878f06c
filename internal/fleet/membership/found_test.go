package membership

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

func TestANodeThatHeardNothingBeforeInitStillGivesItsClusterTheTimeToCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{FS: vfs.NewMem(), Dir: "/", DownAfter: time.Minute, Log: slog.New(slog.DiscardHandler)}
		n := NewNewcomer(config, &membershippb.Identity{DiskId: "disk"}, func() *clusterpb.Node { return &clusterpb.Node{Name: "n1", Meta: true} })
		time.Sleep(time.Minute) // It is stalled, or cut off.
		time.AfterFunc(redialTime+config.round(), func() { n.sight("a member has called") })
		if id, err := n.Found(t.Context(), false); !errs.Is(err, errs.Conflict) {
			t.Fatalf("it has founded cluster %q: %v", id, err)
		}
	})
}
