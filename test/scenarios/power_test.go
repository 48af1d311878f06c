package scenarios

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/internal/node"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// syncTime is long, so that an answer which does not wait for its sync is well ahead of it.
const syncTime = 20 * time.Millisecond

// rack is three whole nodes on one power supply. They run in this process, on disks in memory, since what a killed
// process has written reaches its disk all the same.
type rack struct {
	t         *testing.T
	addresses []string
	disks     []*disktest.FS
	// cutPower returns once the nodes have ended, and their disks have only what was synced.
	cutPower func()
}

func (r *rack) powerOn() {
	ctx, end := context.WithCancel(context.Background())
	var off atomic.Bool
	var running sync.WaitGroup
	for i, disk := range r.disks {
		disk.SetHook(func(op disktest.Op, _ string) error {
			if op == disktest.Sync {
				time.Sleep(syncTime)
			}
			return unless(!off.Load(), "the power is off: %w", syscall.EIO)
		})
		name := fmt.Sprint("n", i+1)
		config := node.Config{
			FS: disk, Dir: "/node", Listen: r.addresses[i], Name: name, Zone: name, Join: r.addresses, SharesProcess: true,
			// Repair is held back, or it would hide a copy that was lost.
			MaxLogBytes: mib, RepairBytesPerSecond: 1,
			Log: slog.New(slog.NewTextHandler(r.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", name),
		}
		running.Go(func() {
			if err := node.Run(ctx, config); !off.Load() {
				r.t.Errorf("%s has ended by itself: %v", name, err)
			}
		})
	}
	r.cutPower = sync.OnceFunc(func() {
		off.Store(true)
		for i, disk := range r.disks {
			r.disks[i] = disk.PowerLoss(0, 0)
		}
		end()
		running.Wait()
	})
	r.t.Cleanup(r.cutPower)
}

// Every node loses its power in the moment after an acknowledgement. Each kind of write has a round in which it is the
// last, so that no later sync can cover for it.
func powerLoss(t *testing.T) {
	t.Parallel()
	r, port := &rack{t: t}, harness.Ports(t, 3)
	for i := range 3 {
		r.addresses, r.disks = append(r.addresses, fmt.Sprint("127.0.0.1:", port+i)), append(r.disks, disktest.New())
	}
	r.powerOn()
	c, err := client.New(client.Config{Endpoints: r.addresses[:1], RetryBudget: harness.Timeout})
	must(t, err)
	defer c.Close()
	_, err = c.Init(t.Context(), client.InitOptions{Force: true})
	must(t, err)
	harness.Eventually(t, "the nodes to join", func() error {
		status, err := c.Status(t.Context())
		return unless(status.NodesUp == len(r.disks) && status.Health == "ok", "the status is %+v, %v", status, err)
	})
	scene.Create(t, c, "tiles", client.CreateOptions{Settings: client.Settings{Protection: "replicated"}})

	small, large := scene.Content("small", 10*kib), scene.Content("large", 2*mib)
	for _, round := range []struct {
		write func()
		file  string
		data  []byte
	}{
		{func() { scene.Put(t, c, "tiles/small", small) }, "tiles/small", small},
		{func() { scene.Put(t, c, "tiles/large", large) }, "tiles/large", large},
		{func() { scene.Snapshot(t, c, "tiles", "paper") }, "tiles@paper/small", small},
	} {
		round.write()
		r.cutPower()
		r.powerOn()
		scene.WantFile(t, c, round.file, round.data)
		// A file would read from one copy, and it was promised three.
		harness.Eventually(t, "a clean audit", func() error {
			audit, err := c.Audit(t.Context(), "tiles")
			return unless(audit.Clean, "it is %+v, %v", audit, err)
		})
	}
	scene.WantTree(t, c, "tiles", 2, "large", "small")
}
