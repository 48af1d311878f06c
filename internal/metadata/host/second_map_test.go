package host

import (
	"encoding/binary"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const elsewhere = 8 // is a namespace that has no replica on the trio.

// startRoot gives some nodes their replicas of a root of three, at epoch 2 and with the namespace "elsewhere". Every cache is at epoch 1.
// The rows of node 1 are spoiled first.
func (g *trio) startRoot(spoil func(*clusterpb.Namespace), nodes ...uint32) {
	var founders []consensus.ReplicaID
	for _, id := range g.ns.Replicas {
		founders = append(founders, consensus.ReplicaID(id))
	}
	for _, maps := range g.allCaches() {
		maps.Merge(&clusterpb.Delta{ClusterId: "c", Epoch: 1, Root: g.ns.Replicas})
	}
	for _, node := range nodes {
		record := &clusterpb.Namespace{Id: elsewhere, Name: "elsewhere", Epoch: 2}
		if node == 1 {
			spoil(record)
		}
		if err := g.hosts[node].Found(cluster.RootGroup, founders, func(batch *tables.Batch) {
			batch.Put([]byte("h"), &clusterpb.Delta{ClusterId: "c", Epoch: 2, Root: g.ns.Replicas})
			batch.Put(binary.BigEndian.AppendUint64([]byte("s"), record.Id), record)
			batch.Put(binary.BigEndian.AppendUint32([]byte("n"), 1), cluster.FirstNode(&clusterpb.Node{Name: "first"}))
		}); err != nil {
			g.t.Fatal(err)
		}
	}
	time.Sleep(10 * time.Second) // It outlasts the pause between two comparisons out of turn.
}

func (g *trio) allCaches() []*cluster.Cache {
	return append([]*cluster.Cache{g.clientMaps}, g.maps[1:]...)
}

// spreadMapOf stands in for the members' gossip.
func (g *trio) spreadMapOf(node uint32) {
	for _, maps := range g.allCaches() {
		maps.Merge(g.maps[node].Map().Since(maps.Map().Epoch()))
	}
}

func (g *trio) haveRootLedBy(node uint32) {
	for range 100 {
		if status, _ := g.hosts[node].Status(cluster.RootGroup); status.Leader == status.Self {
			return
		}
		for _, host := range g.hosts[1:] {
			host.Transfer(cluster.RootGroup, consensus.ReplicaID(g.ns.Replicas[node-1]))
		}
		time.Sleep(time.Second)
	}
	g.t.Fatalf("node %d never leads the root", node)
}

func (g *trio) deleteElsewhere() error {
	deletion := &clusterpb.DeleteNamespace{Id: elsewhere, Tombstone: &clusterpb.Tombstone{SealIndex: 9}}
	_, err := g.client.Root(g.t.Context(), &clusterpb.Command{Op: &clusterpb.Command_DeleteNamespace{DeleteNamespace: deletion}})
	return err
}

func (g *trio) expectNoCacheToHave(what string, has func(*clusterpb.Namespace) bool) {
	for node, maps := range g.allCaches() {
		if has(maps.Map().NamespaceByID(elsewhere)) {
			g.t.Errorf("cache %d has %s, which only one of the root's replicas has", node, what)
		}
	}
}

func entomb(ns *clusterpb.Namespace)          { ns.Tombstone = &clusterpb.Tombstone{SealIndex: 1} }
func isEntombed(ns *clusterpb.Namespace) bool { return ns.GetTombstone().GetSealIndex() == 1 }
func misname(ns *clusterpb.Namespace)         { ns.Name = "wrong" }
func isMisnamed(ns *clusterpb.Namespace) bool { return ns.GetName() == "wrong" }

func TestWhatOneOfTheRootsReplicasStartsWithReachesNoMap(t *testing.T) {
	for leader := uint32(1); leader <= 2; leader++ {
		withTrio(t, func(g *trio) {
			g.startRoot(entomb, 1, 2, 3)
			g.haveRootLedBy(leader)
			if _, err := g.client.Refresh(g.t.Context()); (err == nil) != (leader != 1) {
				g.t.Errorf("with node %d as leader, a fresh read gave %v", leader, err)
			}
			g.expectNoCacheToHave("a tombstone", isEntombed)
			if g.maps[2].Map().Namespace("elsewhere") == nil {
				g.t.Error("what two replicas agree on has not reached the map")
			}
		})
	}
}

func TestAChangeThatOneOfTheRootsReplicasGetsWrongReachesNoMap(t *testing.T) {
	for leader := uint32(1); leader <= 2; leader++ {
		withTrio(t, func(g *trio) {
			g.startRoot(misname, 1, 2, 3)
			g.spreadMapOf(2)
			g.haveRootLedBy(leader)
			if err := g.deleteElsewhere(); err != nil {
				g.t.Errorf("a result that all agree on gave %v", err)
			}
			time.Sleep(10 * time.Second)
			g.expectNoCacheToHave("a name", isMisnamed)
			if !route.IsDeleted(g.maps[2].Map(), elsewhere) {
				g.t.Error("what two replicas agree on has not reached the map")
			}
		})
	}
}

// The leader takes the deletion for a repeat, so it has no change that the caches lack.
func TestARootsLeaderThatMissedAChangeGivesNoResultAndNoFreshMap(t *testing.T) {
	withTrio(t, func(g *trio) {
		g.startRoot(entomb, 1, 2, 3)
		g.spreadMapOf(2)
		g.haveRootLedBy(1)
		if err := g.deleteElsewhere(); !errs.Is(err, errs.Unknown) {
			g.t.Errorf("a result that only the leader came to gave %v", err)
		}
		if _, err := g.client.Refresh(g.t.Context()); !errs.Is(err, errs.Unavailable) {
			g.t.Errorf("a fresh read gave %v, at epoch %d", err, g.clientMaps.Map().Epoch())
		}
	})
}

func TestAMapThatDiffersHasTheWrongReplicaStoppedAndTheRootGoesOn(t *testing.T) {
	withPreparedTrio(t, func(g *trio) { g.compareEvery = neverInATest }, func(g *trio) {
		g.startRoot(misname, 1, 2, 3)
		if err := g.deleteElsewhere(); err != nil && !errs.Is(err, errs.Unknown) {
			g.t.Error(err)
		}
		time.Sleep(20 * time.Second)
		if status, _ := g.hosts[1].Status(cluster.RootGroup); status.Stopped == nil {
			g.t.Error("the wrong replica still runs")
		}
		if _, err := g.client.Refresh(g.t.Context()); err != nil || !route.IsDeleted(g.clientMaps.Map(), elsewhere) {
			g.t.Errorf("a fresh read gave %v, and %v", err, g.clientMaps.Map().Since(0))
		}
		g.expectNoCacheToHave("a name", isMisnamed)
	})
}

func TestTheRootKeepsUpWithManyChangesWhileAVoterIsDead(t *testing.T) {
	withTrio(t, func(g *trio) {
		g.startRoot(func(*clusterpb.Namespace) {}, 1, 2, 3)
		g.haveRootLedBy(1)
		g.nets[3].Close()
		var callers sync.WaitGroup
		for caller := range 2 * keptMaps {
			callers.Go(func() {
				for i := range 3 {
					name := fmt.Sprint("n", caller, "-", i)
					join := &clusterpb.Join{NewestLevel: level.Newest, Node: &clusterpb.Node{Name: name, Zone: "a", Address: name + ":1", DiskId: name, Gateway: true}}
					_, err := g.client.Root(g.t.Context(), &clusterpb.Command{Op: &clusterpb.Command_Join{Join: join}})
					if err != nil || g.clientMaps.Map().NodeNamed(name) == nil {
						g.t.Errorf("the join of %s gave %v, or is not in the map", name, err)
					}
				}
			})
		}
		callers.Wait()
	})
}

// A refused command changes no map, so the fresh read is the first to need a second at its entry.
func TestTheRootIsReadWhileOneFollowerIsFullAndTheOtherDead(t *testing.T) {
	withTrio(t, func(g *trio) {
		g.startRoot(func(*clusterpb.Namespace) {}, 1, 2, 3)
		g.haveRootLedBy(1)
		g.ailing[2].Store(new(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt || op.Kind == errorfs.OpCreate {
				return syscall.ENOSPC
			}
			return nil
		}))
		defer g.ailing[2].Store(nil)
		for range 2 {
			if _, err := g.client.Root(g.t.Context(), &clusterpb.Command{}); !errs.Is(err, errs.Invalid) {
				g.t.Errorf("an empty command gave %v", err)
			}
			time.Sleep(time.Second)
		}
		g.nets[3].Close()
		time.Sleep(5 * time.Second)
		if _, err := g.client.Refresh(g.t.Context()); err != nil {
			g.t.Errorf("a fresh read gave %v", err)
		}
	})
}

// Its node's saved map may be lost, and its rows all that is left of the root.
func TestAReplicaOfTheRootThatStartsAloneGivesItsMapToARecovery(t *testing.T) {
	withTrio(t, func(g *trio) {
		g.startRoot(entomb, 2)
		if g.servers[2].ReleaseMapForRecovery(); g.maps[2].Map().Namespace("elsewhere") == nil {
			g.t.Error("the recovery does not get its rows")
		}
	})
}

func TestAReplicaOfTheRootThatStartsAloneGivesNoWrongMap(t *testing.T) {
	withTrio(t, func(g *trio) {
		g.startRoot(entomb, 1)
		g.spreadMapOf(1)
		g.expectNoCacheToHave("a tombstone", isEntombed)
		g.startRoot(entomb, 2, 3)
		if g.spreadMapOf(2); g.maps[1].Map().Namespace("elsewhere") == nil {
			g.t.Error("what the other two agree on has not reached its map")
		}
	})
}

// Simulated time passes only while every goroutine waits, so the start does not return if one spins.
func TestAReplicaOfTheRootRestsWhileItsNodeHasPromisedALaterEra(t *testing.T) {
	withTrio(t, func(g *trio) {
		g.maps[2].Promise(1)
		g.startRoot(func(*clusterpb.Namespace) {}, 1, 2, 3) // The other two are a majority without it.
		if g.maps[2].Map().Namespace("elsewhere") != nil || g.maps[3].Map().Namespace("elsewhere") == nil {
			g.t.Error("the fenced node has taken the map, or the other has not")
		}
	})
}
