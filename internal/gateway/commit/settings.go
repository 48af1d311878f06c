package commit

import (
	"cmp"
	"context"

	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// UpdateNamespace changes the settings that the request gives.
func (pl *Pipeline) UpdateNamespace(ctx context.Context, r *varvepb.UpdateNamespaceRequest) (*varvepb.Namespace, error) {
	ns, err := pl.namespaces.Lookup(ctx, r.Name)
	if err != nil {
		return nil, err
	}
	if err := pl.namespaces.CheckProtected(r.Settings); err != nil {
		return nil, err
	}
	if namespace.NamesThinning(r.Settings) {
		if err := pl.namespaces.CheckLevel(level.Three, "thinning"); err != nil {
			return nil, err
		}
	}
	configure := &pb.Command_Configure{Configure: cmp.Or(r.Settings, &varvepb.Settings{})}
	if _, err := pl.decideIn(ctx, ns, &pb.Command{Request: r.RequestId, IfRetention: r.IfRetention, Op: configure}); err != nil {
		return nil, err
	}
	updated, err := pl.namespaces.GetNamespace(ctx, &varvepb.GetNamespaceRequest{Name: r.Name})
	if err != nil || updated.Id != ns.Id {
		updated = &varvepb.Namespace{Name: r.Name, Notes: []string{"the settings were changed, but could not be read back"}}
	}
	return updated, nil
}
