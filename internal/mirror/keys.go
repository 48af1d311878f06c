package mirror

import (
	"context"
	"slices"

	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// bringKeys imports the idempotency keys of the versions up to a head, so that a write which is repeated in the mirror is replayed.
// They come oldest first, so a page that has only later ones ends it, however fast the source is written.
func (j *job) bringKeys(ctx context.Context, head uint64) error {
	for from := (&pb.KeysPlace{}); from != nil && !j.old; {
		page, err := ask[pb.UsedKeys](ctx, j.source, "FeedKeys", &pb.FeedKeysRequest{Namespace: j.Source, From: from})
		if err != nil || !slices.ContainsFunc(page.Listed, func(key *pb.UsedKey) bool { return key.Version <= head }) {
			return err
		}
		if _, err := j.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_UsedKeys{UsedKeys: page}}); err != nil {
			return err
		}
		from = page.Next
	}
	return nil
}
