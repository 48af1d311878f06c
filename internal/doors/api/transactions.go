package api

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A key that may write to a whole namespace may use every transaction there. Any other ends only its own, which bear its name in
// their author: a reader's holds, and the transactions of a folder's writer. That one may also write to its folder in others'
// transactions and in branches, but it begins and ends no branch, since those are the whole namespace's.

func partWriter[In inNamespace](ctx context.Context, c access.Caller, r In) error {
	_, err := c.BeginWrite(ctx, r.GetNamespace())
	return err
}

// signature ends the author of a transaction that a folder's writer has begun. The mark keeps it from a later key of that name.
func signature(c access.Caller, namespace string) string {
	return fmt.Sprintf(" (key %s, %016x)", c.Name(), c.Mark(namespace))
}

func isOwn(c access.Caller, namespace string, t *varvepb.Transaction) bool {
	if t.State == "read-only" {
		return t.Author == c.Name()
	}
	return names.IsTransaction(t.Ref) && strings.HasSuffix(t.Author, signature(c, namespace))
}

// holdsOnly leaves out those to whom a namespace is merely public, who must not be able to use up its transactions.
func holdsOnly(c access.Caller, namespace string) bool {
	return !c.Anonymous() && !c.Has(access.Write, namespace) && c.HasInPart(access.Read, namespace)
}

// beginner lets a reader hold the version that it reads. The hold bears the key's name, by which isOwn knows it.
func beginner(ctx context.Context, c access.Caller, r *varvepb.BeginTransactionRequest) error {
	switch {
	case r.ReadOnly && holdsOnly(c, r.Namespace):
		r.Author = c.Name()
		if r.ForMirror || r.Branch != "" || names.IsTransaction(r.Ref) {
			return readerAtRef(ctx, c, r)
		}
		return someFolderReader(ctx, c, r)
	case r.ReadOnly && r.Author != c.Name() && names.CheckKey(r.Author) == nil:
		r.Author += " (reading)" // No key can have that name, and so take the hold for its own.
	}
	if r.ReadOnly || r.ForMirror || r.Branch != "" {
		return writer(ctx, c, r)
	}
	return partWriter(ctx, c, r)
}

func (d *door) beginTransaction(ctx context.Context, c access.Caller, r *varvepb.BeginTransactionRequest) (*varvepb.Outcome, error) {
	if r.ReadOnly {
		return d.gateway.Commits.BeginTransaction(ctx, r)
	}
	w := c.WriterIn(r.Namespace)
	if w.Limited() {
		r.Author, r.IdempotencyKey = strings.TrimSpace(r.Author)+signature(c, r.Namespace), w.IdempotencyKey(r.IdempotencyKey)
	}
	outcome, err := d.gateway.Commits.BeginTransaction(ctx, r)
	return outcome, w.Screen(err)
}

// findOpen returns nil if no such transaction is open.
func (d *door) findOpen(ctx context.Context, namespace, ref string) (*varvepb.Transaction, error) {
	open, err := d.gateway.Reads.ListTransactions(ctx, &varvepb.ListTransactionsRequest{Namespace: namespace, Ref: ref})
	if i := slices.IndexFunc(open.GetTransactions(), func(t *varvepb.Transaction) bool { return t.Ref == ref }); i >= 0 {
		return open.Transactions[i], nil
	}
	return nil, err
}

type ofTransaction interface {
	inNamespace
	GetTransaction() string
}

// ender lets a folder's writer ask after a transaction that has ended, since the request may be a repeat, and its ref is never used again.
func ender[In ofTransaction](d *door) rule[In] {
	return func(ctx context.Context, c access.Caller, r In) error {
		if !holdsOnly(c, r.GetNamespace()) || !names.IsTransaction(r.GetTransaction()) {
			return writer(ctx, c, r)
		}
		t, err := d.findOpen(ctx, r.GetNamespace(), r.GetTransaction())
		switch {
		case err != nil:
			return err
		case t != nil && !isOwn(c, r.GetNamespace(), t):
			return writer(ctx, c, r)
		case t.GetState() == "read-only":
			return someFolderReader(ctx, c, r)
		}
		return partWriter(ctx, c, r)
	}
}

func (d *door) committer(ctx context.Context, c access.Caller, r *varvepb.CommitTransactionRequest) error {
	if err := partWriter(ctx, c, r); err != nil {
		return err
	}
	return ender[*varvepb.CommitTransactionRequest](d)(ctx, c, r)
}

func (d *door) commitTransaction(ctx context.Context, c access.Caller, r *varvepb.CommitTransactionRequest) (*varvepb.Outcome, error) {
	w := c.WriterIn(r.Namespace)
	w.Own(r.Options)
	outcome, err := d.gateway.Commits.CommitTransaction(ctx, r)
	return outcome, w.Screen(err)
}

// renewer lets a folder's writer keep alive any transaction that it has been told of, as its writes would.
func (d *door) renewer(ctx context.Context, c access.Caller, r *varvepb.TransactionRequest) error {
	if c.HasInPart(access.Write, r.Namespace) {
		return partWriter(ctx, c, r)
	}
	return ender[*varvepb.TransactionRequest](d)(ctx, c, r)
}

func (d *door) renewTransaction(ctx context.Context, c access.Caller, r *varvepb.TransactionRequest) (*varvepb.Transaction, error) {
	t, err := d.gateway.Commits.RenewTransaction(ctx, r)
	if err != nil || c.Has(access.Write, r.Namespace) || isOwn(c, r.Namespace, t) {
		return t, err
	}
	return &varvepb.Transaction{Ref: t.Ref, Base: t.Base, State: t.State, TtlMs: t.TtlMs, BranchId: t.BranchId}, nil
}

// lister lets a reader see the branches, which it may read.
func lister(ctx context.Context, c access.Caller, r *varvepb.ListTransactionsRequest) error {
	if r.Branches {
		return reader(ctx, c, r)
	}
	return partWriter(ctx, c, r)
}

func (d *door) listTransactions(ctx context.Context, c access.Caller, r *varvepb.ListTransactionsRequest) (*varvepb.ListTransactionsResponse, error) {
	page, err := d.gateway.Reads.ListTransactions(ctx, r)
	if err != nil || r.Branches || c.Has(access.Write, r.Namespace) {
		return page, err
	}
	others := func(t *varvepb.Transaction) bool { return !isOwn(c, r.Namespace, t) }
	return &varvepb.ListTransactionsResponse{Transactions: slices.DeleteFunc(slices.Clone(page.Transactions), others), Next: page.Next}, nil
}

func (d *door) settle(ctx context.Context, c access.Caller, r *varvepb.SettleRequest) (*varvepb.Outcome, error) {
	outcome, err := d.gateway.Commits.Settle(ctx, r)
	return outcome, c.WriterIn(r.Namespace).Screen(err)
}

// findBlocks finds none for a folder's writer, who must not learn what other folders hold.
func (d *door) findBlocks(ctx context.Context, c access.Caller, r *varvepb.FindBlocksRequest) (*varvepb.FindBlocksResponse, error) {
	if c.WriterIn(r.Namespace).Limited() {
		return &varvepb.FindBlocksResponse{Found: make([]bool, len(r.Blocks))}, nil
	}
	return d.gateway.Reads.FindBlocks(ctx, r)
}
