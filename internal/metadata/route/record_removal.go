package route

import (
	"context"
	"math"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/notary"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/metapb"
)

// KindCommitted has a Request. Its Reply has an index that covers all that was committed before.
const KindCommitted = transport.KindMeta + 14

// RecordRemoval has the notaries keep that a namespace has removed a snapshot, or with "" that it has ended, for the sake of replicas
// that are read without their majority. It must come before Withdraw. If too few have it, it returns the rest.
func (c *Client) RecordRemoval(ctx context.Context, group uint64, snapshot string) (unheard []uint64, err error) {
	m := c.maps.Map()
	machines, index := m.Machines(), uint64(math.MaxUint64)
	if len(machines) < quorum.LeastStrict {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	if snapshot != "" {
		index, err = c.committed(ctx, group)
		if err != nil {
			return nil, err
		}
	}
	if m.ClusterLevel() < level.Three {
		snapshot = "" // The notaries of 120cca21 know no names.
	}
	for _, peer := range notary.RecordRemoval(ctx, c.net, machines, group, index, snapshot) {
		unheard = append(unheard, uint64(consensus.NewReplicaID(peer, 0)))
	}
	return unheard, nil
}

func (c *Client) committed(ctx context.Context, group uint64) (index uint64, err error) {
	for ; ctx.Err() == nil; background.Sleep(ctx, relayAfter) {
		replicas := append([]uint64{uint64(c.Leader(group))}, c.maps.Map().Leaders(group)...)
		for _, replica := range slices.DeleteFunc(replicas, func(replica uint64) bool { return replica == 0 || c.suspect(replica) }) {
			attempt, cancel := context.WithTimeout(ctx, AttemptTimeout)
			response, err := c.net.Call(attempt, consensus.ReplicaID(replica).Peer(), transport.Control, KindCommitted, &metapb.Request{Group: group})
			cancel()
			if reply := (&metapb.Reply{}); err == nil && reply.UnmarshalVT(response) == nil && reply.Committed != 0 {
				return reply.Committed, nil
			}
		}
	}
	return 0, ctx.Err()
}
