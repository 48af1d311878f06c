package consensus

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

func TestTheLogStaysStretchedWhileTheLoopIsHeldUp(t *testing.T) {
	const logBytes, each = 512 << 10, 4 << 10
	c := newCluster(t, 2, Config{MaxLogBytes: logBytes})
	c.found(1, 1)
	c.commit(1, 2*logBytes/each, each)
	c.change((*Host).AddLearner, 1, id(2))
	gate := make(chan struct{})
	defer close(gate)
	c.nodes[2].fs.SetHook(func(op disktest.Op, path string) error {
		if op == disktest.Sync && strings.Contains(path, "import") {
			<-gate
		}
		return nil
	})
	must(t, c.host(2).Join(1, id(2)))
	h := c.host(1)
	c.eventually("the log is stretched", func() bool { return h.logLimit() > logBytes })
	var aimed int64
	c.onLoop(1, func() {
		time.Sleep(2 * absentTicks * testTick)
		aimed = h.aimedLogBytes()
	})
	if aimed <= logBytes {
		t.Fatalf("the reclaimer would cut the log to %d bytes under the snapshot", aimed)
	}
}

func TestADiskThatIsSlowToSayItIsFullStillHasRoomForVotes(t *testing.T) {
	c := newCluster(t, 1, Config{})
	c.found(1, 1)
	c.commit(1, 1, 0)
	c.nodes[1].fs.SetHook(func(op disktest.Op, path string) error {
		if op == disktest.Create && strings.HasSuffix(path, ".spare") {
			time.Sleep(time.Second)
			return disktest.Full(op, path)
		}
		return nil
	})
	defer c.nodes[1].fs.SetHook(nil)
	c.eventually("the disk is full", func() bool { return errs.Is(c.propose(1, 1, 1<<10), errs.Full) })
	// A vote is answered only after all that was given to the log before it.
	c.eventually("the log has written all", func() bool { return c.host(1).log.QueuedBytes() == 0 })
}
