package repair

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestACrashedStoreThatMustSeekForEachShardIsChecked(t *testing.T) {
	t.Parallel()
	var cold atomic.Bool
	r := newRigOn(t, 4, func() (vfs.FS, string) { return disktest.Seeking(&cold), "disk" })
	ns := r.create("tiles", stripe(2, 2), 300)
	pack := r.packOf(ns, "0")
	r.forget(ns, pack, 0)
	cold.Store(true)
	defer cold.Store(false)
	r.update(pack.Shards[0].Node, &clusterpb.UpdateNode{Crashed: true})
	r.startLeader(time.Hour)
	r.eventually("the shard is reported", func() bool { return r.progress(ns).FaultyPacks > 0 })
}
