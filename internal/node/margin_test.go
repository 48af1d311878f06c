package node_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

func (s *site) groupMargin(c *client.Client) client.Margin {
	status, err := c.Status(s.t.Context())
	must(s.t, err)
	return *status.WeakestGroup
}

// The follower's node answers, and is neither down nor slow. It only cannot take its group's entries yet.
func TestAVoterThatLagsIsInNoMargin(t *testing.T) {
	g := newBusyGroup(t, time.Hour, 32<<20, "")
	c, released := g.client(g.leader), make(chan struct{})
	mayLoseLeader := func() bool { verdict, _ := c.OkToStop(t.Context(), g.leader.Name); return verdict.OK }
	g.await("a voter can be lost", func() bool { return mayLoseLeader() && g.groupMargin(c).Losses == 1 })
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	g.follower.FS.(*disktest.FS).SetHook(func(_ disktest.Op, path string) error {
		if strings.HasPrefix(path, "/node/meta/log/") {
			<-released
		}
		return nil
	})
	g.await("the leader is needed", func() bool { return !mayLoseLeader() })
	if margin := g.groupMargin(c); margin.Losses != 0 || !g.hasProblem(c, "GROUP_DEGRADED", "tiles") {
		t.Errorf("the margin is %v, and the group must be degraded", margin)
	}
	release()
	g.await("a voter can be lost again", func() bool { return g.groupMargin(c).Losses == 1 })
}

// The follower never has the commits of a tick ago, since its syncs take longer than that. But it falls no further behind.
func TestAVoterWithASomewhatSlowDiskCountsInTheMargin(t *testing.T) {
	g := newBusyGroup(t, time.Hour, 32<<20, "")
	c := g.client(g.leader)
	var slowSyncs atomic.Int32
	g.follower.FS.(*disktest.FS).SetHook(func(op disktest.Op, path string) error {
		if op == disktest.Sync && strings.HasPrefix(path, "/node/meta/log/") && t.Context().Err() == nil {
			time.Sleep(120 * time.Millisecond)
			slowSyncs.Add(1)
		}
		return nil
	})
	g.await("the slow syncs have begun", func() bool { return slowSyncs.Load() > 1 })
	countedSince := slowSyncs.Load()
	g.await("the follower counts all through eight syncs", func() bool {
		verdict, _ := c.OkToStop(t.Context(), g.leader.Name)
		if !verdict.OK || g.groupMargin(c).Losses != 1 {
			countedSince = slowSyncs.Load()
		}
		return slowSyncs.Load()-countedSince >= 8
	})
}

func TestAGroupHasNoMajorityWithOneVoterDownAndOneStoppedByDamage(t *testing.T) {
	s := newSalvaging(t, "abc", 2)
	c, damaged := s.client(s.nodes[0]), s.nodes[1]
	s.lose(s.nodes[1:]...)
	names, err := damaged.FS.List("/node/meta/tables")
	must(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST-") {
			s.rot(damaged, "meta/tables/"+name)
		}
	}
	s.start(damaged.Config)
	s.await("the status has the damage, and the lost majority", func() bool {
		status, err := c.Status(t.Context())
		must(t, err)
		said := map[string]string{}
		for _, problem := range status.Problems {
			said[problem.Code] = problem.Message
		}
		if said["META_DAMAGED"] == "" {
			return false
		}
		if !strings.Contains(said["GROUP_NO_MAJORITY"], "tiles") || status.WeakestGroup.Losses != -1 || said["META_DISK_FAILED"] != "" {
			t.Fatalf("with one voter of three the margin is %v, and the problems are %v", status.WeakestGroup, said)
		}
		return true
	})
}
