package gateway

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Watch waits for the versions that follow one.
func (g *Gateway) Watch(ctx context.Context, r *varvepb.WatchRequest) (*varvepb.WatchResponse, error) {
	if err := g.Namespaces.CheckLevel(level.Three, "a watch"); err != nil {
		return nil, err
	}
	ns, err := g.Namespaces.Lookup(ctx, r.Namespace)
	if err != nil {
		return nil, err
	}
	return g.watchers.Watch(ctx, ns, r)
}
