package consensus

import (
	"errors"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

func TestAFollowerCatchesUpHoweverMuchIsWrittenDuringEachSnapshot(t *testing.T) {
	const logBytes, each, rounds = leastMaxLogBytes, 8 << 10, 2
	c := newCluster(t, 2, Config{MaxLogBytes: logBytes})
	c.found(1, 1)
	c.change((*Host).AddLearner, 1, id(2))
	arrived, gate := make(chan struct{}, 1), make(chan struct{})
	release := sync.OnceFunc(func() { close(gate) })
	defer release()
	c.nodes[2].fs.SetHook(func(op disktest.Op, path string) error {
		if op == disktest.Create && strings.Contains(path, "import") {
			signal(arrived)
			<-gate
		}
		return nil
	})
	must(t, c.host(2).Join(1, id(2)))
	<-arrived
	outrun := true
	// From the second snapshot on the log is stretched, and nothing more is ever done for the follower.
	for round := 0; round < rounds && outrun; round++ {
		c.commit(1, (stretchFactor+2)*logBytes/each, each)
		applied := c.status(1, 1).Applied
		gate <- struct{}{}
		c.eventually("the follower catches up or needs another snapshot", func() bool {
			return len(arrived) > 0 || c.status(2, 1).Applied >= applied
		})
		if outrun = len(arrived) > 0; outrun {
			<-arrived
		}
	}
	knownbug.Expect(t, "outrun-snapshot", outrun, "a follower needs a third snapshot, since even the stretched log has not kept what followed the second")
	release()
	c.verify(1, 1, 2)
}

func TestAHostStartsOverABadSector(t *testing.T) {
	for _, part := range []string{"/log/", ".sst"} {
		t.Run(part, func(t *testing.T) {
			c := newCluster(t, 3, Config{Heal: true})
			c.found(1, 1, 2, 3)
			c.commit(1, 3, 100)
			c.verify(1, 1, 2, 3)
			c.stop(3)
			config := c.config
			config.Dir, config.Net, config.MustExist = "/meta", c.mesh.Restart(3, 1), true
			config.FS = errorfs.Wrap(c.nodes[3].fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && op.Offset == 0 && strings.Contains(op.Path, part) {
					return syscall.EIO
				}
				return nil
			}))
			h, err := Open(config)
			if err == nil {
				must(t, h.Close())
			} else if !errors.Is(err, syscall.EIO) {
				t.Fatal(err)
			}
			knownbug.Expect(t, "14", err != nil, "a read error in the Raft log or the tables refuses the start")
			// Nothing was given up, in case the error passes.
			c.start(3)
			c.verify(1, 1, 2, 3)
		})
	}
}
