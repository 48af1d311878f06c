package mirror

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/client"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// This file brings the versions that thinning keeps.

// keptAtOnce is the most that a page of the log has, and that an import takes.
const keptAtOnce = 1000

// listKept returns, in order, the versions that thinning keeps behind the oldest of a description.
func (s *site) listKept(ctx context.Context, ns *pb.Namespace) (kept []*pb.Kept, _ error) {
	for from := ns.Oldest - 1; ns.ThinnedVersions > 0 && from != 0; {
		page, err := ask[pb.LogResponse](ctx, s, "Log", &pb.LogRequest{Namespace: s.name, From: from, Limit: keptAtOnce})
		if err != nil {
			return nil, err
		}
		for _, entry := range page.Entries {
			if entry.Kept != nil {
				kept = append(kept, entry.Kept)
			}
		}
		from = page.Next
	}
	slices.Reverse(kept)
	return kept, nil
}

// bringKept takes versions that the mirror has. Each is compared with the source's first, as a snapshot is.
func (j *job) bringKept(ctx context.Context, kept []*pb.Kept, head uint64) error {
	// One that follows may have thinned some out by its own settings.
	kept = slices.DeleteFunc(kept, func(each *pb.Kept) bool { return j.hasLetExpire(ctx, each.Version, head) })
	for some := range slices.Chunk(kept, keptAtOnce) {
		for _, each := range some {
			if err := j.compareIfKept(ctx, each.Version); err != nil {
				return err
			}
		}
		if _, err := j.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_Kept{Kept: &pb.ImportKept{Listed: some}}}); err != nil {
			return err
		}
	}
	return nil
}

// compareSnapshot checks what the mirror is about to give a name. The source may keep only the folder of a folder's snapshot.
func (j *job) compareSnapshot(ctx context.Context, snapshot *pb.Snapshot) error {
	if snapshot.Folder == "" {
		return j.explainSkipped(ctx, snapshot.Name, snapshot.Version, j.compare(ctx, snapshot.Version))
	}
	return j.compareFolder(ctx, snapshot, client.VersionRef(snapshot.Version))
}
