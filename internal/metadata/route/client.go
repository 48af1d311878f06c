// Package route is the client's half of the metadata: it takes a command or a query from any node to the leader of its
// group. Package host is the server's half.
//
// It has the one policy for retries (search.go): ask the last known leader, then the replicas in turn, for a few
// seconds. A replica that is at work on a request is waited for, and not sent it again (slow.go). It promises a true account
// of doubt: it knows whether any attempt may have reached a log. What it returns has the shape that was asked for (shapes.go).
package route

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/metapb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Client reaches the groups from any node. Every call ends within a few seconds, or about SlowTimeout if a
// replica is at work on it, which for a command is twice that. A query may take longer once others like it have failed for that (timeout.go).
type Client struct {
	net     *transport.Net
	maps    *cluster.Cache
	leaders sync.Map // group → consensus.ReplicaID, as last heard
	grants  grants
	// restingVouchers has, by node, the time until which it is not asked to vouch.
	restingVouchers sync.Map
	// refreshing is set while the root is asked for its map on behalf of searches that have strayed.
	refreshing atomic.Bool
}

// NewClient returns a client that finds groups by the node's map.
func NewClient(net *transport.Net, maps *cluster.Cache) *Client {
	return &Client{net: net, maps: maps, grants: grants{longest: LongestRead, life: ReadGrantLife}}
}

// Leader returns a group's leader as it was last heard of, or 0.
func (c *Client) Leader(group uint64) consensus.ReplicaID {
	heard, _ := c.leaders.Load(group)
	leader, _ := heard.(consensus.ReplicaID)
	return leader
}

// Doubt records whether some attempt at a command may have entered the log without an answer (rule 9).
type Doubt bool

// Explain returns the true account of a request that ends with err. Once an attempt is in doubt,
// only an error that the log has recorded can say that nothing was applied.
func (d Doubt) Explain(err error) error {
	e := errs.From(err, errs.Unavailable)
	if e == nil {
		return nil
	}
	if !bool(d) || e.Settled || e.Code == errs.Unknown && e.InProgress {
		return e
	}
	return errs.New(errs.Unknown, "the request was proposed, and no answer came: it may or may not be applied. "+
		"Settle it, or send it again with the same request ID or idempotency key")
}

// Propose puts a command into a namespace's log, and returns its result, which may hold an error of its own.
// The command may be applied more than once.
func (c *Client) Propose(ctx context.Context, ns *clusterpb.Namespace, command *pb.Command, doubt *Doubt) (*pb.Result, error) {
	return c.ProposeOn(ctx, ns, command, nil, doubt)
}

func (c *Client) proposal(ns *clusterpb.Namespace, command *pb.Command, on *Evidence) *search {
	s := &search{}
	s.begin(c, ns, KindPropose, command)
	s.request.Refusable, s.evidence = command.GetBatch() != nil, on
	return s
}

func (s *search) propose(ctx context.Context, command *pb.Command) (*pb.Result, error) {
	result := &pb.Result{}
	err := s.run(ctx, result)
	s.end()
	if err == nil && !fitsCommand(result, command) {
		return &pb.Result{}, s.misfit()
	}
	return result, err
}

// Query asks a namespace's leader for a linearizable answer, and says which node gave it. An answer that
// is an error comes back as both.
func (c *Client) Query(ctx context.Context, ns *clusterpb.Namespace, query *pb.Query) (*pb.Answer, uint32, error) {
	return c.inquire(&search{}, ns, query, false).query(ctx)
}

// QueryAny takes the answer of any replica that has one, so it needs no majority. An error is still linearizable.
// It also returns the node that answered.
func (c *Client) QueryAny(ctx context.Context, ns *clusterpb.Namespace, query *pb.Query) (*pb.Answer, uint32, error) {
	return c.inquire(&search{}, ns, query, true).query(ctx)
}

// QueryReplica asks one replica, once, what its own rows say. They may be stale, and its group is not woken.
func (c *Client) QueryReplica(ctx context.Context, ns *clusterpb.Namespace, replica uint64, query *pb.Query) (*pb.Answer, error) {
	answer, err := c.queryReplica(ctx, ns, replica, query, &metapb.Request{})
	if err != nil {
		return nil, err
	}
	return answer, nil
}

// queryReplica gives an answer that is an error as both.
func (c *Client) queryReplica(ctx context.Context, ns *clusterpb.Namespace, replica uint64, query *pb.Query, request *metapb.Request) (*pb.Answer, error) {
	request.Group, request.Body, request.ThisReplica = ns.Id, Encode(query), true
	s := c.search(KindQuery, request, ns.Name, nil)
	s.asked, s.question = consensus.ReplicaID(replica), query
	defer s.dropLate()
	reply, err := s.ask(ctx, c.Timeout(ns, query, Timeout))
	s.noteOutlasted()
	if err != nil || reply.Elsewhere {
		return nil, errs.New(errs.Unavailable, "replica %v of namespace %s gave no answer: %v", s.asked, ns.Name, cmp.Or(err, consensus.ErrNoGroup))
	}
	answer := &pb.Answer{}
	if err := s.decode(reply.Body, answer); err != nil {
		return nil, err
	}
	if answer.Error != nil {
		return answer, answer.Error
	}
	if !FitsQuery(answer, query) {
		return nil, s.misfit()
	}
	return answer, nil
}

func (s *search) query(ctx context.Context) (*pb.Answer, uint32, error) {
	defer s.end()
	answer := &pb.Answer{}
	if err := s.run(ctx, answer); err != nil {
		return nil, 0, err
	}
	return s.check(ctx, answer)
}

func (c *Client) inquire(s *search, ns *clusterpb.Namespace, query *pb.Query, anyReplica bool) *search {
	s.begin(c, ns, KindQuery, query)
	s.request.AnyReplica, s.namespace, s.question = anyReplica, ns, query
	return s
}

// check returns what Query does, given the answer that has come.
func (s *search) check(ctx context.Context, answer *pb.Answer) (*pb.Answer, uint32, error) {
	if err := s.corroborate(ctx, s.namespace, s.question, answer); err != nil {
		return nil, 0, err
	}
	if answer.Error != nil {
		return answer, 0, answer.Error
	}
	if !FitsQuery(answer, s.question) {
		return nil, 0, s.misfit()
	}
	return answer, s.asked.Peer().Node, nil
}

// Root applies a command to the root group. It then brings this node's map up to it, if the root still answers.
func (c *Client) Root(ctx context.Context, command *clusterpb.Command) (*clusterpb.Result, error) {
	result := &clusterpb.Result{}
	s := c.search(KindPropose, &metapb.Request{Group: cluster.RootGroup, Body: Encode(command)}, "", c.maps.Map().Root())
	if err := s.run(ctx, result); err != nil {
		if s.doubt {
			err = errs.New(errs.Unknown, "the root group was asked, and did not answer: the change may or may not be applied. It is safe to ask again")
		}
		return nil, err
	}
	if c.maps.Map().Epoch() < result.Epoch {
		_, _ = c.Refresh(ctx) // The command stands either way, and the map also spreads by itself.
	}
	switch {
	case result.Error == nil:
		return result, nil
	case bool(s.doubt):
		// The root records no outcomes, so a copy that arrives late is judged anew.
		return nil, errs.New(errs.Unknown, "the root group refused the change (%s), but an earlier copy of it had no answer, and may or may not be applied. "+
			"It is safe to ask again", result.Error.Message)
	}
	return nil, result.Error
}

// Refresh brings this node's map up to the root's, and says which node leads the root.
func (c *Client) Refresh(ctx context.Context) (leader uint32, err error) {
	m, delta := c.maps.Map(), &clusterpb.Delta{}
	request := &metapb.Request{Group: cluster.RootGroup, Body: Encode(&metapb.MapQuery{Since: m.Epoch()})}
	s := c.search(KindQuery, request, "", m.Root())
	if err := s.run(ctx, delta); err != nil {
		return 0, err
	}
	if era.Of(delta.Epoch) < c.maps.Era() {
		c.leaders.Delete(uint64(cluster.RootGroup))
		return 0, errs.New(errs.Unavailable, "`varve root recover` has fenced this node against the root that answers; if that command has failed, run it again")
	}
	c.maps.Merge(delta)
	return s.asked.Peer().Node, nil
}
