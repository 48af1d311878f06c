package fleet

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/cluster"
	"github.com/tidewater-imaging/varve/internal/consensus"
	"github.com/tidewater-imaging/varve/internal/transport"
	"github.com/tidewater-imaging/varve/internal/witness"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestTheWordIsForTheNodeItselfIfItsPresentDiskIsSilentAndWaitedFor(t *testing.T) {
	node := &clusterpb.Node{Id: 3, Name: "n3", Incarnation: 2}
	m := cluster.NewMap(&clusterpb.Delta{Nodes: []*clusterpb.Node{node}})
	earlier := consensus.NewReplicaID(transport.Peer{Node: 3, Incarnation: 1}, 1)
	waits := []witness.Wait{{Group: 9, For: []transport.Peer{earlier.Peer()}, Lost: []consensus.ReplicaID{earlier}}}
	if left, found := remainsOf(m, node, false, waits); !found || left.incarnation != 1 {
		t.Fatalf("with only the earlier disk waited for, the remains are %+v, %v", left, found)
	}
	waits = append(waits, witness.Wait{Group: cluster.RootGroup, For: []transport.Peer{cluster.Peer(node)}})
	if left, found := remainsOf(m, node, false, waits); found {
		t.Fatalf("only %+v would be given up, and the root would wait on", left)
	}
}

func TestTwoDeadNodesThatDifferentGroupsWaitForDoNotKeepEachOtherFromBeingRemoved(t *testing.T) {
	waitFor := func(node uint32) witness.Wait {
		return witness.Wait{Group: 10 * uint64(node), For: []transport.Peer{{Node: node, Incarnation: 1}}}
	}
	waits, answered := []witness.Wait{waitFor(1), waitFor(2), waitFor(3)}, map[uint32]bool{3: true}
	for node, want := range map[uint32][]uint64{1: {10, 20}, 2: {20, 10}, 4: nil} {
		if got := stalledBy(waits, &clusterpb.Node{Id: node, Incarnation: 1}, answered); !slices.Equal(got, want) {
			t.Errorf("the removal of node %d does without the counts of %v, want %v", node, got, want)
		}
	}
}
