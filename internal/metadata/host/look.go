package host

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/metapb"
)

const maxLooks = 1024

// look is FindsLeader for another node.
func (s *Server) look(ctx context.Context, c call) {
	s.aside(c, func() {
		c.reply(&metapb.Reply{Elsewhere: !route.NewClient(s.net, s.maps).FindsLeader(ctx, c.Group)}, nil)
	})
}

// aside moves work that may wait for other nodes off the goroutine of a link.
func (s *Server) aside(c call, run func()) {
	select {
	case s.looks <- struct{}{}:
	default:
		c.refuse(errs.New(errs.Overloaded, "too many nodes ask this one to reach others"))
		return
	}
	go func() {
		defer func() { <-s.looks }()
		run()
	}()
}
