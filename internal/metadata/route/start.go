package route

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Start is ProposeOn for a small command and a caller that cannot wait, so that commands for many namespaces can leave
// in one transport.Together. done is called once, and must not block.
func (c *Client) Start(ns *clusterpb.Namespace, command *pb.Command, on *Evidence, done func(*pb.Result, Doubt, error)) {
	s := c.proposal(ns, command, on)
	leader := c.Leader(ns.Id)
	finish := func() {
		result, err := s.propose(context.Background(), command)
		done(result, s.doubt, err)
	}
	if leader == 0 || on.old() || c.net.Suspect(leader.Peer().Node) {
		go finish()
		return
	}
	// Like any other, this call stays out if it is slow. A second copy would double the work of a leader that is behind.
	if pending, err := c.net.Begin(leader.Peer(), transport.Calls, KindPropose, s.request); err == nil {
		s.late = append(s.late, lateCall{pending, leader, time.Now()})
	}
	go func() {
		s.asked = leader
		reply, err := s.ask(context.Background(), AttemptTimeout)
		s.first = &attempt{reply, err}
		finish()
	}()
}

// attempt is what came of asking one replica.
type attempt struct {
	reply *metapb.Reply
	err   error
}

// hear reads a replica's reply, and notes whether the lack of one leaves a doubt.
func (s *search) hear(data []byte, err error) (*metapb.Reply, error) {
	reply := &metapb.Reply{}
	if err == nil {
		err = reply.UnmarshalVT(data)
	}
	if err == nil {
		return reply, nil
	}
	code := errs.Code(err)
	if code == "" {
		s.silent = s.asked
	}
	if code == errs.Unknown || code == "" && !errors.Is(err, transport.ErrNotSent) {
		s.doubt = true
	}
	return nil, err
}
