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

// Nearly every request is answered by the leader that was last heard of. So that attempt needs no goroutine, context or
// timer, and only a request that it leaves open gets a goroutine, on which its search goes on.

// Start is ProposeOn for a caller that cannot wait, so that commands for many namespaces can leave in one transport.Together.
// done is called once, and must not block. The command must not be changed until then.
func (c *Client) Start(ns *clusterpb.Namespace, command *pb.Command, on *Evidence, done func(*pb.Result, Doubt, error)) {
	s := c.proposal(ns, command, on)
	s.start(func() {
		result, err := s.propose(context.Background(), command)
		done(result, s.doubt, err)
	})
}

// SentQuery is a Query whose first attempt is out, so that it can leave in a transport.Together too.
type SentQuery search

// SendQuery calls `heard` once that attempt has ended or is slow. `heard` must not block. Finish must be called after it.
func (c *Client) SendQuery(into *SentQuery, ns *clusterpb.Namespace, query *pb.Query, heard func()) {
	c.inquire((*search)(into), ns, query, false).start(heard)
}

// Together has the queries that `send` sends leave in one write for each leader. It must not block.
func (c *Client) Together(send func()) { c.net.Together(send) }

// Strain is that of the node's transport.Net.
func (c *Client) Strain() float64 { return c.net.Strain() }

// Finish returns what Query would, and makes any further attempts.
func (q *SentQuery) Finish(ctx context.Context) (*pb.Answer, uint32, error) {
	return (*search)(q).query(ctx)
}

// start makes the first attempt, and then has finish run the search: on the link's goroutine if that has only to read the reply.
func (s *search) start(finish func()) {
	leader := s.Leader(s.request.Group)
	if leader == 0 || s.evidence.old() || s.net.Suspect(leader.Peer().Node) || s.attemptTimeout() > AttemptTimeout {
		go finish()
		return
	}
	s.asked = leader
	s.net.Attempt(leader.Peer(), s.lane, s.kind, s.request, AttemptTimeout, func(data []byte, err error) {
		// Like any other, this call stays out if it is slow. A second copy would double the work of a leader that is behind.
		if pending, slow := errors.AsType[*transport.Pending](err); slow {
			s.late = append(s.late, lateCall{pending, leader, time.Now().Add(-AttemptTimeout)})
		}
		reply, err := s.hear(data, err)
		if s.first = (attempt{true, reply, err}); err == nil && !reply.Elsewhere {
			finish()
		} else {
			go finish()
		}
	})
}

// attempt is what came of asking one replica.
type attempt struct {
	made  bool
	reply *metapb.Reply
	err   error
}

// hear reads a replica's reply, and notes whether the lack of one leaves a doubt.
func (s *search) hear(data []byte, err error) (*metapb.Reply, error) {
	if err == nil {
		s.reply, s.replyData = metapb.Reply{}, data
		err = s.reply.UnmarshalVTUnsafe(data)
	}
	if err == nil {
		return &s.reply, nil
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
