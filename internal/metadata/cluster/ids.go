package cluster

import (
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// FirstGeneration is the generation of every group's founders.
const FirstGeneration = 1

// Peer names the incarnation that a record describes.
func Peer(node *clusterpb.Node) transport.Peer {
	return transport.Peer{Node: node.Id, Incarnation: node.Incarnation}
}

// Replica returns a Raft ID on the incarnation that a record describes.
func Replica(node *clusterpb.Node, generation uint32) consensus.ReplicaID {
	return consensus.NewReplicaID(Peer(node), generation)
}

// Current returns the record of that very incarnation, or nil if the map does not know it or shows it replaced.
func (m *Map) Current(peer transport.Peer) *clusterpb.Node {
	if node := m.Node(peer.Node); node != nil && node.Incarnation == peer.Incarnation {
		return node
	}
	return nil
}
