package consensus

import (
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

func TestADisputeThatWasShownOutlivesACrash(t *testing.T) {
	t.Parallel()
	for name, flushed := range map[string]bool{"before the flush": false, "after it": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, Config{})
			c.found(1, 1)
			c.commit(1, 1, 0)
			r, fs, held, gate := c.host(1).replica(1), c.nodes[1].fs, make(chan struct{}), make(chan struct{})
			hold, release := sync.OnceFunc(func() { close(held) }), sync.OnceFunc(func() { close(gate) })
			defer release()
			fs.SetHook(func(op disktest.Op, path string) error {
				if op == disktest.Sync && strings.HasSuffix(path, ".sst") {
					hold()
					<-gate
				}
				return nil
			})
			var setting sync.WaitGroup
			setting.Go(func() { r.setDisputed(9, true) })
			<-held
			c.eventually("it is not copied, however slow its disk", func() bool { return r.mayBeSource() != nil && c.status(1, 1).InDoubt })
			if flushed {
				release()
				setting.Wait()
			}
			shown, image := c.status(1, 1).Disputed, fs.PowerLoss(0, 0)
			release()
			setting.Wait()
			c.stop(1)
			c.nodes[1].fs = image
			c.start(1)
			if kept := c.status(1, 1).Disputed; shown && !kept || flushed && !shown {
				t.Fatalf("the dispute was shown: %v, and is kept: %v", shown, kept)
			}
		})
	}
}

// A stop flushes the rows as they are, at any moment.
func TestADisputesRowIsWrittenBeforeAnyoneKnowsOfIt(t *testing.T) {
	c := newCluster(t, 1, Config{})
	c.found(1, 1)
	h := c.host(1)
	r := h.replica(1)
	for round := range uint64(500) {
		var setting sync.WaitGroup
		setting.Go(func() { r.setDisputed(round, true) })
		for spins := 1; !r.digests.disputed.Load(); spins++ {
			if spins%(1<<16) == 0 {
				runtime.Gosched()
			}
		}
		rows := h.db.View(1)
		written := rows.Get([]byte(disputedKey), &consensuspb.Disputed{})
		rows.Close()
		if setting.Wait(); !written {
			t.Fatalf("in round %d the replica was in doubt, and its rows did not say so", round)
		}
		r.setDisputed(round, false)
	}
}
