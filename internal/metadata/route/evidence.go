package route

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// EvidenceLife is far longer than it takes to find a leader that is there, and shorter than an election.
const EvidenceLife = 100 * time.Millisecond

// Evidence is the stores' word that a command rests on (rule 3). No copy of the command is sent while that is old.
type Evidence struct {
	// Heard is the time of the oldest of their answers, or zero if it needs none.
	Heard time.Time
	// Holds asks them again, and returns what Heard then is.
	Holds func(context.Context) (heard time.Time, holds bool)

	failed bool
}

// Failed reports whether a proposal has ended because the evidence, which may be nil, had stopped holding.
func (e *Evidence) Failed() bool { return e != nil && e.failed }

func (e *Evidence) old() bool {
	return e != nil && !e.Heard.IsZero() && time.Since(e.Heard) > EvidenceLife
}

// ProposeOn is Propose for a command that rests on evidence, which may be nil. It fails if that has stopped holding.
func (c *Client) ProposeOn(ctx context.Context, ns *clusterpb.Namespace, command *pb.Command, on *Evidence, doubt *Doubt) (*pb.Result, error) {
	s := c.proposal(ns, command, on)
	result, err := s.propose(ctx, command)
	*doubt = *doubt || s.doubt
	return result, err
}

// renew chooses the replica to ask in place of `choose`, or 0 if there is none yet. The stores are asked only once there is a
// leader that lacks the command, so an election costs them one question, and it comes after it.
func (s *search) renew(ctx context.Context, hint consensus.ReplicaID, deadline time.Time) (consensus.ReplicaID, error) {
	var to consensus.ReplicaID
	if s.asked == 0 {
		to = s.choose(hint)
	} else if !slices.ContainsFunc(s.late, lateCall.Ended) {
		to = s.findLeader(ctx, deadline)
	}
	if i := slices.IndexFunc(s.late, lateCall.Ended); i >= 0 {
		return s.late[i].replica, nil
	}
	if to == 0 {
		return s.atWork(), nil
	}
	if slices.ContainsFunc(s.late, func(q lateCall) bool { return q.replica == to }) {
		return to, nil
	}
	heard, holds := s.evidence.Holds(ctx)
	if s.evidence.failed = !holds; !holds {
		return 0, errs.New(errs.Unavailable, "the commit had to wait, and its bytes could not be confirmed again; nothing was applied")
	}
	if s.evidence.Heard = heard; s.evidence.old() {
		return 0, nil
	}
	return to, nil
}

// findLeader returns the replica that can answer a linearizable query by the deadline, or 0.
func (s *search) findLeader(ctx context.Context, deadline time.Time) consensus.ReplicaID {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	query := Encode(&pb.Query{Op: &pb.Query_Describe{Describe: &pb.Describe{}}})
	probe := s.search(KindQuery, &metapb.Request{Group: s.request.Group, Body: query, Unseconded: true}, s.name, s.replicas)
	probe.silent, probe.turn, s.silent = s.silent, s.turn, 0
	if probe.run(ctx, &pb.Answer{}) != nil {
		return 0
	}
	return probe.asked
}
