package bind

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Ask reads from a namespace. A query that names its versions needs no majority. One that names a
// transaction is a use of it, and waits a while if that is at work on a large change.
func (n *Namespaces) Ask(ctx context.Context, ns *clusterpb.Namespace, query *pb.Query) (answer *pb.Answer, err error) {
	err = n.Resolve(ctx, ns, &query.Ref)
	if diff := query.GetDiff(); diff != nil && err == nil {
		err = n.Resolve(ctx, ns, &diff.FromRef)
	}
	if err != nil {
		return nil, err
	}
	return n.askResolved(ctx, ns, query, nil)
}

// askResolved goes on with the query's first attempt, if that has been sent.
func (n *Namespaces) askResolved(ctx context.Context, ns *clusterpb.Namespace, query *pb.Query, sent *route.SentQuery) (answer *pb.Answer, err error) {
	if sent == nil {
		answer = n.askVouchers(ctx, ns, query)
	}
	if answer != nil {
		return answer, nil
	}
	for poll := NewPoll(true); ; sent = nil {
		if isFixed(query.Ref) && (query.GetDiff() == nil || isFixed(query.GetDiff().FromRef)) {
			answer, err = n.askFixed(ctx, ns, query, sent)
		} else {
			answer, err = n.askLeader(ctx, ns, query, sent)
		}
		for _, ref := range []string{query.Ref, query.GetDiff().GetFromRef()} {
			if !answer.GetRenew() || !names.IsTransaction(ref) {
				continue
			}
			if _, renewErr := n.Renew(ctx, ns, ref); errs.Is(renewErr, errs.Full) {
				// Only writes are refused for lack of room, and their callers are told to stay away for long.
				return nil, errs.New(errs.Unavailable, "the transaction cannot be renewed: %v", renewErr)
			} else if renewErr != nil {
				return nil, renewErr
			}
		}
		if !answer.GetError().GetInProgress() || !poll.Again(ctx) {
			return answer, n.CheckSuccessor(ctx, ns, err)
		}
	}
}

func (n *Namespaces) askLeader(ctx context.Context, ns *clusterpb.Namespace, query *pb.Query, sent *route.SentQuery) (answer *pb.Answer, err error) {
	if sent != nil {
		answer, _, err = sent.Finish(ctx)
	} else {
		answer, _, err = n.meta.Query(ctx, ns, query)
	}
	return answer, err
}

const (
	// ProgressTimeout is how long a client that can ask again waits while a namespace is at work on something large.
	ProgressTimeout = 5 * time.Second
	firstPoll       = 10 * time.Millisecond
	longestPoll     = 200 * time.Millisecond
)

// Poll paces the asking while a namespace is at work.
type Poll struct {
	began   time.Time
	pause   time.Duration
	bounded bool
}

// NewPoll begins one. If it is bounded, it ends after ProgressTimeout.
func NewPoll(bounded bool) *Poll { return &Poll{time.Now(), firstPoll, bounded} }

// Lasted is the time since it began.
func (p *Poll) Lasted() time.Duration { return time.Since(p.began) }

// Again waits, and reports whether to ask again.
func (p *Poll) Again(ctx context.Context) bool {
	if p.bounded && time.Since(p.began) > ProgressTimeout {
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
