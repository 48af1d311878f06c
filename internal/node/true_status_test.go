package node_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/internal/node"
)

func TestOkToStopRefusesALeaderWhoseFollowersDoNotReachEachOther(t *testing.T) {
	s := newSalvaging(t, "abcde", 2)
	c := s.client(s.nodes[0])
	ns, err := c.GetNamespace(t.Context(), "tiles")
	must(t, err)
	s.await("the leader may stop", func() bool { verdict, _ := c.OkToStop(t.Context(), ns.Leader); return verdict.OK })
	follows := func(address string) bool {
		name := strings.TrimSuffix(address, ":1")
		return name != ns.Leader && slices.Contains(ns.Replicas, name)
	}
	c = s.client(without(s.nodes, s.replicasAt(s.nodes[0])...)[0])
	s.partition(func(from, to string) bool { return from != to && follows(from) && follows(to) })
	s.await("the stop is refused for the link", func() bool {
		verdict, _ := c.OkToStop(t.Context(), ns.Leader)
		if verdict.OK {
			t.Fatal("the leader may stop")
		}
		return strings.Contains(fmt.Sprint(verdict.Reasons), "reach each other: tiles")
	})
}

func TestStatusNamesARecoveryThatIsNotFinishedAndAdvisesNoEmptyDisk(t *testing.T) {
	var unfenced atomic.Bool
	s := newSalvaging(t, "abcdefghi", 3, func(s *site) {
		s.adjustFounded = func(c *node.Config) {
			c.FS = errorfs.Wrap(c.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if unfenced.Load() && op.Path == "/node/map.new" {
					return syscall.EIO
				}
				return nil
			}))
		}
	})
	replicas := s.replicasAt(s.nodes[0])
	c := s.client(replicas[2])
	s.strike(replicas[2], replicas[:2]...)
	s.await("the majority is lost", func() bool { return s.hasProblem(c, "GROUP_NO_MAJORITY", "tiles") && s.hasProblem(c, "NODE_DOWN", "") })
	status, err := c.Status(t.Context())
	must(t, err)
	for _, problem := range status.Problems {
		if problem.Code == "NODE_DOWN" && strings.Contains(problem.Remedy, "empty") {
			t.Errorf("beside a lost majority, the advice is: %s", problem.Remedy)
		}
	}
	unfenced.Store(true)
	s.await("a recovery ends half way", func() bool {
		_, err := c.RecoverNamespace(t.Context(), "tiles", client.RecoverNamespaceOptions{Force: true})
		return strings.Contains(fmt.Sprint(err), "is not finished")
	})
	unfenced.Store(false)
	s.heal()
	s.awaitSettled(append(without(s.nodes, replicas[:2]...), s.start(replicas[0].Config), s.start(replicas[1].Config)))
	s.await("status says what to do", func() bool { return s.hasProblem(c, "GROUP_NO_MAJORITY", "varve ns recover tiles") })
}

func TestAStoreWhoseSyncFoundNoRoomGoesOnOnceThereIsSome(t *testing.T) {
	var full, failed atomic.Bool
	s := newSalvaging(t, "abc", 3, func(s *site) {
		s.adjustFounded = func(c *node.Config) {
			disk, sick := disktest.New(), c.Name == "n3"
			disk.SetHook(func(op disktest.Op, path string) error {
				if sick && full.Load() && op == disktest.Sync && strings.Contains(path, "/store/segments") {
					failed.Store(true)
					return syscall.ENOSPC
				}
				return nil
			})
			c.FS = disk
		}
	})
	puts := 0
	put := func() bool {
		puts++
		return door{site: s.site, node: s.nodes[0]}.ask("PUT /v1/files/tiles/b", fmt.Sprint("put ", puts)).status == 200
	}
	full.Store(true)
	s.await("a sync fails", func() bool { return !put() && failed.Load() })
	full.Store(false)
	s.await("all three stores take a copy again", put)
}

func TestBothCopiesOfAnIdentityAtLevelTwoHaveAFormatThatEarlierBuildsRefuse(t *testing.T) {
	const earlierFormat = 2
	p := newSite(t).foundAlone()[0]
	must(t, p.stop())
	for _, name := range []string{"/node/identity", "/node/identity.spare"} {
		file, err := p.FS.Open(name)
		must(t, err)
		record, err := io.ReadAll(file)
		must(t, err)
		if must(t, file.Close()); record[0] <= earlierFormat {
			t.Errorf("%s has format %d, so one rotten bit in the record of formats lets an earlier build in", name, record[0])
		}
	}
}
