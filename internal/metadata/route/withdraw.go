package route

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
)

// In an outage one replica's rows serve a snapshot, once the notaries have told it of each removal that it lacks (RecordRemoval). Beside that,
// a removal is acknowledged only once every replica has heard of it. A replica of 120cca21 asks no notary for an hour, and one that is
// behind could vouch for a snapshot beside the original of a copied disk. One that its leader cannot reach may hear of it from any node.
// It keeps that in memory, since after a restart it vouches for nothing until it has all that was removed by then (consensus.MayLack).

const (
	// withdrawTimeout is how long a removal waits for its replicas, before it says that it does not know.
	withdrawTimeout = 2 * AttemptTimeout
	// relayAfter spares the other nodes, if the replica answers as it should.
	relayAfter = 100 * time.Millisecond
)

// Withdraw tells of a committed removal: of a snapshot, or of the namespace if that is "". It tells the replicas that `ns` lists,
// the former ones too, and those that are given, and returns the ones that have not heard, unless they are gone for good.
func (c *Client) Withdraw(ctx context.Context, ns *clusterpb.Namespace, snapshot string, voters []uint64) (unheard []uint64) {
	replicas := slices.Concat(ns.Replicas, ns.Former, voters)
	for _, replica := range ns.ReplicaSet.GetReplicas() {
		replicas = append(replicas, replica.Id)
	}
	slices.Sort(replicas)
	replicas = slices.Compact(replicas)
	ctx, cancel := context.WithTimeout(ctx, withdrawTimeout)
	defer cancel()
	var tellings sync.WaitGroup
	for i, replica := range replicas {
		tellings.Go(func() {
			for pause := relayAfter; ctx.Err() == nil; pause *= 2 {
				if givenUp(c.maps.Map(), ns.Id, consensus.ReplicaID(replica)) || c.tell(ctx, ns, &metapb.Withdrawal{Replica: replica, Snapshot: snapshot}) {
					replicas[i] = 0
					return
				}
				background.Sleep(ctx, pause)
			}
		})
	}
	tellings.Wait()
	return slices.DeleteFunc(replicas, func(replica uint64) bool { return replica == 0 })
}

// givenUp reports whether a replica is known to serve no more. That it has been replaced, or its node declared dead, is not
// enough: the node may be cut off, and know nothing of that.
func givenUp(m *cluster.Map, group uint64, id consensus.ReplicaID) bool {
	return m.Left(group, id) && !m.Former(group, id) || m.Lost(group, id)
}

// tell tries the replica's own node, and then a few others too.
func (c *Client) tell(ctx context.Context, ns *clusterpb.Namespace, w *metapb.Withdrawal) bool {
	ctx, cancel := context.WithTimeout(ctx, AttemptTimeout)
	defer cancel()
	request, heard := &metapb.Request{Group: ns.Id, Body: Encode(w)}, make(chan bool, 1+secondOpinions)
	through := func(peer transport.Peer) {
		_, err := c.net.Call(ctx, peer, transport.Control, KindWithdraw, request)
		heard <- err == nil
	}
	go through(consensus.ReplicaID(w.Replica).Peer())
	others, awaited := c.others(), 1
	select {
	case ok := <-heard:
		if awaited--; ok {
			return true
		}
	case <-time.After(relayAfter):
	}
	for _, peer := range others {
		go through(peer)
	}
	for range awaited + len(others) {
		if <-heard {
			return true
		}
	}
	return false
}
