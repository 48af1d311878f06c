package commit

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
)

// Whether a namespace is protected lies in its log, and who is its admin in the map. So the gateway says the second in each commit,
// and the log decides. Below level 3 it says nothing, and no namespace is protected.

func (pl *Pipeline) byAdmin(ctx context.Context, namespace string) bool {
	return pl.namespaces.IsAtLevel(level.Three) && admit.Administers(ctx, namespace)
}

// mereWriter returns the name of the caller's key, unless that is an admin.
func (pl *Pipeline) mereWriter(ctx context.Context, namespace string) string {
	if !pl.namespaces.IsAtLevel(level.Three) || admit.Administers(ctx, namespace) {
		return ""
	}
	return admit.CallerOf(ctx)
}
