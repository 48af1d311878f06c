package consensus

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// stopByAReadError has node 1 meet one while it catches node 2 up, with node 3 away. The error then passes.
func stopByAReadError(t *testing.T) *stage {
	s := newStage(t, 3, Config{}, 1, 2, 3)
	var failing atomic.Bool
	s.nodes[1].wrap = func(disk vfs.FS) vfs.FS {
		return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/log/") {
				return syscall.EIO
			}
			return nil
		}))
	}
	s.restartTogether(1)
	s.verify(1, 1, 2, 3)
	s.cutOff(2)
	s.commit(1, 5, 0, 2)
	s.verify(1, 1, 3)
	s.stop(3)
	failing.Store(true)
	s.deliverAll()
	s.eventually("the replica stops", func() bool { return s.status(1, 1).Stopped != nil })
	failing.Store(false)
	return s
}

func TestAReplicaThatAReadErrorHasStoppedRunsAgainOnceThatHasPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := stopByAReadError(t)
		s.commit(1, 1, 0)
		s.verify(1, 1, 2)
	})
}

func TestAReplicaThatIsRetiredAfterAReadErrorStaysStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := stopByAReadError(t)
		s.host(1).RetireReplica(1, func(ReplicaID) bool { return true })
		if s.passTicks(1, 3*firstRevivalTicks); s.status(1, 1).Stopped == nil {
			t.Fatal("it runs again")
		}
	})
}
