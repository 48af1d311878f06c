package route

import (
	"context"
	"math"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
)

// Archived reports whether the root has said just now that a namespace, which this node's map lacks, was deleted long ago.
// No answer is a no (rule 5).
func (c *Client) Archived(ctx context.Context, id uint64) bool {
	m, delta := c.maps.Map(), &clusterpb.Delta{}
	if m.ArchivedEpoch() == 0 {
		return false
	}
	request := &metapb.Request{Group: cluster.RootGroup, Body: Encode(&metapb.MapQuery{Since: math.MaxUint64, Archived: id})}
	err := c.search(KindQuery, request, "", m.Root()).run(ctx, delta)
	return err == nil && len(delta.Namespaces) == 1 && delta.Namespaces[0].Id == id && delta.Namespaces[0].Tombstone != nil
}
