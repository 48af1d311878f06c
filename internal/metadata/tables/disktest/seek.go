package disktest

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Seeking returns a disk in memory on which, while cold is set, each read of a store's segment takes as long as a few seeks.
func Seeking(cold *atomic.Bool) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if cold.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".segment") {
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	}))
}
