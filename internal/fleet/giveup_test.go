package fleet

import (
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
