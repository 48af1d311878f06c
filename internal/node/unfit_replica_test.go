package node_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// busyGroup is five nodes that replace replicas soon, and a namespace that commits all the time.
type busyGroup struct {
	*site
	nodes            []*process
	leader, follower *process
	voters           []string
}

func newBusyGroup(t *testing.T, replaceAfter time.Duration, logBytes int64, message string) *busyGroup {
	g := &busyGroup{site: newSite(t)}
	for i, zone := range "abcde" {
		config := blank(fmt.Sprint("n", i+1), string(zone), "n1:1")
		config.FS, config.ReplaceAfter, config.MaxLogBytes = disktest.New(), replaceAfter, logBytes
		g.nodes = append(g.nodes, g.start(config))
		g.await("the node listens", func() bool { return g.greet(g.nodes[i], "") != nil })
	}
	g.initAt(g.nodes[0], client.InitOptions{})
	g.awaitSettled(g.nodes)
	g.publishCopies(g.client(g.nodes[0]), 1)
	g.leader = g.leaderOfTiles(g.client(g.nodes[0]), g.nodes)
	c := g.client(g.leader)
	ns, err := c.GetNamespace(t.Context(), "tiles")
	must(t, err)
	g.voters = ns.Replicas
	g.follower = g.nodes[slices.IndexFunc(g.nodes, func(p *process) bool { return p != g.leader && slices.Contains(g.voters, p.Name) })]
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	writer.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, _ = c.Publish(t.Context(), "tiles", []client.Change{client.Put("empty", client.Bytes(nil))}, client.PublishOptions{Message: message})
		}
	})
	return g
}

// awaitFollowerReplaced is twice as patient as other waits, since it may take two newcomers.
func (g *busyGroup) awaitFollowerReplaced() {
	g.t.Helper()
	c := g.client(g.leader)
	for deadline := time.Now().Add(2 * timeout); len(g.voters) != 3 || slices.Contains(g.voters, g.follower.Name); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			g.t.Fatalf("the voters are still %v, and %s has no successor", g.voters, g.follower.Name)
		}
		if ns, err := c.GetNamespace(g.t.Context(), "tiles"); err == nil {
			g.voters = ns.Replicas
		}
	}
}

// A voter dies, and its successor falls on a disk whose syncs take 0.7 s. A sound node is free.
func TestAGroupWhoseLearnerCannotKeepPaceStillGetsItsThirdVoter(t *testing.T) {
	g := newBusyGroup(t, time.Second, 32<<20, "")
	var learner atomic.Pointer[string]
	for _, p := range g.nodes {
		free := !slices.Contains(g.voters, p.Name)
		p.FS.(*disktest.FS).SetHook(func(op disktest.Op, path string) error {
			name := learner.Load()
			if free && (name == nil || *name == p.Name) && op == disktest.Sync && strings.HasPrefix(path, "/node/meta/log") && t.Context().Err() == nil {
				time.Sleep(700 * time.Millisecond)
			}
			return nil
		})
	}
	must(t, g.follower.stop())
	g.await("the group has a learner", func() bool {
		m := g.mapAt(g.leader)
		for _, replica := range m.Namespace("tiles").GetReplicaSet().GetReplicas() {
			if replica.Stage != cluster.Voter && replica.Stage != cluster.Leaving {
				learner.Store(&m.Node(consensus.ReplicaID(replica.Id).Peer().Node).Name)
			}
		}
		return learner.Load() != nil
	})
	g.awaitFollowerReplaced()
}

func TestAVoterOnAFullDiskIsReplacedSoThatTheGroupCanLoseAnother(t *testing.T) {
	g := newBusyGroup(t, 3*time.Second, 1<<20, strings.Repeat("m", 4000))
	disk := g.follower.FS.(*disktest.FS)
	disk.SetHook(func(op disktest.Op, path string) error {
		if !strings.Contains(path, "/meta") {
			return nil
		}
		return disktest.Full(op, path)
	})
	defer disk.SetHook(nil)
	g.awaitFollowerReplaced()
	must(t, g.leader.stop())
	c := g.client(without(g.nodes, g.leader, g.follower)[0])
	g.await("the namespace commits", func() bool {
		_, err := c.Publish(t.Context(), "tiles", []client.Change{client.Put("after", client.Bytes(nil))}, client.PublishOptions{})
		return err == nil
	})
}

func TestStatusCallsAGroupWithAVoterOnAFullDiskDegraded(t *testing.T) {
	g := newBusyGroup(t, time.Hour, 1<<20, strings.Repeat("m", 4000))
	disk, c := g.follower.FS.(*disktest.FS), g.client(g.leader)
	disk.SetHook(disktest.Full)
	defer disk.SetHook(nil)
	g.await("the group is degraded", func() bool {
		return g.hasProblem(c, "META_DISK_FULL", g.follower.Name) && g.hasProblem(c, "GROUP_DEGRADED", "tiles")
	})
	disk.SetHook(nil)
	g.await("it is whole again", func() bool { return !g.hasProblem(c, "GROUP_DEGRADED", "tiles") })
}
