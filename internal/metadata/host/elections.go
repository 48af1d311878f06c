package host

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
)

const (
	// Elections beyond maxUntoldElections are left for the gateways to find out.
	maxUntoldElections = 4096
	// In a cluster with more than fewGateways, only those of a namespace's home are told.
	fewGateways = 32
)

// noteElection is consensus.Config.Elected.
func (s *Server) noteElection(group uint64, leader, former consensus.ReplicaID) {
	if group == cluster.RootGroup {
		return
	}
	select {
	case s.elections <- &metapb.Election{Group: group, Leader: uint64(leader), Former: uint64(former)}:
	default:
	}
}

// tellElections sends route.KindElected.
func (s *Server) tellElections(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-s.elections:
			elections := []*metapb.Election{first}
			for len(s.elections) > 0 {
				elections = append(elections, <-s.elections)
			}
			if m := s.maps.Map(); m.ClusterLevel() >= level.Three {
				s.tellGateways(m, elections)
			}
		}
	}
}

func (s *Server) tellGateways(m *cluster.Map, elections []*metapb.Election) {
	gateways := slices.DeleteFunc(slices.Clone(m.Nodes()), func(node *clusterpb.Node) bool { return !node.Gateway || node.Down })
	for _, gateway := range gateways {
		news := elections
		if len(gateways) > fewGateways {
			news = slices.DeleteFunc(slices.Clone(elections), func(e *metapb.Election) bool {
				home := m.Home(m.ReplicaSet(e.Group).GetHome())
				return home.GetStandby() != gateway.Id && !slices.Contains(home.GetGateways(), gateway.Id)
			})
		}
		if len(news) > 0 {
			s.net.Send(cluster.Peer(gateway), transport.Control, route.KindElected, &metapb.Elections{Elections: news})
		}
	}
}
