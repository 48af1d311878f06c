package gateway

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// The list is also how an operator finds the namespaces that are down, so it does not wait long for any.
const (
	describeOneTimeout = 2 * time.Second
	describeAllTimeout = 4 * time.Second
	describedAtOnce    = 64
)

// Describe replaces each entry of the directory by its namespace's own description, if that answers in time.
func (g *Gateway) Describe(ctx context.Context, entries []*varvepb.Namespace) {
	ctx, cancel := context.WithTimeout(ctx, describeAllTimeout)
	defer cancel()
	var work errgroup.Group
	work.SetLimit(describedAtOnce)
	for i, entry := range entries {
		if ctx.Err() != nil {
			break
		}
		work.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, describeOneTimeout)
			defer cancel()
			if ns, err := g.Namespaces.GetNamespace(ctx, &varvepb.GetNamespaceRequest{Name: entry.Name}); err == nil && ns.Id == entry.Id {
				ns.Replicas, entries[i] = entry.Replicas, ns
			}
			return nil
		})
	}
	_ = work.Wait() // None fails.
}
