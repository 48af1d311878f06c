package node_test

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/node"
)

type hangInLog struct{ found atomic.Bool }

func (h *hangInLog) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("a call to it has not returned")) {
		h.found.Store(true)
	}
	return len(line), nil
}

// Replicas that were stopped by a hang are opened again without recovery, so nothing else would keep them from serving it.
func TestARemovedSnapshotStaysGoneAtAReplicaThatIsOpenedAgainAfterItsDiskHung(t *testing.T) {
	s, ctx, disks := newSite(t), t.Context(), map[string]*stuckDisk{}
	s.replaceAfter, s.adjustFounded = time.Hour, func(config *node.Config) {
		disk := &stuckDisk{released: make(chan struct{})}
		disk.release = sync.OnceFunc(func() { disk.under.Store(nil); close(disk.released) })
		config.FS, config.HungAfter, disks[config.Name] = errorfs.Wrap(config.FS, disk), hungAfter, disk
		config.CompareEvery = time.Second // So the disk is read now and then, though nothing is written.
	}
	hang := &hangInLog{}
	s.overhear = hang
	l := s.foundWithLaggard("draft")
	disk := disks[l.follower.Name]
	t.Cleanup(disk.release)

	l.cut(l.follower, l.fellows)
	l.removeSnapshot("draft")
	l.cut(l.follower, l.rest)
	disk.hang("/node/meta")
	l.await("its replicas have stopped", hang.found.Load)
	disk.release()
	l.await("they are opened again", func() bool { return disk.lives.Load() > 1 })
	if got := l.answer(ctx, "draft"); got != client.NotFound {
		t.Fatalf("the removed snapshot gave %q", got)
	}
}
