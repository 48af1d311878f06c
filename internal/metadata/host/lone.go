package host

import (
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
)

// A group's only voter has nobody to ask whether its disk is an image from before the group grew. Nothing on that disk can
// tell it either. So after a restart it serves no client, and only gains voters, unless the node is set never to gain any.

// CheckLone returns why this node's replica of a group must not serve clients, or nil.
func (s *Server) CheckLone(group uint64) error {
	_, refounded := s.refounded.Load(group)
	if !s.mayBeOutgrown && !refounded {
		return nil
	}
	if status, _ := s.host.Status(group); len(status.Voters) != 1 || status.Voters[0] != status.Self {
		return nil
	}
	if refounded {
		return s.checkHeir(group)
	}
	return errs.New(errs.Unavailable, "node %s has restarted as the only voter of its metadata, and cannot tell whether its disk is from before the cluster grew. "+
		"It serves once three meta nodes run. If the cluster has fewer, restart them with --single-voter", s.maps.Map().Node(s.net.Self().Node).GetName())
}

// screenLone lets through what a group needs in order to grow.
func (s *Server) screenLone(kind transport.Kind, from transport.Peer, request *metapb.Request) error {
	if kind != route.KindPropose && kind != route.KindQuery {
		return nil
	}
	err := s.CheckLone(request.Group)
	if err == nil || request.Group != cluster.RootGroup {
		return err
	}
	// This node's own gateway, and its sponsor of joins, ask CheckLone themselves.
	own, command := from == s.net.Self(), &clusterpb.Command{}
	if kind == route.KindQuery && own {
		return nil
	}
	if kind == route.KindPropose && command.UnmarshalVT(request.Body) == nil &&
		(command.GetUpdateNode() != nil || command.GetChangeReplicas() != nil || command.GetJoin() != nil && own) {
		return nil
	}
	return err
}
