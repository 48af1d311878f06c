package cluster_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const recoveredID = 77

func rootWithANamespace(t *testing.T) *root {
	r := newRoot(t)
	r.grow(6, "abc")
	r.expect("", create(recoveredID, "tiles", 3))
	return r
}

func (r *root) endEra() *clusterpb.Command {
	return &clusterpb.Command{Op: &clusterpb.Command_EndEra{EndEra: &clusterpb.EndEra{Group: recoveredID, SeenEpoch: r.cache.Map().ReplicaSet(recoveredID).Epoch}}}
}

func (r *root) heirOn(node uint32) consensus.ReplicaID {
	return cluster.Replica(r.cache.Map().Node(node), r.cache.Map().ReplicaSet(recoveredID).EraGeneration)
}

func chooseSurvivor(heir consensus.ReplicaID) *clusterpb.Command {
	return &clusterpb.Command{Op: &clusterpb.Command_ChooseSurvivor{ChooseSurvivor: &clusterpb.ChooseSurvivor{Group: recoveredID, Replica: uint64(heir)}}}
}

func (r *root) changeTiles(change *clusterpb.ReplicaChange) (taken bool) {
	change.Group, change.SeenEpoch = recoveredID, r.cache.Map().ReplicaSet(recoveredID).Epoch
	r.apply(&clusterpb.Command{Op: &clusterpb.Command_ChangeReplicas{ChangeReplicas: &clusterpb.ChangeReplicas{Changes: []*clusterpb.ReplicaChange{change}}}})
	return r.cache.Map().ReplicaSet(recoveredID).Epoch != change.SeenEpoch
}

// beginEra recovers the root from a map.
func (r *root) beginEra(from *cluster.Map) {
	next := from.NextEra(0)
	begin := &clusterpb.BeginEra{Map: from.Since(0), Replica: uint64(from.RootHeir(from.Node(2), next)), Silent: []uint32{1}}
	batch := r.db.Batch(cluster.RootGroup)
	defer batch.Close()
	r.machine.Apply(batch, era.Start(next), fuzztest.Encode(&clusterpb.Command{Op: &clusterpb.Command_BeginEra{BeginEra: begin}}))
	must(r.t, batch.Commit())
	r.reopen()
}

func TestAnEraHasOneHeirAndGrowsOnlyOnceThatLeads(t *testing.T) {
	r := rootWithANamespace(t)
	old, end := r.cache.Map().Leaders(recoveredID), r.endEra()
	r.expect("", end)
	r.expect(errs.Conflict, end)
	overtaken := r.heirOn(1)
	r.expect("", r.endEra())
	heir := r.heirOn(2)
	r.expect(errs.Conflict, chooseSurvivor(overtaken))
	r.expect("", chooseSurvivor(heir))
	r.expect("", chooseSurvivor(heir))
	r.expect(errs.Conflict, chooseSurvivor(r.heirOn(3)))
	enlist := func() bool {
		m := r.cache.Map()
		return r.changeTiles(&clusterpb.ReplicaChange{Act: clusterpb.Act_ACT_ENLIST, Replica: uint64(cluster.Replica(m.Node(3), m.ReplicaSet(recoveredID).Generation+1))})
	}
	if m := r.cache.Map(); m.Heir(recoveredID) != heir || !m.Retired(recoveredID, consensus.ReplicaID(old[0])) || m.NamespaceByID(recoveredID).Era != 2 {
		t.Fatalf("the namespace is %v", m.NamespaceByID(recoveredID))
	}
	if enlist() || r.changeTiles(&clusterpb.ReplicaChange{Act: clusterpb.Act_ACT_RELIST, Voters: old}) {
		t.Fatal("a replica has come before the heir led")
	}
	if !r.changeTiles(&clusterpb.ReplicaChange{Act: clusterpb.Act_ACT_RELIST, Voters: []uint64{uint64(heir)}}) || r.cache.Map().Heir(recoveredID) != 0 || !enlist() {
		t.Fatalf("the namespace is %v", r.cache.Map().NamespaceByID(recoveredID))
	}
}

func TestOnlyANamespaceWithNoReplicaLeftIsDeletedWithoutItsSeal(t *testing.T) {
	r := rootWithANamespace(t)
	abandon := bury(recoveredID, 0, true)
	abandon.GetDeleteNamespace().Tombstone.Abandoned = true
	for _, replica := range r.cache.Map().Leaders(recoveredID) {
		r.expect(errs.Conflict, abandon)
		node := r.cache.Map().Current(consensus.ReplicaID(replica).Peer())
		removal := &clusterpb.RemoveNode{Id: node.Id, Incarnation: node.Incarnation, SeenEpoch: node.Epoch, Force: true}
		r.expect("", &clusterpb.Command{Op: &clusterpb.Command_RemoveNode{RemoveNode: removal}})
	}
	r.expect("", abandon)
}

func TestARecoveredRootGivesNoNumberThatTheLostOneMayHave(t *testing.T) {
	r, lost := rootWithANamespace(t), rootWithANamespace(t)
	r.beginEra(lost.cache.Map())
	for _, each := range []*root{r, lost} {
		each.expect("", each.join(describe("late", "a", fmt.Sprint("disk-", each.cache.Map().Era()))))
		each.expect("", create(recoveredID+1+uint64(each.cache.Map().Era()), "late", 3))
		each.expect("", each.endEra())
	}
	now, then := r.cache.Map(), lost.cache.Map()
	if cluster.Peer(now.NodeNamed("late")) == cluster.Peer(then.NodeNamed("late")) || !now.Node(1).Down {
		t.Errorf("the nodes are %v", now.Nodes())
	}
	if last := then.Namespace("tiles").Era; era.Of(now.Namespace("late").Origin) <= last || now.Namespace("tiles").Era <= last {
		t.Errorf("the lost root has given era %d, and the namespaces are %v", last, now.Namespaces())
	}
	lost.cache.Merge(now.Since(then.Epoch()))
	sameMap(t, "a map that had gone further", lost.cache.Map(), now)
}

func TestANodePromisesAnEraOnceAndThenTakesNoOlderMap(t *testing.T) {
	r, cache := rootWithANamespace(t), cluster.NewCache()
	cache.Merge(r.cache.Map().Since(0))
	fenced := cache.Map()
	if next := fenced.NextEra(0); !cache.Promise(next) || cache.Promise(next) || !cache.Retired(cluster.RootGroup, consensus.ReplicaID(fenced.Root()[0])) {
		t.Fatal("the promise was not made just once")
	}
	r.expect("", r.mark(2, true))
	if cache.Merge(r.cache.Map().Since(0)) {
		t.Fatal("the old root's map was taken")
	}
	if r.beginEra(fenced); !cache.Merge(r.cache.Map().Since(fenced.Epoch())) || !cache.Map().Node(2).Down {
		t.Fatal("the survivor's own newer map was not taken")
	}
}

func TestARecoveredRootTakesTheVotersThatTheLostOneHadMoved(t *testing.T) {
	r := rootWithANamespace(t)
	r.beginEra(r.cache.Map())
	before := r.cache.Map().Leaders(recoveredID)
	moved := uint64(consensus.NewReplicaID(transport.Peer{Node: 40, Incarnation: 1}, 2))
	after := []uint64{before[1], before[2], moved}
	if r.cache.Map().Left(recoveredID, consensus.ReplicaID(moved)) || !r.changeTiles(&clusterpb.ReplicaChange{Act: clusterpb.Act_ACT_RELIST, Voters: after}) {
		t.Fatal("the replica that was moved would be erased")
	}
	if got := r.cache.Map().Leaders(recoveredID); !slices.Equal(got, after) {
		t.Fatalf("the voters are %v, want %v", got, after)
	}
}

func TestARecoveredRootGivesAMirrorANameOnlyOnItsAdminsWord(t *testing.T) {
	r := newRoot(t)
	r.grow(6, "abc")
	r.beginEra(r.cache.Map())
	mirror := create(recoveredID, "tiles", 3)
	mirror.GetCreateNamespace().MirrorOf = 77
	r.expect(errs.Conflict, mirror)
	mirror.GetCreateNamespace().Reuse = true
	r.expect("", mirror)
}

func TestAnUnfinishedMirrorThatWasRecoveredLeavesItsNameNoNumberThatItMayHaveShown(t *testing.T) {
	r, mirror := newRoot(t), create(recoveredID, "tiles", 3)
	r.grow(6, "abc")
	mirror.GetCreateNamespace().MirrorOf = 77
	r.expect("", mirror)
	r.expect("", r.endEra())
	r.expect("", buryAt(recoveredID, 42))
	r.expect("", reuse(recoveredID+1, "tiles"))
	r.wantOrigin("tiles", era.Start(1))
}
