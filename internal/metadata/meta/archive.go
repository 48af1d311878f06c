package meta

import (
	"context"
	"math"
	"time"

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
	request := &metapb.Request{Group: cluster.RootGroup, Body: encode(&metapb.MapQuery{Since: math.MaxUint64, Archived: id})}
	err := c.search(kindQuery, request, "the root group", m.Root()).run(ctx, delta)
	return err == nil && len(delta.Namespaces) == 1 && delta.Namespaces[0].Id == id && delta.Namespaces[0].Tombstone != nil
}

func (s *Server) answerArchived(c call, id uint64) {
	rows, err := s.host.View(cluster.RootGroup)
	if err != nil {
		c.refuse(err)
		return
	}
	defer rows.Close()
	delta := &clusterpb.Delta{}
	if ns := cluster.Archived(rows, id); ns != nil && rows.Err() == nil {
		delta.Namespaces = append(delta.Namespaces, ns)
	}
	c.answer(delta, 0)
}

// dropArchived drops the replicas whose tombstones came and went while this node was away.
func (s *Server) dropArchived(ctx context.Context) {
	root := NewClient(s.net, s.maps)
	for followed := uint64(0); ; {
		changed := s.maps.Changed()
		var again <-chan time.Time
		if m := s.maps.Map(); m.ArchivedEpoch() > followed {
			for _, group := range s.host.Groups() {
				if group != cluster.RootGroup && m.NamespaceByID(group) == nil && (!root.Archived(ctx, group) || s.dropIfSeconded(ctx, group) != nil) {
					again = time.After(followAgainAfter)
				}
			}
			if again == nil {
				followed = m.ArchivedEpoch()
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-again:
		}
	}
}
