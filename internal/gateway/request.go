package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// While a namespace is at work on something large, a client that can ask again is answered after this long.
	progressPatience = 5 * time.Second
	firstPoll        = 10 * time.Millisecond
	longestPoll      = 200 * time.Millisecond
	// clockLife spares most requests without an ID, as all of S3's are, a round trip. A clock is then off by no more than this,
	// which is far less than an ID's birth may be.
	clockLife = 10 * time.Second
)

// clock is a namespace's logged time, on which the IDs of the gateway's own requests are born.
type clock struct {
	namespace, loggedMs uint64
	heard               time.Time
}

func (g *Gateway) readClock(ctx context.Context, ns *clusterpb.Namespace) (*clock, error) {
	if known, ok := g.clocks.Load(ns.Id); ok && time.Since(known.(*clock).heard) < clockLife {
		return known.(*clock), nil
	}
	answer, err := g.ask(ctx, ns, &pb.Query{Op: &pb.Query_Describe{Describe: &pb.Describe{}}})
	c := &clock{ns.Id, answer.GetDescription().GetLoggedMs(), time.Now()}
	if err == nil {
		g.clocks.Store(ns.Id, c)
	}
	return c, err
}

func (c *clock) mint() *varvepb.RequestId {
	nonce := make([]byte, namespace.NonceBytes)
	rand.Read(nonce)
	return &varvepb.RequestId{NamespaceId: c.namespace, BirthMs: c.loggedMs + uint64(time.Since(c.heard).Milliseconds()), Nonce: nonce}
}

// request is one write to a namespace's log, across all the gateway's attempts at it (rule 9).
type request struct {
	g  *Gateway
	ns *clusterpb.Namespace
	id *varvepb.RequestId
	// askable is set if the client knows the ID, and so can ask again.
	askable bool
	// writeName, if its client gives one, outlasts the ID.
	writeName []byte
	doubt     route.Doubt
	// evidence is what the command that it proposes rests on, or nil.
	evidence *route.Evidence
}

// newRequest checks the ID that a request came with, or makes one up.
func (g *Gateway) newRequest(ctx context.Context, ns *clusterpb.Namespace, id *varvepb.RequestId) (*request, error) {
	switch {
	case id == nil:
		clock, err := g.readClock(ctx, ns)
		return &request{g: g, ns: ns, id: clock.mint()}, err
	case len(id.Nonce) != namespace.NonceBytes || id.NamespaceId == 0:
		return nil, errs.New(errs.Invalid, "a request ID needs the namespace's ID and a nonce of %d bytes", namespace.NonceBytes)
	case id.NamespaceId != ns.Id:
		// Either the caller or this node is behind. Make sure that next time it is not this node.
		if _, err := g.lookupFresh(ctx, ns.Name); err != nil {
			return nil, err
		}
		return nil, errRecreated(ns.Name)
	}
	return &request{g: g, ns: ns, id: id, askable: true}, nil
}

// propose sends a command, and again for as long as the namespace says that it is at work.
func (r *request) propose(ctx context.Context, command *pb.Command) (*pb.Result, error) {
	command.Request = r.id
	for poll := newPoll(r.askable); ; {
		result, err := r.g.leases.ProposeOn(ctx, r.ns, command, r.evidence, &r.doubt)
		if err != nil || !result.Error.GetInProgress() {
			return result, err
		}
		if commit := command.GetCommit(); commit != nil && result.SeekFrom > commit.SeekFrom {
			commit.SeekFrom, commit.SeekVersion = result.SeekFrom, cmp.Or(commit.SeekVersion, &result.SeekVersion)
			continue
		}
		if result.Error.Code == errs.Unknown {
			r.doubt, r.evidence = true, nil // The log has the commit, and asks the stores itself.
		}
		if !poll.again(ctx) {
			return result, nil
		}
	}
}

// conclude turns the last attempt into the request's true answer.
func (r *request) conclude(ctx context.Context, result *pb.Result, err error) (*varvepb.Outcome, error) {
	if err == nil && result.Error == nil {
		return result.Outcome, nil
	}
	if err == nil {
		err = r.g.checkSuccessor(ctx, r.ns, result.Error)
	}
	return nil, r.doubt.Explain(err)
}

func (r *request) decide(ctx context.Context, command *pb.Command) (*varvepb.Outcome, error) {
	result, err := r.propose(ctx, command)
	return r.conclude(ctx, result, err)
}

// decide has a namespace's log decide a client's request, which carries no bytes.
func (g *Gateway) decide(ctx context.Context, name string, command *pb.Command) (*varvepb.Outcome, error) {
	ns, err := g.lookup(ctx, name)
	if err != nil {
		return nil, err
	}
	if begin := command.GetBegin(); begin != nil {
		err = g.unbind(ctx, ns, &begin.Ref)
	} else if snapshot := command.GetCreateSnapshot(); snapshot != nil {
		err = g.unbind(ctx, ns, &snapshot.Ref)
	}
	if err != nil {
		return nil, err
	}
	return g.decideIn(ctx, ns, command)
}

func (g *Gateway) decideIn(ctx context.Context, ns *clusterpb.Namespace, command *pb.Command) (*varvepb.Outcome, error) {
	// What ends a doubt or a transaction is never refused, since it leaves less to do.
	flow := flowOf(ctx, ns)
	if command.GetSettle() == nil && command.GetCommitTransaction() == nil {
		if err := g.commits.Check(flow); err != nil {
			return nil, err
		}
	}
	r, err := g.newRequest(ctx, ns, command.Request)
	if err != nil {
		return nil, err
	}
	w := write{began: time.Now(), ns: ns, id: r.id, settle: command.GetSettle() != nil}
	if commit := command.GetCommitTransaction(); commit != nil {
		if err := r.confirmTransaction(ctx, commit); err != nil {
			return nil, g.records.write(ctx, w, nil, err)
		}
	}
	work := g.commits.Begin(flow)
	result, err := r.propose(ctx, command)
	outcome, err := r.conclude(ctx, result, err)
	work.End(served(err))
	err = g.records.write(ctx, w, outcome, err)
	if name := result.GetRemovedSnapshot(); w.settle && name != "" {
		if err := g.withdrawSnapshot(ctx, ns, name, true); err != nil {
			return nil, err
		}
	}
	return outcome, err
}

// Settle returns what the log recorded for a request, after recording it as cancelled if there was nothing.
func (g *Gateway) Settle(ctx context.Context, r *varvepb.SettleRequest) (*varvepb.Outcome, error) {
	if r.RequestId == nil {
		return nil, errs.New(errs.Invalid, "say which request to settle")
	}
	return g.decide(ctx, r.Namespace, &pb.Command{Request: r.RequestId, Op: &pb.Command_Settle{Settle: &pb.Settle{}}})
}

// poll paces the asking while a namespace is at work.
type poll struct {
	began   time.Time
	pause   time.Duration
	bounded bool
}

func newPoll(bounded bool) *poll { return &poll{time.Now(), firstPoll, bounded} }

// again waits, and reports whether to ask again.
func (p *poll) again(ctx context.Context) bool {
	if p.bounded && time.Since(p.began) > progressPatience {
		return false
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(p.pause):
	}
	p.pause = min(p.pause*3/2, longestPoll)
	return true
}
