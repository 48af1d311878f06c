package host

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestARootThatHasNotHeardFromANamespaceSecondsNoDropOfARetiredReplica(t *testing.T) {
	const recovered, generation = 77, 4097
	retired := consensus.NewReplicaID(transport.Peer{Node: 1, Incarnation: 1}, 1)
	for _, unconfirmed := range []bool{false, true} {
		set := &clusterpb.ReplicaSet{Generation: generation, EraGeneration: generation, Unconfirmed: unconfirmed}
		ns := &clusterpb.Namespace{Id: recovered, Name: "tiles", Epoch: 1, Era: 1, ReplicaSet: set}
		for node := range uint32(3) {
			id := uint64(consensus.NewReplicaID(transport.Peer{Node: node + 2, Incarnation: 1}, generation))
			ns.Replicas, set.Replicas = append(ns.Replicas, id), append(set.Replicas, &clusterpb.Replica{Id: id})
		}
		m := cluster.NewMap(&clusterpb.Delta{Epoch: 1, Namespaces: []*clusterpb.Namespace{ns}})
		if got := mayDrop(m, recovered, retired); got == unconfirmed {
			t.Errorf("unconfirmed is %v, and mayDrop gives %v", unconfirmed, got)
		}
		if !isUnwanted(m, recovered, retired) {
			t.Errorf("unconfirmed is %v, and the retired replica would answer reads", unconfirmed)
		}
	}
}
