package mirror

import (
	"context"
	"slices"

	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// bringKeys imports the idempotency keys of the versions up to a head, so that a write which is repeated in the mirror is replayed.
// They come oldest first, so a page that has only later ones ends it, however fast the source is written.
func (j *job) bringKeys(ctx context.Context, head uint64) error {
	for from := (&pb.KeysPlace{}); from != nil && j.listsKeys && j.canTake; {
		page, err := j.source.listKeys(ctx, from)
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

// mayLackKeys is true if a side cannot tell or take them. Otherwise it looks for the source's oldest in a mirror that was finished before this run,
// perhaps below level 2, or by de1d3e55's command.
func (j *job) mayLackKeys(ctx context.Context, head uint64) (bool, error) {
	if told := j.canTell && j.canTake; !told || !j.finished {
		return !told, nil
	}
	page, err := j.source.listKeys(ctx, &pb.KeysPlace{})
	if err != nil {
		return false, err
	}
	wanted := map[string]bool{}
	for _, key := range page.Listed {
		if key.Version <= head {
			wanted[string(key.Sha256)] = true
		}
	}
	for from := (&pb.KeysPlace{}); from != nil && len(wanted) > 0; from = page.Next {
		if page, err = j.mirror.listKeys(ctx, from); err != nil {
			return false, err
		}
		for _, key := range page.Listed {
			delete(wanted, string(key.Sha256))
		}
	}
	return len(wanted) > 0, nil
}

func (s *site) listKeys(ctx context.Context, from *pb.KeysPlace) (*pb.UsedKeys, error) {
	return ask[pb.UsedKeys](ctx, s, "FeedKeys", &pb.FeedKeysRequest{Namespace: s.name, From: from})
}
