package host

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// removalTimeout leaves a removal to the gateway that began it, which takes milliseconds if it lives.
const removalTimeout = 2 * time.Second

// finishRemoval has the root cite a namespace's seal (rule 5), in case the gateway that sealed it cannot. A seal that has been
// applied is committed and is never lifted, so any replica may tell of it, and all that do say the same.
func (s *Server) finishRemoval(ctx context.Context, r *replica) {
	now, root := r.now(), route.NewClient(s.net, s.maps)
	deletion := &clusterpb.DeleteNamespace{Id: r.group, Tombstone: &clusterpb.Tombstone{SealIndex: now.SealIndex, NameRetired: now.HadSnapshot}}
	deletion.LastVersion, deletion.Unfinished = now.Head, now.IsMirror && now.Level >= level.Two
	for {
		background.Sleep(ctx, removalTimeout)
		if ctx.Err() != nil || s.replica(r.group) != r || s.maps.Map().NamespaceByID(r.group).GetTombstone() != nil {
			return
		}
		if !root.SealIsSeconded(ctx, s.maps.Map().NamespaceByID(r.group)) {
			continue
		}
		if _, err := root.Root(ctx, &clusterpb.Command{Op: &clusterpb.Command_DeleteNamespace{DeleteNamespace: deletion}}); err != nil {
			s.log.Debug("could not finish the removal of a namespace", "group", r.group, "error", err)
		}
	}
}
