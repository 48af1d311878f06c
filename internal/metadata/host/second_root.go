package host

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
)

// answerFromRootRows does not read the cache, which may have come from any other replica.
func (s *Server) answerFromRootRows(c call) {
	query := &metapb.MapQuery{}
	if err := query.UnmarshalVT(c.Body); err != nil {
		c.refuse(errs.New(errs.Invalid, "malformed query: %v", err))
		return
	}
	rows, err := s.host.View(cluster.RootGroup)
	if err != nil {
		c.refuse(err)
		return
	}
	defer rows.Close()
	var read *clusterpb.Delta
	if query.OnlyGroup == 0 {
		read = cluster.ReadGroups(rows)
	} else {
		read = cluster.ReadGroup(rows, query.OnlyGroup)
	}
	if err := rows.Err(); err != nil {
		c.refuse(errs.New(errs.Unavailable, "a replica could not read its tables: %v", err))
		return
	}
	status, _ := s.host.Status(cluster.RootGroup)
	c.reply(&metapb.Reply{
		Body: route.Encode(read), Origin: uint64(status.Origin), Disputed: status.InDoubt,
		OnlyVoter: slices.Equal(status.Voters, []consensus.ReplicaID{status.Self}),
	}, nil)
}
