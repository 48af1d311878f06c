package consensus

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAHostStartsOverABadSector(t *testing.T) {
	t.Parallel()
	for _, part := range []string{"/log/", ".sst", "MANIFEST-", endSuffix} {
		t.Run(part, func(t *testing.T) {
			s := newStage(t, 3, Config{Heal: true}, 1, 2, 3)
			s.commit(1, 3, 100)
			s.verify(1, 1, 2, 3)
			s.stop(3)
			var passed atomic.Bool
			config := s.config
			config.Dir, config.Net, config.MustExist, config.Recovering = "/meta", s.mesh.Restart(3, 1), true, true
			config.FS = errorfs.Wrap(s.nodes[3].fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				reads := op.Kind == errorfs.OpFileReadAt && op.Offset == 0 || op.Kind == errorfs.OpFileRead
				if reads && strings.Contains(op.Path, part) && !passed.Load() {
					return syscall.EIO
				}
				return nil
			}))
			h, err := Open(config)
			must(t, err)
			s.nodes[3].host.Store(h)
			if found := h.Soundness(); !found.Unreadable || found.Blank || h.Readable() || h.Lost(1, id(3), true) {
				t.Fatalf("%+v", found)
			}
			// The others wait for it only while the error may yet pass.
			s.stop(2)
			s.restart(2, true)
			s.passTicks(2, 2*maxProbeTicks)
			s.awaitWaitingFor(2, 1, id(3))
			if h.Despair(); !h.Lost(1, id(3), true) {
				t.Fatal("the replica would never be replaced")
			}
			s.commit(1, 3, 100)
			if passed.Store(true); !h.Readable() {
				t.Fatal("the error has not been seen to pass")
			}
			// Nothing was given up.
			s.stop(3)
			s.restart(3, true)
			s.verify(1, 1, 2, 3)
		})
	}
}
