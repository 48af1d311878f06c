package route

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/recycle"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// Timeout outlasts a few elections. A group that has no leader by then is reported unavailable.
	Timeout = 4 * time.Second
	// SlowTimeout takes its place if a replica is then still at work on the request.
	SlowTimeout = 10 * time.Second
	// A command may wait for slow syncs of the log, and then as long for the notaries'. In any other trouble its leader gives it up after about SlowTimeout.
	slowCommandTimeout = 2 * SlowTimeout
	// AttemptTimeout is how long a replica may be silent before it is passed over. Each MiB of a command adds as much again.
	AttemptTimeout = 1500 * time.Millisecond
	// The pause after each lap round the replicas doubles, up to LongestPause.
	firstPause   = 2 * time.Millisecond
	LongestPause = 100 * time.Millisecond
)

// search takes one request round a group's replicas until one answers it.
type search struct {
	*Client
	kind     transport.Kind
	lane     transport.Lane
	request  *metapb.Request
	name     string // of the namespace, or empty for the root
	replicas []uint64
	evidence *Evidence
	// These are set if the request is a query of a namespace.
	namespace *clusterpb.Namespace
	question  *pb.Query

	// first is an attempt that was made before the search began to run. It is always read, since it may have been applied.
	first attempt
	turn  int
	asked consensus.ReplicaID
	// silent is the last replica that gave no reply. Others may name it as leader for a while yet.
	silent consensus.ReplicaID
	late   []lateCall
	doubt  Doubt
	// strayed says that a node has had no replica of the group, in this lap.
	strayed bool

	// reply is the last, and points into replyData.
	reply          metapb.Reply
	replyData      []byte
	roomForRequest metapb.Request
}

func (c *Client) search(kind transport.Kind, request *metapb.Request, name string, replicas []uint64) *search {
	return &search{Client: c, lane: transport.Calls, kind: kind, request: request, name: name, replicas: replicas}
}

// begin sets up a search of a namespace's group, which must be ended.
func (s *search) begin(c *Client, ns *clusterpb.Namespace, kind transport.Kind, body Encodable) {
	s.Client, s.kind, s.request, s.name, s.replicas = c, kind, &s.roomForRequest, ns.Name, ns.Replicas
	s.lane, s.request.Group, s.request.Body = transport.Calls, ns.Id, EncodeBorrowing(body)
}

func (s *search) end() {
	recycle.Put(s.request.Body)
	recycle.Put(s.replyData)
	s.request.Body, s.reply.Body, s.replyData = nil, nil, nil
}

func (s *search) groupName() string {
	if s.name == "" {
		return "the root group"
	}
	return "namespace " + s.name
}

// lookAgain finds where the group is now, since the caller's record may be from before it moved. So may this node's
// map. That soon catches up by itself, but a search that has strayed asks the root, without waiting for it.
func (s *search) lookAgain() {
	if now := s.maps.Map().Leaders(s.request.Group); len(now) > 0 {
		s.replicas = now
	}
	if s.strayed && s.request.Group != cluster.RootGroup && s.refreshing.CompareAndSwap(false, true) {
		go func() {
			defer s.refreshing.Store(false)
			_, _ = s.Refresh(context.Background()) // It ends by itself, and the search goes on either way.
		}()
	}
	s.strayed = false
}

func (s *search) attemptTimeout() time.Duration {
	return AttemptTimeout * time.Duration(1+len(s.request.Body)>>20)
}

func (s *search) run(ctx context.Context, result interface{ UnmarshalVT([]byte) error }) error {
	if !s.first.made && len(s.request.Body) > consensus.MaxCommandBytes-1024 {
		return errs.New(errs.Invalid, "the request is too large for one log entry of %d bytes; split it", consensus.MaxCommandBytes)
	}
	timeout := s.attemptTimeout()
	start, allowed := time.Now(), Timeout+timeout-AttemptTimeout
	granted := s.grants.of(s.request.Group, s.question)
	if s.kind == KindPropose {
		granted = slowCommandTimeout
	}
	inTime := func() bool {
		if time.Since(start) >= allowed && s.atWork() != 0 {
			allowed = max(allowed, SlowTimeout)
		}
		// What was granted is for a replica's work, and not for an outage that begins during it.
		return time.Since(start) < allowed || time.Since(start) < granted && s.atWork() != 0
	}
	defer s.dropLate()
	heard := s.asked
	if !s.first.made {
		heard = s.Leader(s.request.Group)
	}
	hint := heard
	var cause error
	for attempt, pause := 1, firstPause; s.first.made || len(s.replicas) > 0 && ctx.Err() == nil && inTime(); attempt++ {
		var to consensus.ReplicaID
		if !s.first.made && s.evidence.old() {
			var err error
			if to, err = s.renew(ctx, hint, start.Add(allowed)); err != nil {
				return err
			}
			if to == 0 {
				background.Sleep(ctx, pause)
				continue
			}
		}
		reply, err := s.next(ctx, to, hint, timeout)
		hint = consensus.ReplicaID(reply.GetLeader())
		s.strayed = s.strayed || reply.GetAbsent()
		switch code := errs.Code(err); {
		case err == nil && !reply.Elsewhere:
			s.remember(heard, hint)
			return s.decode(reply.Body, result)
		case code == errs.Overloaded || code == errs.Full || code == errs.Invalid:
			return err
		case code == errs.Unavailable, code == errs.Unknown && time.Since(start) >= SlowTimeout:
			cause = err
		}
		if attempt%max(1, len(s.replicas)) == 0 {
			background.Sleep(ctx, pause/2+rand.N(pause))
			pause = min(2*pause, LongestPause)
			s.lookAgain()
		}
	}
	s.noteOutlasted()
	if replica := s.atWork(); replica != 0 && cause == nil {
		cause = fmt.Errorf("replica %v is slow: its node is up, and has not finished the work", replica)
	}
	return s.unavailable(cause)
}

// next asks the given replica, or else chooses one.
func (s *search) next(ctx context.Context, to, hint consensus.ReplicaID, timeout time.Duration) (*metapb.Reply, error) {
	if first := s.first; first.made {
		s.first = attempt{}
		return first.reply, first.err
	}
	if s.asked = to; to == 0 {
		s.asked = s.choose(hint)
	}
	return s.ask(ctx, timeout)
}

// choose prefers a late reply that has come, then the leader, and then the replicas in turn, passing over
// those that seem dead while there are others.
func (s *search) choose(hint consensus.ReplicaID) consensus.ReplicaID {
	for _, q := range s.late {
		if q.Ended() {
			return q.replica
		}
	}
	if hint != 0 && s.promising(hint) {
		return hint
	}
	for range s.replicas {
		if next := s.nextInTurn(); s.promising(next) {
			return next
		}
	}
	return s.nextInTurn()
}

func (s *search) nextInTurn() consensus.ReplicaID {
	s.turn++
	return consensus.ReplicaID(s.replicas[(s.turn-1)%len(s.replicas)])
}

func (s *search) promising(replica consensus.ReplicaID) bool {
	if replica == s.silent {
		s.silent = 0 // It is passed over once: it may only have been slow.
		return false
	}
	return !s.net.Suspect(replica.Peer().Node)
}

func (s *search) ask(ctx context.Context, timeout time.Duration) (*metapb.Reply, error) {
	return s.hear(s.call(ctx, timeout))
}

// remember keeps the leader for the next search. A reply that names none came from the leader, as a rule.
func (s *search) remember(before, leader consensus.ReplicaID) {
	if leader == 0 {
		leader = s.asked
	}
	if before != leader {
		s.leaders.Store(s.request.Group, leader)
	}
}

func (s *search) decode(body []byte, result interface{ UnmarshalVT([]byte) error }) error {
	if err := result.UnmarshalVT(body); err != nil {
		s.doubt = true
		return s.unavailable(err)
	}
	return nil
}

// misfit is for an answer that can be read, and makes no sense.
func (s *search) misfit() error {
	s.doubt = true
	return s.unavailable(fmt.Errorf("the answer of replica %v does not fit the question", s.asked))
}

func (s *search) unavailable(cause error) error {
	if cause != nil {
		return errs.New(errs.Unavailable, "%s cannot answer (%s)", s.groupName(), errs.From(cause, errs.Unavailable).Message)
	}
	return errs.New(errs.Unavailable, "%s has no leader that a majority of its replicas can reach; see `varve status`", s.groupName())
}
