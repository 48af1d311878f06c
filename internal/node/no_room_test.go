package node_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/internal/node"
)

// Two of three voters lack room, so nothing commits unless one of them goes on.
func TestReplicasGoOnOnceThereIsRoom(t *testing.T) {
	writes, syncs := []disktest.Op{disktest.Create, disktest.Write, disktest.WriteAt}, []disktest.Op{disktest.Sync}
	for name, lack := range map[string]struct {
		failing []disktest.Op
		errno   syscall.Errno
		// reopens says that the node must start from its disk again, since a sync has failed.
		reopens bool
	}{
		"writes over a quota":    {writes, syscall.EDQUOT, false},
		"syncs over a quota":     {syncs, syscall.EDQUOT, true},
		"syncs on a full volume": {syncs, syscall.ENOSPC, true},
	} {
		t.Run(name, func(t *testing.T) {
			var full atomic.Bool
			var manifests atomic.Int32
			s := newSalvaging(t, "abc", 2, func(s *site) {
				s.adjustFounded = func(c *node.Config) {
					disk, sick := disktest.New(), c.Name != "n1"
					disk.SetHook(func(op disktest.Op, path string) error {
						if sick && full.Load() && slices.Contains(lack.failing, op) && strings.Contains(path, "/meta/") {
							return lack.errno
						}
						if op == disktest.Create && strings.Contains(path, "/meta/tables/MANIFEST") {
							manifests.Add(1)
						}
						return nil
					})
					c.FS = disk
				}
			})
			c, opened := s.client(s.nodes[0]), manifests.Load()
			full.Store(true)
			if s.publishes(c) {
				t.Fatal("a commit was acknowledged that only one disk can have")
			}
			s.await("the status says that there is no room", func() bool { return s.hasProblem(c, "META_DISK_FULL", "n2") })
			if s.hasProblem(c, "META_DISK_FAILED", "") {
				t.Error("a disk without room is said to have failed")
			}
			full.Store(false)
			s.await("commits go on", func() bool { return s.publishes(c) })
			for _, p := range s.nodes {
				s.awaitBack(c, p)
			}
			if reopened := manifests.Load() > opened; reopened != lack.reopens {
				t.Errorf("the tables were opened anew: %v", reopened)
			}
		})
	}
}

func (g *busyGroup) failFollowersSyncs() *disktest.FS {
	disk := g.follower.FS.(*disktest.FS)
	disk.SetHook(func(op disktest.Op, path string) error {
		if op == disktest.Sync && strings.Contains(path, "/meta/") {
			return syscall.ENOSPC
		}
		return nil
	})
	return disk
}

func TestAVoterWhoseSyncFoundNoRoomIsNotGivenUp(t *testing.T) {
	g := newBusyGroup(t, time.Hour, 32<<20, "")
	before := g.mapAt(g.leader).Namespace("tiles").Replicas
	disk := g.failFollowersSyncs()
	g.await("the root knows that its disk is full", func() bool { return g.mapAt(g.leader).NodeNamed(g.follower.Name).GetMetaFull() })
	disk.SetHook(nil)
	g.awaitBack(g.client(g.leader), g.follower)
	if after := g.mapAt(g.leader).Namespace("tiles").Replicas; !slices.Equal(before, after) {
		t.Errorf("the replicas were %v, and are %v", before, after)
	}
}

func TestAVoterWhoseSyncsFindNoRoomForLongIsReplaced(t *testing.T) {
	g := newBusyGroup(t, 3*time.Second, 32<<20, "")
	defer g.failFollowersSyncs().SetHook(nil)
	g.awaitFollowerReplaced()
}
