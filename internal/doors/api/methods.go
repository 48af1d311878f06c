package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/internal/fleet/admin"
	"github.com/tidewater-imaging/varve/internal/fleet/salvage"
	"github.com/tidewater-imaging/varve/internal/gateway"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// rule says whether a caller may make a request. No method can be listed without one.
type rule[In any] func(context.Context, access.Caller, In) error

func (d *door) listMethods(f *admin.Fleet, s *salvage.Salvage) map[string]endpoint {
	g := d.gateway
	w := withdrawals{d.guard, f}
	listLost := func(ctx context.Context, r *varvepb.ListLostRequest) (*varvepb.ListLostResponse, error) {
		return g.Reads.ListLost(ctx, r, f.Unmarked(ctx))
	}
	return map[string]endpoint{
		"Status":     method(f.Status, operator),
		"ListNodes":  method(f.ListNodes, operator),
		"DrainNode":  method(f.DrainNode, operator),
		"GetDrain":   method(f.GetDrain, operator),
		"RemoveNode": method(f.RemoveNode, operator),
		"OkToStop":   method(f.OkToStop, operator),
		"CreateKey":  method(deposited(g, d.guard.CreateKey), operator),
		"UpdateKey":  method(deposited(g, w.updateKey), operator),
		"RevokeKey":  method(w.untilEnded(deposited(g, w.revokeKey)), operator),
		"ListKeys":   method(d.guard.ListKeys, operator),

		"GetUpgrade":       method(f.GetUpgrade, operator),
		"FinishUpgrade":    method(f.FinishUpgrade, operator),
		"RecoverNamespace": method(s.RecoverNamespace, operator),
		// An import chooses committers and times, which no other write can.
		"Import": onlyOperator(d.admitCommit(methodUpTo(maxCommitBytes, g.Import, importer))),

		"CreateNamespace": method(g.CreateNamespace, creator),
		"UpdateNamespace": method(g.Commits.UpdateNamespace, d.configurer),
		"DeleteNamespace": method(g.DeleteNamespace, named[*varvepb.DeleteNamespaceRequest](access.Admin)),
		"SetPublic":       method(deposited(g, w.setPublic), owner),
		"DeleteSnapshot":  method(g.Commits.DeleteSnapshot, owner),
		"Audit":           method(g.Audit, owner),

		"Commit":            d.admitCommit(methodUpTo(maxCommitBytes, d.commit, writer)),
		"FindBlocks":        method(g.Reads.FindBlocks, writer),
		"CommitTransaction": method(g.Commits.CommitTransaction, writer),
		"ListTransactions":  method(g.Reads.ListTransactions, lister),
		"CreateSnapshot":    method(g.Commits.CreateSnapshot, writer),
		"Settle":            method(g.Commits.Settle, writer),

		"BeginTransaction": method(g.Commits.BeginTransaction, beginner),
		"RenewTransaction": method(g.Commits.RenewTransaction, d.holder),
		"AbortTransaction": method(g.Commits.AbortTransaction, d.holder),

		"GetNamespace":   method(g.Namespaces.GetNamespace, named[*varvepb.GetNamespaceRequest](access.Read)),
		"Stat":           method(g.Reads.Stat, readerAtRef),
		"List":           method(g.Reads.List, readerAtRef),
		"ReadFiles":      method(d.readFiles, readerAtRef),
		"Log":            method(g.Reads.Log, readerAtRef),
		"Diff":           method(g.Reads.Diff, readerAtBothRefs),
		"ListSnapshots":  method(g.Reads.ListSnapshots, reader),
		"FeedKeys":       method(g.Reads.FeedKeys, reader),
		"Feed":           method(g.Reads.Feed, reader),
		"ListLost":       method(listLost, reader),
		"ListNamespaces": (*door).listNamespaces,
	}
}

// deposited is for a change of keys, which must outlast the loss of the root. So must one that is pending.
func deposited[In, Out any](g *gateway.Gateway, change func(context.Context, In) (Out, error)) func(context.Context, In) (Out, error) {
	return func(ctx context.Context, in In) (Out, error) {
		out, err := change(ctx, in)
		if err == nil || len(errs.From(err, errs.Unknown).UnheardBy) > 0 {
			err = cmp.Or(err, g.Deposit(ctx))
		}
		return out, err
	}
}

type inNamespace interface{ GetNamespace() string }

type atRef interface {
	inNamespace
	GetRef() string
}

func operator[In any](_ context.Context, c access.Caller, _ In) error { return c.MayOperate() }

// importer is an operator who writes to a namespace, which needs a map that is still trusted.
func importer(ctx context.Context, c access.Caller, r *varvepb.ImportRequest) error {
	if err := c.MayOperate(); err != nil {
		return err
	}
	return c.May(ctx, access.Admin, r.Namespace)
}

// onlyOperator refuses anybody else before a large body is read.
func onlyOperator(next endpoint) endpoint {
	return func(d *door, w http.ResponseWriter, r *http.Request, c access.Caller) error {
		if err := c.MayOperate(); err != nil {
			return err
		}
		return next(d, w, r, c)
	}
}

func named[In interface{ GetName() string }](right access.Right) rule[In] {
	return func(ctx context.Context, c access.Caller, r In) error { return c.May(ctx, right, r.GetName()) }
}

func owner[In inNamespace](ctx context.Context, c access.Caller, r In) error {
	return c.May(ctx, access.Admin, r.GetNamespace())
}

func writer[In inNamespace](ctx context.Context, c access.Caller, r In) error {
	return c.May(ctx, access.Write, r.GetNamespace())
}

func reader[In inNamespace](ctx context.Context, c access.Caller, r In) error {
	return c.May(ctx, access.Read, r.GetNamespace())
}

func readerAtRef[In atRef](ctx context.Context, c access.Caller, r In) error {
	return c.MayRead(ctx, r.GetNamespace(), r.GetRef())
}

func readerAtBothRefs(ctx context.Context, c access.Caller, r *varvepb.DiffRequest) error {
	if err := c.MayRead(ctx, r.Namespace, r.FromRef); err != nil {
		return err
	}
	return c.MayRead(ctx, r.Namespace, r.ToRef)
}

// lister lets a reader see the branches, which it may read.
func lister(ctx context.Context, c access.Caller, r *varvepb.ListTransactionsRequest) error {
	if r.Branches {
		return reader(ctx, c, r)
	}
	return writer(ctx, c, r)
}

// onlyReads leaves out those to whom a namespace is merely public, who must not be able to use up its transactions.
func onlyReads(c access.Caller, namespace string) bool {
	return !c.Anonymous() && c.Has(access.Read, namespace) && !c.Has(access.Write, namespace)
}

// beginner lets a reader hold the version that it reads. The hold bears the key's name, by which holder knows it.
func beginner(ctx context.Context, c access.Caller, r *varvepb.BeginTransactionRequest) error {
	if !r.ReadOnly || !onlyReads(c, r.Namespace) {
		if r.ReadOnly && r.Author != c.Name() && names.CheckKey(r.Author) == nil {
			r.Author += " (reading)" // No key can have that name, and so take the hold for its own.
		}
		return writer(ctx, c, r)
	}
	r.Author = c.Name()
	return readerAtRef(ctx, c, r)
}

// holder lets a reader renew and end its own holds, and no other transaction.
func (d *door) holder(ctx context.Context, c access.Caller, r *varvepb.TransactionRequest) error {
	if !onlyReads(c, r.Namespace) {
		return writer(ctx, c, r)
	}
	open, err := d.gateway.Reads.ListTransactions(ctx, &varvepb.ListTransactionsRequest{Namespace: r.Namespace})
	own := func(t *varvepb.Transaction) bool {
		return t.Ref == r.Transaction && t.State == "read-only" && t.Author == c.Name()
	}
	if err != nil || slices.ContainsFunc(open.Transactions, own) {
		return err
	}
	return writer(ctx, c, r)
}

// listNamespaces shows a key the namespaces that it may read.
func (d *door) listNamespaces(w http.ResponseWriter, r *http.Request, c access.Caller) error {
	visible := func(ctx context.Context, r *varvepb.ListNamespacesRequest) (*varvepb.ListNamespacesResponse, error) {
		list, err := d.gateway.ListNamespaces(ctx, r)
		if err == nil {
			list.Namespaces = slices.DeleteFunc(list.Namespaces, func(ns *varvepb.Namespace) bool { return !c.Sees(ns.Name) })
		}
		if err == nil && r.Describe {
			d.gateway.Describe(ctx, list.Namespaces)
		}
		return list, err
	}
	return method(visible, func(context.Context, access.Caller, *varvepb.ListNamespacesRequest) error { return c.HasKey() })(d, w, r, c)
}
