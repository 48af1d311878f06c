package commit

import (
	"cmp"
	"context"
	"math/rand/v2"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	"github.com/tidewater-imaging/varve/internal/gateway/bind"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// BeginTransaction opens a transaction or a branch, which any gateway can then serve.
func (pl *Pipeline) BeginTransaction(ctx context.Context, r *varvepb.BeginTransactionRequest) (*varvepb.Outcome, error) {
	begin := &pb.Begin{LifeMs: r.TtlMs, Ref: r.Ref, Author: r.Author, Salt: rand.Uint64(), ReserveBytes: r.Bytes, Branch: r.Branch, Holder: admit.CallerOf(ctx)}
	if r.Branch == "" {
		begin.LifeMs = cmp.Or(r.TtlMs, uint64(pl.transactionLife.Milliseconds()))
	} else if err := names.CheckSnapshot(r.Namespace, r.Branch); err != nil {
		return nil, err
	}
	if r.ReadOnly {
		begin.Kind = pb.Transaction_KIND_READ_ONLY
	}
	if err := namespace.CheckOptions(&varvepb.CommitOptions{IdempotencyKey: r.IdempotencyKey}); err != nil {
		return nil, err
	}
	if r.IdempotencyKey != "" && (r.ReadOnly || r.Branch != "") {
		return nil, errs.New(errs.Invalid, "a branch or a read-only transaction begins without an idempotency key")
	}
	if err := pl.checkHoldsLater(r); err != nil {
		return nil, err
	}
	begin.HoldsLater = r.HoldsLater
	begin.IdempotencyKey = r.IdempotencyKey
	command := &pb.Command{Request: r.RequestId, Op: &pb.Command_Begin{Begin: begin}}
	if r.ForMirror {
		begin.UnusedPlace = r.UnusedPlace
		return pl.beginForMirror(ctx, r.Namespace, command)
	}
	return pl.decide(ctx, r.Namespace, command)
}

// CommitTransaction makes one version of all that a transaction has written.
func (pl *Pipeline) CommitTransaction(ctx context.Context, r *varvepb.CommitTransactionRequest) (*varvepb.Outcome, error) {
	if err := cmp.Or(checkRef(r.Transaction), pl.namespaces.CheckLabels(r.Options.GetLabels())); err != nil {
		return nil, err
	}
	commit := &pb.CommitTransaction{Transaction: r.Transaction, Options: logged(ctx, r.Options), OnConflict: r.OnConflict, BranchId: r.BranchId}
	commit.IfState, commit.Options.ByAdmin = r.IfState, pl.byAdmin(ctx, r.Namespace)
	commit.Options.CommitterMark = admit.MarkOf(ctx, r.Namespace)
	if r.IfState != "" {
		if err := pl.namespaces.CheckLevel(level.Three, "a branch's state"); err != nil {
			return nil, err
		}
	}
	return pl.decide(ctx, r.Namespace, &pb.Command{Request: r.Options.GetRequestId(), Op: &pb.Command_CommitTransaction{CommitTransaction: commit}})
}

// AbortTransaction ends a transaction, or a large commit that the log is at work on, unless it has committed.
func (pl *Pipeline) AbortTransaction(ctx context.Context, r *varvepb.TransactionRequest) (*varvepb.AbortTransactionResponse, error) {
	if names.IsName(r.Transaction) {
		// A branch's name can be given again, so a late copy of this request must do nothing.
		command := bind.AbortCommand(r.Transaction)
		command.Request, command.GetAbort().BranchId = r.RequestId, r.BranchId
		command.GetAbort().Writer = pl.mereWriter(ctx, r.Namespace)
		_, err := pl.decide(ctx, r.Namespace, command)
		return &varvepb.AbortTransactionResponse{}, err
	}
	ns, err := pl.namespaces.Lookup(ctx, r.Namespace)
	command := bind.AbortCommand(r.Transaction)
	command.GetAbort().ByClient = names.IsImplicit(r.Transaction)
	if !command.GetAbort().ByClient {
		err = cmp.Or(err, checkRef(r.Transaction))
	}
	if err != nil {
		return nil, err
	}
	var doubt route.Doubt
	result, err := pl.meta.Propose(ctx, ns, command, &doubt)
	switch {
	case err != nil && bool(doubt):
		return nil, errs.New(errs.Unknown, "the transaction may or may not have been aborted; abort it again")
	case err != nil:
		return nil, err
	case result.Error != nil && command.GetAbort().ByClient:
		return nil, doubt.Explain(pl.namespaces.CheckSuccessor(ctx, ns, result.Error)) // An earlier attempt may have ended the transaction.
	case result.Error != nil:
		// A transaction's end is final, so no earlier attempt can have had another answer.
		result.Error.Settled = true
		return nil, pl.namespaces.CheckSuccessor(ctx, ns, result.Error)
	}
	return &varvepb.AbortTransactionResponse{}, nil
}

// checkRef keeps clients away from implicit transactions, whose refs they can see in a listing.
func checkRef(ref string) error {
	if !names.MayTakeWrites(ref) {
		return errs.New(errs.Invalid, "%.80q names neither a client's transaction nor a branch", ref)
	}
	return nil
}

// RenewTransaction uses a transaction without doing anything.
func (pl *Pipeline) RenewTransaction(ctx context.Context, r *varvepb.TransactionRequest) (*varvepb.Transaction, error) {
	ns, err := pl.namespaces.Lookup(ctx, r.Namespace)
	err = cmp.Or(err, checkRef(r.Transaction))
	if err != nil {
		return nil, err
	}
	lease, err := pl.namespaces.Renew(ctx, ns, r.Transaction)
	if err != nil {
		return nil, err
	}
	return namespace.DescribeTransaction(lease, lease.RenewedMs), nil
}
