package meta

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// removalPatience leaves a removal to the gateway that began it, which takes milliseconds if it lives.
const removalPatience = 2 * time.Second

// finishRemoval has the root cite a namespace's seal (rule 5), in case the gateway that sealed it cannot. A seal that has been
// applied is committed and is never lifted, so any replica may tell of it, and all that do say the same.
func (s *Server) finishRemoval(ctx context.Context, r *replica) {
	now, root := r.now(), NewClient(s.net, s.maps)
	deletion := &clusterpb.DeleteNamespace{Id: r.group, Tombstone: &clusterpb.Tombstone{SealIndex: now.SealIndex, NameRetired: now.HadSnapshot}}
	deletion.LastVersion = now.Head
	for {
		if sleep(ctx, removalPatience); ctx.Err() != nil || s.replica(r.group) != r || s.maps.Map().NamespaceByID(r.group).GetTombstone() != nil {
			return
		}
		if !root.sealIsSeconded(ctx, s.maps.Map().NamespaceByID(r.group)) {
			continue
		}
		if _, err := root.Root(ctx, &clusterpb.Command{Op: &clusterpb.Command_DeleteNamespace{DeleteNamespace: deletion}}); err != nil {
			s.log.Debug("could not finish the removal of a namespace", "group", r.group, "error", err)
		}
	}
}

// sealIsSeconded reports whether two replicas that are in no dispute have a seal, or the only one. Else one row that had gone wrong would have
// every block erased. A namespace that the map lacks is nil.
func (c *Client) sealIsSeconded(ctx context.Context, ns *clusterpb.Namespace) bool {
	if ns == nil {
		return false
	}
	sealed := 0
	for _, answer := range c.askAll(ctx, ns, &pb.Query{Op: &pb.Query_Describe{Describe: &pb.Describe{}}}) {
		if answer.Withdrawn && !answer.Disputed {
			sealed++
		}
	}
	return sealed > 1 || sealed == 1 && len(ns.Replicas) == 1
}
