package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/client"
)

const hungAfter = 3 * time.Second

// stuckDisk holds up every call under a folder, reads too.
type stuckDisk struct {
	under    atomic.Pointer[string]
	released chan struct{}
	release  func()
	// outcome is what the syncs that were held end with.
	outcome error
	// lives counts the times that the tables were locked.
	lives atomic.Int32
}

func (d *stuckDisk) hang(folder string) { d.under.Store(&folder) }

func (d *stuckDisk) String() string { return "a disk that can hang" }

func (d *stuckDisk) MaybeError(op errorfs.Op) error {
	if op.Kind == errorfs.OpLock && strings.Contains(op.Path, "/meta/") {
		d.lives.Add(1)
	}
	if under := d.under.Load(); under != nil && strings.HasPrefix(op.Path, *under) {
		<-d.released
		return d.outcome
	}
	return nil
}

// foundOnDisks founds a cluster of four, with the namespace "tiles" and some files in it.
func (s *site) foundOnDisks() (nodes []*process, disks map[*process]*stuckDisk, c *client.Client) {
	disks = map[*process]*stuckDisk{}
	for i, zone := range "abcd" {
		disk := &stuckDisk{released: make(chan struct{})}
		disk.release = sync.OnceFunc(func() { disk.under.Store(nil); close(disk.released) })
		config := blank(fmt.Sprint("n", i+1), string(zone), "n1:1")
		config.FS, config.HungAfter = errorfs.Wrap(vfs.NewMem(), disk), hungAfter
		nodes = append(nodes, s.start(config))
		disks[nodes[i]] = disk
		s.t.Cleanup(disk.release)
		s.await("the node listens", func() bool { return s.greet(nodes[i], "") != nil })
	}
	s.initAt(nodes[0], client.InitOptions{})
	s.awaitSettled(nodes)
	c = s.client(nodes[0])
	s.publishCopies(c, 5)
	return nodes, disks, c
}

func (s *site) leaderOfTiles(c *client.Client, nodes []*process) (leader *process) {
	s.await("the namespace has a leader", func() bool {
		ns, _ := c.GetNamespace(s.t.Context(), "tiles")
		if i := slices.IndexFunc(nodes, func(p *process) bool { return p.Name == ns.Leader }); i >= 0 {
			leader = nodes[i]
		}
		return leader != nil
	})
	return leader
}

func (s *site) publishes(c *client.Client) bool {
	ctx, cancel := context.WithTimeout(s.t.Context(), timeout/3)
	defer cancel()
	_, err := c.Publish(ctx, "tiles", []client.Change{client.Put("new", client.Bytes([]byte(time.Now().String())))}, client.PublishOptions{})
	return err == nil
}

func (s *site) awaitReplaced(c *client.Client, hung *process) {
	s.await("the namespace commits, with three replicas on the other nodes", func() bool {
		committed := s.publishes(c)
		ns, _ := c.GetNamespace(s.t.Context(), "tiles")
		return committed && len(ns.Replicas) == 3 && !slices.Contains(ns.Replicas, hung.Name)
	})
}

func (s *site) awaitRepairedAround(c *client.Client, hung *process) {
	s.await("the status names the store", func() bool { return s.hasProblem(c, "STORE_DISK_FAILED", hung.Name) })
	for i := range 5 {
		s.await("the copy is rebuilt", func() bool {
			stat, err := c.Stat(s.t.Context(), client.Address{Namespace: "tiles", Path: fmt.Sprint(i)})
			return err == nil && len(stat.Blocks[0].Nodes) == 3 && !slices.Contains(stat.Blocks[0].Nodes, hung.Name)
		})
	}
}

// awaitBack waits until nothing is held against a node's disk, which must still be the same incarnation.
func (s *site) awaitBack(c *client.Client, p *process) {
	s.await("the node is sound again", func() bool {
		node := s.mapAt(p).NodeNamed(p.Name)
		status, err := c.Status(s.t.Context())
		return node != nil && !node.StoreDead && err == nil && !slices.ContainsFunc(status.Problems, func(p client.Problem) bool {
			return strings.HasSuffix(p.Code, "_DISK_FAILED") || strings.HasPrefix(p.Code, "GROUP_") || p.Code == "NODE_DOWN"
		})
	})
	s.await("the namespace commits", func() bool { return s.publishes(c) })
}

func TestAStoreWhoseDiskHangsIsRepairedAroundAndTakenBack(t *testing.T) {
	s := newSite(t)
	nodes, disks, c := s.foundOnDisks()
	stat, err := c.Stat(t.Context(), client.Address{Namespace: "tiles", Path: "0"})
	must(t, err)
	hung := nodes[slices.IndexFunc(nodes, func(p *process) bool { return p.Name == stat.Blocks[0].Nodes[0] })]
	c = s.client(without(nodes, hung)[0])
	disks[hung].hang("/node/store")
	s.await("writes go round it", func() bool { return s.publishes(c) })
	s.awaitRepairedAround(c, hung)

	disks[hung].release()
	s.awaitBack(c, hung)
	if node := s.mapAt(hung).NodeNamed(hung.Name); node.GetIncarnation() != 1 || node.GetCrashes() == 0 {
		t.Errorf("want the same disk, with its shards checked: %v", node)
	}
}

func TestALeaderWhoseDiskHangsIsReplacedAndItsNodeTakenBack(t *testing.T) {
	for _, folder := range []string{"/node/meta/log", "/node/meta", "/node"} {
		t.Run(folder, func(t *testing.T) {
			s := newSite(t)
			nodes, disks, c := s.foundOnDisks()
			hung := s.leaderOfTiles(c, nodes)
			c = s.client(without(nodes, hung)[0])
			disks[hung].hang(folder)
			s.awaitReplaced(c, hung)
			if folder == "/node" {
				s.awaitRepairedAround(c, hung)
			}

			disks[hung].release()
			s.await("the replicas are opened again", func() bool { return disks[hung].lives.Load() > 1 })
			s.awaitBack(c, hung)
			if node := s.mapAt(hung).NodeNamed(hung.Name); node.GetIncarnation() != 1 {
				t.Errorf("want the same disk: %v", node)
			}
		})
	}
}

func TestAClusterWhoseDisksAllHangForAWhileLosesNothing(t *testing.T) {
	s := newSite(t)
	nodes, disks, c := s.foundOnDisks()
	ns, err := c.GetNamespace(t.Context(), "tiles")
	must(t, err)
	for _, disk := range disks {
		disk.hang("/node/meta")
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		_, _ = c.Publish(ctx, "tiles", []client.Change{client.Put("in doubt", client.Bytes(nil))}, client.PublishOptions{})
	}()
	s.await("the namespace's replicas have all stopped", func() bool {
		status, _ := c.Status(t.Context()) // It takes seconds while the root is down.
		return slices.ContainsFunc(status.Problems, func(p client.Problem) bool {
			return p.Code == "META_DISK_FAILED" && !slices.ContainsFunc(ns.Replicas, func(name string) bool { return !strings.Contains(p.Message, name) })
		})
	})
	for _, disk := range disks {
		disk.release()
	}
	s.awaitBack(c, nodes[0])
	for i := range 5 {
		s.await("the file is there", func() bool {
			_, err := c.Stat(t.Context(), client.Address{Namespace: "tiles", Path: fmt.Sprint(i)})
			return err == nil
		})
	}
}

func TestAGroupWithOneVoterAwayGoesOnOnceTheHungDiskOfAnotherAnswers(t *testing.T) {
	s := newSite(t)
	nodes, disks, c := s.foundOnDisks()
	ns, err := c.GetNamespace(t.Context(), "tiles")
	must(t, err)
	voters := slices.DeleteFunc(slices.Clone(nodes), func(p *process) bool { return !slices.Contains(ns.Replicas, p.Name) })
	away, slow := voters[0], voters[1]
	c = s.client(voters[2])
	must(t, away.stop())
	s.await("the other two commit", func() bool { return s.publishes(c) })
	disks[slow].hang("/node/meta")
	go s.publishes(c)
	s.await("its replicas have stopped", func() bool { return s.hasProblem(c, "META_DISK_FAILED", slow.Name) })
	disks[slow].release()
	s.await("they are opened again", func() bool { return disks[slow].lives.Load() > 1 })
	s.await("the namespace commits", func() bool { return s.publishes(c) })
}

func TestADiskThatHangsAndThenFailsIsNotTakenBack(t *testing.T) {
	s := newSite(t)
	nodes, disks, c := s.foundOnDisks()
	failing := s.leaderOfTiles(c, nodes)
	c = s.client(without(nodes, failing)[0])
	disks[failing].outcome = syscall.EIO
	disks[failing].hang("/node/meta")
	s.awaitReplaced(c, failing)
	disks[failing].release()
	// Another disk takes longer to be found hung and taken back than this one would to be opened again.
	clock := without(nodes, failing)[1]
	disks[clock].hang("/node/store")
	s.await("another disk is found hung", func() bool { return s.hasProblem(c, "STORE_DISK_FAILED", clock.Name) })
	disks[clock].release()
	s.await("and is taken back", func() bool { return !s.mapAt(failing).NodeNamed(clock.Name).GetStoreDead() })
	if lives := disks[failing].lives.Load(); lives != 1 {
		t.Errorf("the failed disk was opened %d times", lives)
	}
}

// A full thin volume holds its writes for a minute, and then fails them.
func TestADiskThatHangsAndThenHasNoRoomIsTakenBack(t *testing.T) {
	s := newSite(t)
	nodes, disks, c := s.foundOnDisks()
	full := s.leaderOfTiles(c, nodes)
	c = s.client(without(nodes, full)[0])
	disks[full].outcome = syscall.ENOSPC
	disks[full].hang("/node/meta")
	s.awaitReplaced(c, full)
	s.await("its replicas have stopped", func() bool { return s.hasProblem(c, "META_DISK_FAILED", full.Name) })
	disks[full].release()
	s.await("they are opened again", func() bool { return disks[full].lives.Load() > 1 })
	s.awaitBack(c, full)
}
