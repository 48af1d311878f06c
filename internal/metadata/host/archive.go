package host

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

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
	root := route.NewClient(s.net, s.maps)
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
