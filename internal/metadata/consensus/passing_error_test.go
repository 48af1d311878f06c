package consensus

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAReadErrorThatPassesCostsNoReplica(t *testing.T) {
	c := newCluster(t, 3, Config{Heal: true})
	c.found(1, 1, 2, 3)
	c.commit(1, 3, 100)
	c.verify(1, 1, 2, 3)
	c.stop(3)
	var failing atomic.Bool
	config := c.config
	config.Dir, config.Net, config.MustExist = "/meta", c.mesh.Restart(3, 1), true
	config.FS = errorfs.Wrap(c.nodes[3].fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
			return syscall.EIO
		}
		return nil
	}))
	h, err := Open(config)
	must(t, err)
	defer func() { must(t, h.Close()) }()
	var told []error
	for _, fails := range []bool{true, true, false} {
		failing.Store(fails)
		told = append(told, h.db.Scrub(func(int64) error { return nil }))
	}
	if told[0] == nil || told[1] == nil || told[2] != nil {
		t.Errorf("the scrubs took the errors for damage, or did not meet them: %v", told)
	}
	if s := h.Soundness(); s.Damage != nil || s.DamagedFiles > 0 {
		t.Errorf("%+v", s)
	}
}
