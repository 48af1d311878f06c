package gateway

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// CreateNamespace enters a namespace in the root's directory, and waits for its group to answer.
func (g *Gateway) CreateNamespace(ctx context.Context, r *varvepb.CreateNamespaceRequest) (*varvepb.Namespace, error) {
	if err := names.CheckNamespace(r.Name); err != nil {
		return nil, err
	}
	id := cmp.Or(r.Id, rand.Uint64()|1<<63)
	if r.Replicas != 0 && r.Replicas != 3 && r.Replicas != 5 {
		return nil, errs.New(errs.Invalid, "a namespace has 3 or 5 replicas, not %d", r.Replicas)
	}
	if id <= math.MaxUint32 {
		return nil, errs.New(errs.Invalid, "the request's id is too small: leave it out, or draw a random 64-bit number")
	}
	// Count every store that has joined. This also keeps the answer from being "unknown" when the root is plainly down.
	if _, err := g.meta.Refresh(ctx); err != nil {
		return nil, err
	}
	if err := route.Permitted(ctx); err != nil {
		return nil, err
	}
	if err := g.Namespaces.CheckProtected(r.Settings); err != nil {
		return nil, err
	}
	if namespace.NamesThinning(r.Settings) {
		if err := g.Namespaces.CheckLevel(level.Three, "thinning"); err != nil {
			return nil, err
		}
	}
	stores := 0
	for _, count := range cluster.MachinesByZone(g.maps.Map().Nodes(), hasStore) {
		stores += count
	}
	asked := r.Settings
	if g.smallCluster > 0 {
		asked = namespace.ForSmallCluster(asked, g.smallCluster)
	}
	settings, err := namespace.FirstSettings(asked, stores)
	if err != nil {
		return nil, err
	}
	before := g.maps.Map().Epoch()
	create := &clusterpb.CreateNamespace{Id: id, Name: r.Name, Settings: settings, Replicas: r.Replicas, Reuse: r.Reuse, MirrorOf: r.MirrorOf, Origin: r.Origin}
	if g.notaries != nil {
		create.Notaries = g.notaries(id, g.maps.Map().NextFounders(r.Replicas)).ToWire()
	}
	result, err := g.meta.Root(ctx, &clusterpb.Command{Op: &clusterpb.Command_CreateNamespace{CreateNamespace: create}})
	if err != nil {
		return nil, err
	}
	membership.TellGroup(g.net, g.maps.Map(), before, id)
	if g.maps.Map().Epoch() < result.Epoch {
		return nil, errs.New(errs.Unknown, "the namespace is made, but this gateway has lost the root before it could tell other nodes; it is safe to ask again")
	}
	if err := g.Deposit(ctx); err != nil {
		return nil, err
	}
	created, err := g.Namespaces.GetNamespace(ctx, &varvepb.GetNamespaceRequest{Name: r.Name})
	if err != nil || created.Id != id {
		// It was created all the same, and an error would say otherwise.
		ns := g.maps.Map().NamespaceByID(id)
		created = &varvepb.Namespace{
			Name: r.Name, Id: id, Head: ns.GetOrigin(), Oldest: ns.GetOrigin(), Settings: settings, Replicas: g.Namespaces.ReplicaNames(ns.GetReplicas()),
			Notes: append(namespace.Notes(settings), "the namespace's group has not answered yet"),
		}
	}
	return created, nil
}

// Deposit returns nil once the names and keys that this node knows of would outlast the loss of the root.
func (g *Gateway) Deposit(ctx context.Context) error {
	if g.deposit == nil {
		return nil
	}
	return g.deposit(ctx, g.net, g.maps.Map())
}

// hasStore counts one that has failed too. An outage does not make the cluster smaller, or a request invalid that was good before it.
func hasStore(node *clusterpb.Node) bool { return node.Store && !node.Draining && !node.Removed }

// ListNamespaces reads the root's directory.
func (g *Gateway) ListNamespaces(ctx context.Context, _ *varvepb.ListNamespacesRequest) (*varvepb.ListNamespacesResponse, error) {
	if _, err := g.meta.Refresh(ctx); err != nil {
		return nil, err
	}
	if err := route.Permitted(ctx); err != nil {
		return nil, err
	}
	list := &varvepb.ListNamespacesResponse{}
	for _, ns := range g.maps.Map().Namespaces() {
		if ns.Tombstone == nil {
			list.Namespaces = append(list.Namespaces, &varvepb.Namespace{Name: ns.Name, Id: ns.Id, Replicas: g.Namespaces.ReplicaNames(ns.Replicas), Mirror: mirrorOf(ns)})
		}
	}
	slices.SortFunc(list.Namespaces, func(a, b *varvepb.Namespace) int { return cmp.Compare(a.Name, b.Name) })
	return list, nil
}

func mirrorOf(ns *clusterpb.Namespace) *varvepb.Mirror {
	if ns.MirrorOf == 0 {
		return nil
	}
	return &varvepb.Mirror{SourceId: ns.MirrorOf}
}

// DeleteNamespace seals a namespace in its own log, and then has the root cite the seal (rule 5).
func (g *Gateway) DeleteNamespace(ctx context.Context, r *varvepb.DeleteNamespaceRequest) (*varvepb.DeleteNamespaceResponse, error) {
	return g.deleteNamespace(ctx, r, nil)
}

func (g *Gateway) deleteNamespace(ctx context.Context, r *varvepb.DeleteNamespaceRequest, turn *pb.Turn) (*varvepb.DeleteNamespaceResponse, error) {
	ns, err := g.Namespaces.LookupFresh(ctx, r.Name)
	switch deleted := g.maps.Map().NamespaceByID(r.Id); {
	case r.Id != 0 && deleted.GetTombstone() != nil:
		return &varvepb.DeleteNamespaceResponse{}, cmp.Or(g.Namespaces.WithdrawNamespace(ctx, deleted), g.Deposit(ctx))
	case errs.Is(err, errs.NotFound):
		// Whoever repeats a deletion takes "not found" for its success, so that too waits for the replicas.
		return nil, cmp.Or(g.Namespaces.WithdrawLast(ctx, r.Name), err)
	case err != nil:
		return nil, err
	case r.Id != 0 && r.Id != ns.Id:
		return nil, errs.New(errs.NotFound, "the namespace %q has another ID", r.Name)
	}
	// The request's ID is whichever the client has just found under the name, so it may be a successor's.
	if ns, err = g.Namespaces.KeepTo(ctx, ns); err != nil {
		return nil, err
	}
	if !r.IfEmpty && !r.IfNoHistory && !r.IfMirror && g.maps.Map().Hopeless(ns.Id) {
		// No log is left to seal, or to say whether it had snapshots.
		if err := cmp.Or(g.checkNothingLeft(ctx, ns), route.Permitted(ctx)); err != nil {
			return nil, err
		}
		del := &clusterpb.DeleteNamespace{Id: ns.Id, Tombstone: &clusterpb.Tombstone{Abandoned: true, NameRetired: true}}
		if _, err = g.meta.Root(ctx, &clusterpb.Command{Op: &clusterpb.Command_DeleteNamespace{DeleteNamespace: del}}); err == nil {
			err = g.Deposit(ctx)
		}
		return &varvepb.DeleteNamespaceResponse{}, err
	}
	var doubt route.Doubt
	seal := &pb.Seal{IfEmpty: r.IfEmpty, IfNoHistory: r.IfNoHistory, IfMirror: r.IfMirror, Turn: turn}
	sealed, err := g.meta.Propose(ctx, ns, &pb.Command{Op: &pb.Command_Seal{Seal: seal}}, &doubt)
	if err == nil && sealed.Error != nil {
		err = sealed.Error
	}
	if err == nil {
		doubt = true
		tombstone := &clusterpb.Tombstone{SealIndex: sealed.Header.SealIndex, NameRetired: sealed.Header.HadSnapshot}
		del := &clusterpb.DeleteNamespace{Id: ns.Id, Tombstone: tombstone, LastVersion: sealed.Header.Head}
		del.Unfinished = sealed.Header.Mirror != nil && sealed.Header.Level >= level.Two
		if _, err = g.meta.Root(ctx, &clusterpb.Command{Op: &clusterpb.Command_DeleteNamespace{DeleteNamespace: del}}); err == nil {
			return &varvepb.DeleteNamespaceResponse{}, cmp.Or(g.Namespaces.WithdrawNamespace(ctx, ns), g.Deposit(ctx))
		}
	}
	if err != nil && doubt {
		err = errs.New(errs.Unknown, "the namespace may be sealed but not yet removed (%v); remove it again", err)
	}
	return &varvepb.DeleteNamespaceResponse{}, err
}

// DeleteBucket deletes a namespace that has no files and keeps no older version. All attempts at a call, which may be nil, mean the same one. The turn may be nil too.
func (g *Gateway) DeleteBucket(ctx context.Context, name string, call *clusterpb.BindCall, turn *pb.Turn) error {
	r := &varvepb.DeleteNamespaceRequest{Name: name, IfEmpty: true, IfNoHistory: true}
	if call != nil {
		result, err := g.meta.Root(ctx, &clusterpb.Command{Op: &clusterpb.Command_BindCall{BindCall: call}})
		if err != nil {
			return commit.OwnFailure(err)
		}
		if r.Id = result.Bound; r.Id == 0 {
			return cmp.Or(g.Namespaces.WithdrawLast(ctx, name), error(errs.New(errs.NotFound, "there is no namespace %q", name)))
		}
	}
	_, err := g.deleteNamespace(ctx, r, turn)
	return err
}
