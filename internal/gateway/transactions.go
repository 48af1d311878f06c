package gateway

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// firstRenewal is within the shortest life that a transaction can have, and beyond most requests' end.
const firstRenewal = 250 * time.Millisecond

// BeginTransaction opens a transaction or a branch, which any gateway can then serve.
func (g *Gateway) BeginTransaction(ctx context.Context, r *varvepb.BeginTransactionRequest) (*varvepb.Outcome, error) {
	begin := &pb.Begin{LifeMs: r.TtlMs, Ref: r.Ref, Author: r.Author, Salt: rand.Uint64(), ReserveBytes: r.Bytes, Branch: r.Branch, Holder: CallerOf(ctx)}
	if r.Branch == "" {
		begin.LifeMs = cmp.Or(r.TtlMs, uint64(g.transactionLife.Milliseconds()))
	} else if err := names.CheckSnapshot(r.Namespace, r.Branch); err != nil {
		return nil, err
	}
	if r.ReadOnly {
		begin.Kind = pb.Transaction_KIND_READ_ONLY
	}
	return g.decide(ctx, r.Namespace, &pb.Command{Request: r.RequestId, Op: &pb.Command_Begin{Begin: begin}})
}

// CommitTransaction makes one version of all that a transaction has written.
func (g *Gateway) CommitTransaction(ctx context.Context, r *varvepb.CommitTransactionRequest) (*varvepb.Outcome, error) {
	if err := checkRef(r.Transaction); err != nil {
		return nil, err
	}
	commit := &pb.CommitTransaction{Transaction: r.Transaction, Options: logged(ctx, r.Options), OnConflict: r.OnConflict, BranchId: r.BranchId}
	return g.decide(ctx, r.Namespace, &pb.Command{Request: r.Options.GetRequestId(), Op: &pb.Command_CommitTransaction{CommitTransaction: commit}})
}

// AbortTransaction ends a transaction, or a large commit that the log is at work on, unless it has committed.
func (g *Gateway) AbortTransaction(ctx context.Context, r *varvepb.TransactionRequest) (*varvepb.AbortTransactionResponse, error) {
	if names.IsName(r.Transaction) {
		// A branch's name can be given again, so a late copy of this request must do nothing.
		command := abortCommand(r.Transaction)
		command.Request, command.GetAbort().BranchId = r.RequestId, r.BranchId
		_, err := g.decide(ctx, r.Namespace, command)
		return &varvepb.AbortTransactionResponse{}, err
	}
	ns, err := g.lookup(ctx, r.Namespace)
	command := abortCommand(r.Transaction)
	if command.GetAbort().ByClient = names.IsSpill(r.Transaction); !command.GetAbort().ByClient {
		err = cmp.Or(err, checkRef(r.Transaction))
	}
	if err != nil {
		return nil, err
	}
	var doubt route.Doubt
	result, err := g.meta.Propose(ctx, ns, command, &doubt)
	switch {
	case err != nil && bool(doubt):
		return nil, errs.New(errs.Unknown, "the transaction may or may not have been aborted; abort it again")
	case err != nil:
		return nil, err
	case result.Error != nil && command.GetAbort().ByClient:
		return nil, doubt.Explain(g.checkSuccessor(ctx, ns, result.Error)) // An earlier attempt may have ended the spill.
	case result.Error != nil:
		// A transaction's end is final, so no earlier attempt can have had another answer.
		result.Error.Settled = true
		return nil, g.checkSuccessor(ctx, ns, result.Error)
	}
	return &varvepb.AbortTransactionResponse{}, nil
}

// checkRef keeps clients away from spills, whose refs they can see in a listing.
func checkRef(ref string) error {
	if !names.MayTakeWrites(ref) {
		return errs.New(errs.Invalid, "%.80q names neither a client's transaction nor a branch", ref)
	}
	return nil
}

func abortCommand(ref string) *pb.Command {
	return &pb.Command{Op: &pb.Command_Abort{Abort: &pb.Abort{Transaction: ref}}}
}

// RenewTransaction uses a transaction without doing anything.
func (g *Gateway) RenewTransaction(ctx context.Context, r *varvepb.TransactionRequest) (*varvepb.Transaction, error) {
	ns, err := g.lookup(ctx, r.Namespace)
	if err = cmp.Or(err, checkRef(r.Transaction)); err != nil {
		return nil, err
	}
	lease, err := g.renew(ctx, ns, r.Transaction)
	if err != nil {
		return nil, err
	}
	return namespace.DescribeTransaction(lease, lease.RenewedMs), nil
}

// ListTransactions returns those that are open.
func (g *Gateway) ListTransactions(ctx context.Context, r *varvepb.ListTransactionsRequest) (*varvepb.ListTransactionsResponse, error) {
	answer, err := g.askByName(ctx, r.Namespace, &pb.Query{Op: &pb.Query_ListTransactions{ListTransactions: &pb.ListTransactions{Branches: r.Branches}}})
	return cmp.Or(answer.GetTransactions(), &varvepb.ListTransactionsResponse{}), err
}

// IsBranch tells a branch's name from any other ref. One that names nothing is not found.
func (g *Gateway) IsBranch(ctx context.Context, name, ref string) (bool, error) {
	if !names.IsName(ref) {
		return false, nil
	}
	page, err := g.List(ctx, &varvepb.ListRequest{Namespace: name, Ref: ref, Prefix: "/"})
	return page.GetBranch(), err
}

// harmless proposes a command that leaves nobody in doubt, however often it is applied.
func (g *Gateway) harmless(ctx context.Context, ns *clusterpb.Namespace, command *pb.Command) (*pb.Result, error) {
	result, err := g.meta.Propose(ctx, ns, command, new(route.Doubt))
	if err == nil && result.Error != nil {
		err = g.checkSuccessor(ctx, ns, result.Error)
	}
	return result, err
}

func (g *Gateway) renew(ctx context.Context, ns *clusterpb.Namespace, ref string) (*pb.Lease, error) {
	result, err := g.harmless(ctx, ns, &pb.Command{Op: &pb.Command_Renew{Renew: &pb.Renew{Transaction: ref}}})
	return result.GetLease(), err
}

// keepAlive renews a transaction until stop is called, since an upload or a download is a use of it.
// If the transaction turns out to have ended, it calls ended.
func (g *Gateway) keepAlive(ctx context.Context, ns *clusterpb.Namespace, ref string, ended func(error)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	first := time.AfterFunc(firstRenewal, func() {
		for ctx.Err() == nil {
			lease, err := g.renew(ctx, ns, ref)
			if errs.Is(err, errs.NotFound) || errs.Is(err, errs.Invalid) {
				ended(err)
				return
			}
			if lease.GetTransaction().GetBranch() {
				return
			}
			pause := firstRenewal
			if err == nil {
				pause = time.Duration(lease.LifeMs/4) * time.Millisecond
			}
			select {
			case <-ctx.Done():
			case <-time.After(pause):
			}
		}
	})
	return func() {
		first.Stop()
		cancel()
	}
}

// held is a transaction of the gateway's own. If the gateway dies, it expires.
type held struct {
	g    *Gateway
	ns   *clusterpb.Namespace
	ref  string
	base uint64
	stop func() // nil once it has been left or released
}

func (g *Gateway) hold(ctx context.Context, ns *clusterpb.Namespace, kind pb.Transaction_Kind, ref string) (*held, error) {
	if err := g.unbind(ctx, ns, &ref); err != nil {
		return nil, err
	}
	begin := &pb.Begin{Kind: kind, Ref: ref, LifeMs: uint64(max(g.leaseLife, time.Second).Milliseconds()), Salt: rand.Uint64(), Holder: CallerOf(ctx)}
	if kind == pb.Transaction_KIND_SPILL {
		begin.ExactConditions, begin.WatchesSources, begin.WaitsForTwins = true, true, true
	}
	result, err := g.harmless(ctx, ns, &pb.Command{Op: &pb.Command_Begin{Begin: begin}})
	if err != nil {
		return nil, err
	}
	h := &held{g: g, ns: ns, ref: result.Outcome.Transaction, base: result.Outcome.Version}
	h.stop = g.keepAlive(context.WithoutCancel(ctx), ns, h.ref, func(error) {})
	return h, nil
}

// leave stops renewing the transaction, and lets it be.
func (h *held) leave() {
	if h.stop != nil {
		h.stop()
		h.stop = nil
	}
}

// release ends the transaction, unless it has been left. If that is lost, it expires.
func (h *held) release() {
	if h.stop != nil {
		h.leave()
		go func() { _, _ = h.g.harmless(context.Background(), h.ns, abortCommand(h.ref)) }()
	}
}
