package cluster_test

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func (r *root) changeReplicas(group uint64, act clusterpb.Act, replica uint64) *clusterpb.Command {
	change := &clusterpb.ReplicaChange{Group: group, SeenEpoch: r.cache.Map().ReplicaSet(group).GetEpoch(), Replica: replica, Act: act}
	return &clusterpb.Command{Op: &clusterpb.Command_ChangeReplicas{ChangeReplicas: &clusterpb.ChangeReplicas{Changes: []*clusterpb.ReplicaChange{change}}}}
}

func (r *root) enlist(group uint64, node uint32) *clusterpb.Command {
	m := r.cache.Map()
	return r.changeReplicas(group, clusterpb.Act_ACT_ENLIST, uint64(cluster.Replica(m.Node(node), m.ReplicaSet(group).Generation+1)))
}

// takes applies a change of replicas, and checks whether it changed the map.
func (r *root) takes(want bool, command *clusterpb.Command) {
	r.t.Helper()
	if before := r.cache.Map().Epoch(); (r.expect("", command).Epoch > before) != want {
		r.t.Fatalf("%v: taken is %v", command, !want)
	}
}

func TestOnlyAMapThatKnewAReplicaProvesItsRemoval(t *testing.T) {
	for _, group := range []uint64{cluster.RootGroup, 100} {
		r := newRoot(t)
		r.expect("", create(100, "tiles", 0))
		r.grow(2, "ab")
		founder := r.cache.Map().Root()[0]
		r.takes(false, r.changeReplicas(group, clusterpb.Act_ACT_DISMISS, founder))
		r.takes(false, r.changeReplicas(group, clusterpb.Act_ACT_REMOVE, founder))
		before, addition := r.cache.Map(), r.enlist(group, 2)
		replica := cluster.Replica(before.Node(2), 2)
		r.takes(true, addition)
		r.takes(false, r.enlist(group, 2))
		if m := r.cache.Map(); before.Left(group, replica) || m.Left(group, replica) || m.ListedAt(group, replica) != m.Epoch() {
			t.Fatal("the replica counts as removed before it was, or was not listed just now")
		}
		r.takes(true, r.changeReplicas(group, clusterpb.Act_ACT_REMOVE, uint64(replica)))
		r.takes(false, addition)
		r.takes(false, r.changeReplicas(group, clusterpb.Act_ACT_ENLIST, uint64(replica)))
		if m := r.cache.Map(); !m.Left(group, replica) || m.Replica(group, replica) != nil {
			t.Fatal("the replica does not count as removed")
		}
	}
}

func TestAReplicaOnlyGoesForwardAndIsListedAsAVoterFromItsConfirmationUntilItIsRemoved(t *testing.T) {
	r := newRoot(t)
	r.expect("", create(100, "tiles", 0))
	r.grow(2, "ab")
	r.takes(true, r.enlist(100, 2))
	id := uint64(cluster.Replica(r.cache.Map().Node(2), 2))
	admit, confirm, dismiss, remove := clusterpb.Act_ACT_ADMIT, clusterpb.Act_ACT_CONFIRM, clusterpb.Act_ACT_DISMISS, clusterpb.Act_ACT_REMOVE
	for _, c := range []struct {
		refused         []clusterpb.Act
		next            clusterpb.Act
		listed, mayLead bool
	}{
		{[]clusterpb.Act{confirm, dismiss}, admit, false, true},
		{[]clusterpb.Act{admit, remove}, confirm, true, true},
		{[]clusterpb.Act{admit, confirm, remove}, dismiss, true, true},
		{[]clusterpb.Act{admit, confirm, dismiss}, remove, false, false},
	} {
		for _, act := range c.refused {
			r.takes(false, r.changeReplicas(100, act, id))
		}
		r.takes(true, r.changeReplicas(100, c.next, id))
		if m := r.cache.Map(); slices.Contains(m.Namespace("tiles").Replicas, id) != c.listed || slices.Contains(m.Leaders(100), id) != c.mayLead {
			t.Fatalf("after %v: %v", c.next, m.Namespace("tiles"))
		}
	}
}

func TestALostReplicaKeepsItsNodeUntilItIsRemoved(t *testing.T) {
	r := newRoot(t)
	r.grow(3, "abc")
	r.expect("", create(100, "tiles", 0))
	id := consensus.ReplicaID(r.cache.Map().Namespace("tiles").Founders[0])
	for _, act := range []clusterpb.Act{clusterpb.Act_ACT_LOSE, clusterpb.Act_ACT_DISMISS} {
		r.takes(true, r.changeReplicas(100, act, uint64(id)))
		r.takes(false, r.enlist(100, id.Peer().Node))
		if !r.cache.Map().Lost(100, id) {
			t.Fatalf("after %v it does not count as lost", act)
		}
	}
	r.takes(true, r.changeReplicas(100, clusterpb.Act_ACT_REMOVE, uint64(id)))
	r.takes(true, r.enlist(100, id.Peer().Node))
}

func TestFoundersShareNoMachineIfTheyCanHelpIt(t *testing.T) {
	r := newRoot(t)
	for _, name := range []string{"x1", "x2", "x3", "y1", "y2", "y3"} {
		node := describe(name, "a", "disk-"+name)
		node.Machine = name[:1]
		r.expect("", r.join(node))
	}
	for i, name := range []string{"one", "two", "three", "four"} {
		r.expect("", create(uint64(100+i), name, 3))
		machines := map[string]bool{}
		for _, id := range r.cache.Map().Namespace(name).Founders {
			machines[r.cache.Map().Node(consensus.ReplicaID(id).Peer().Node).Machine] = true
		}
		if len(machines) != 3 {
			t.Fatalf("%s is on the machines %v", name, machines)
		}
	}
}

func TestAReplicaThatLeavesIsFormerUntilItIsDroppedOrCrowdedOut(t *testing.T) {
	r := newRoot(t)
	r.expect("", create(100, "tiles", 0))
	r.grow(2, "ab")
	admit, confirm, dismiss := clusterpb.Act_ACT_ADMIT, clusterpb.Act_ACT_CONFIRM, clusterpb.Act_ACT_DISMISS
	pass := func(remember bool, acts ...clusterpb.Act) uint64 {
		enlist := r.enlist(100, 2)
		r.takes(true, enlist)
		id := enlist.GetChangeReplicas().Changes[0].Replica
		for _, act := range acts {
			r.takes(true, r.changeReplicas(100, act, id))
		}
		remove := r.changeReplicas(100, clusterpb.Act_ACT_REMOVE, id)
		remove.GetChangeReplicas().Changes[0].Remember = remember
		r.takes(true, remove)
		return id
	}
	expect := func(want ...uint64) {
		t.Helper()
		if got := r.cache.Map().Namespace("tiles").Former; !slices.Equal(got, want) {
			t.Fatalf("the former replicas are %x, not %x", got, want)
		}
	}
	pass(false, admit, confirm, dismiss) // as in an older log
	pass(true)
	pass(true, admit, confirm, clusterpb.Act_ACT_LOSE, dismiss)
	expect()
	first, second := pass(true, admit, confirm, dismiss), pass(true, admit, dismiss)
	expect(first, second)
	r.takes(true, r.changeReplicas(100, clusterpb.Act_ACT_FORGET, first))
	r.takes(false, r.changeReplicas(100, clusterpb.Act_ACT_FORGET, first))
	r.takes(false, r.changeReplicas(cluster.RootGroup, clusterpb.Act_ACT_FORGET, second))
	expect(second)
	var newest []uint64
	for range 8 { // With the founder they are as many as a group may have replicas.
		newest = append(newest, pass(true, admit, confirm, dismiss))
	}
	expect(newest...)
}
