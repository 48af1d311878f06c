package host

import (
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
)

func (s *Server) handlePresent(_ transport.Peer, _ []byte, reply transport.Reply) {
	if reply == nil {
		return
	}
	if soundness := s.host.Soundness(); soundness.Failure != nil || soundness.Blank {
		reply(nil, errs.New(errs.Unavailable, "this node's replicas have stopped"))
		return
	}
	reply(transport.Raw(nil), nil)
}
