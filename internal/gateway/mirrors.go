package gateway

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Import is one step in filling a mirror.
func (g *Gateway) Import(ctx context.Context, r *varvepb.ImportRequest) (*varvepb.Outcome, error) {
	// Only de1d3e55's command finishes without a witness, and it brings no idempotency keys or ended branches.
	if r.GetFinish() != nil && r.GetFinish().Witness == "" && !r.GetFinish().Forced {
		return nil, errs.New(errs.Invalid, "this `varve mirror create` is too old to finish a mirror; nothing was applied. Repeat it with the cluster's own build, which goes on from here")
	}
	if namespace.ImportsAtLevelThree(r) {
		if err := g.Namespaces.CheckLevel(level.Three, "to follow a source, to promote a mirror or to bring labels or a protected namespace,"); err != nil {
			return nil, err
		}
	}
	ns, err := g.Namespaces.Lookup(ctx, r.Namespace)
	var next uint64
	if err == nil && r.GetFinish() != nil && ns.MirrorOf != 0 && ns.MirrorOf == r.SourceId {
		next, err = g.reserveVersions(ctx, ns, r.GetFinish())
	}
	if err != nil {
		return nil, err
	}
	return g.Commits.Import(ctx, ns, r, next)
}

// reserveVersions returns the first that a mirror will make itself, once no recovery can go on below it. It returns 0 for a finish
// that the log will refuse, or has answered already.
func (g *Gateway) reserveVersions(ctx context.Context, ns *clusterpb.Namespace, finish *varvepb.ImportFinish) (next uint64, _ error) {
	now, err := g.Namespaces.GetNamespace(ctx, &varvepb.GetNamespaceRequest{Name: ns.Name})
	if err != nil || now.Mirror == nil || now.Head != finish.Head && !finish.Forced {
		return 0, err
	}
	next = era.AfterMirror(max(now.Head, era.Start(ns.Era)), ns.Id)    // A recovery may have undone an earlier finish.
	reserve := &clusterpb.ReserveEra{Id: ns.Id, Era: era.Of(next) + 1} // It begins late in its era, and may run into the next.
	_, err = g.meta.Root(ctx, &clusterpb.Command{Op: &clusterpb.Command_ReserveEra{ReserveEra: reserve}})
	if err == nil {
		err = g.Deposit(ctx)
	}
	if errs.Is(err, errs.Unknown) || err == nil && g.maps.Map().NamespaceByID(ns.Id).GetVersionEra() < reserve.Era {
		err = errs.New(errs.Unavailable, "the root has not confirmed the mirror's new era; nothing was applied")
	}
	return next, err
}
