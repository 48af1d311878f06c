package api

import (
	"cmp"
	"context"
	"net/http"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/internal/fleet/admin"
	"github.com/tidewater-imaging/varve/internal/fleet/salvage"
	"github.com/tidewater-imaging/varve/internal/gateway"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// rule says whether a caller may make a request. No method can be listed without one. Those in this file ask for a whole namespace,
// and so refuse a key for a snapshot or a folder. limited.go and transactions.go have those that let one in.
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
		"CreateKey":  method(granting(d, deposited(g, d.guard.CreateKey)), operator),
		"UpdateKey":  method(granting(d, deposited(g, w.updateKey)), operator),
		"RevokeKey":  method(w.untilEnded(deposited(g, w.revokeKey)), operator),
		"ListKeys":   method(d.guard.ListKeys, operator),

		"MaintainNodes":    method(f.MaintainNodes, operator),
		"GetUpgrade":       method(f.GetUpgrade, operator),
		"FinishUpgrade":    method(f.FinishUpgrade, operator),
		"RecoverNamespace": method(s.RecoverNamespace, operator),
		// An import chooses committers and times, which no other write can.
		"Import": onlyOperator(d.admitCommit(methodUpTo(maxCommitBytes, g.Import, importer))),

		"CreateNamespace": method(g.CreateNamespace, creator),
		"UpdateNamespace": method(g.Commits.UpdateNamespace, d.configurer),
		"DeleteNamespace": method(g.DeleteNamespace, named[*varvepb.DeleteNamespaceRequest](access.Admin)),
		"SetPublic":       method(deposited(g, w.setPublic), owner),
		"DeleteSnapshot":  method(d.deleteSnapshot, owner),
		"Audit":           method(g.Audit, owner),

		"Commit":            d.admitCommit(methodFor(maxCommitBytes, d.commit, partWriter)),
		"FindBlocks":        inView(d.findBlocks, partWriter),
		"CommitTransaction": inView(d.commitTransaction, d.committer),
		"ListTransactions":  inView(d.listTransactions, lister),
		"MeasureHistory":    method(g.Reads.MeasureHistory, reader),
		"CreateSnapshot":    method(g.Commits.CreateSnapshot, writer),
		"Settle":            inView(d.settle, partWriter),

		"BeginTransaction": inView(d.beginTransaction, beginner),
		"RenewTransaction": inView(d.renewTransaction, d.renewer),
		"AbortTransaction": method(g.Commits.AbortTransaction, ender[*varvepb.TransactionRequest](d)),

		"GetNamespace":   inView(d.getNamespace, describer),
		"Stat":           method(g.Reads.Stat, fileReader),
		"List":           inView(d.list, folderReader),
		"ReadFiles":      method(d.readFiles, filesReader),
		"Log":            inView(d.readLog, logReader),
		"Diff":           inView(d.diff, diffReader),
		"ListSnapshots":  inView(d.listSnapshots, snapshotsReader),
		"FeedKeys":       method(g.Reads.FeedKeys, reader),
		"Feed":           method(d.feed, reader),
		"Watch":          inView(d.watch, watcher),
		"ListLost":       inView(lostInView(listLost), someFolderReader),
		"ListNamespaces": inView(d.listNamespaces, keyHolder),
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
