package quorum

import (
	"fmt"

	"github.com/tidewater-imaging/varve/internal/base/transport"
)

// ReplicaID is a Raft ID: node (24 bits), incarnation (16) and generation (24). A group never uses one twice.
type ReplicaID uint64

// NewReplicaID names the replica of that generation on a peer.
func NewReplicaID(p transport.Peer, generation uint32) ReplicaID {
	return ReplicaID(p.Node&0xffffff)<<40 | ReplicaID(p.Incarnation&0xffff)<<24 | ReplicaID(generation&0xffffff)
}

// Peer returns where the replica lives.
func (r ReplicaID) Peer() transport.Peer {
	return transport.Peer{Node: uint32(r >> 40), Incarnation: uint32(r>>24) & 0xffff}
}

// Generation tells apart the replicas that one peer has had of a group.
func (r ReplicaID) Generation() uint32 { return uint32(r) & 0xffffff }

func (r ReplicaID) String() string {
	return fmt.Sprintf("%d.%d.%d", r.Peer().Node, r.Peer().Incarnation, r.Generation())
}

// ReplicaIDs reads a list as rows and messages hold it.
func ReplicaIDs(numbers []uint64) []ReplicaID {
	var ids []ReplicaID
	for _, n := range numbers {
		ids = append(ids, ReplicaID(n))
	}
	return ids
}
