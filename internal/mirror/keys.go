package mirror

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// bringKeys imports the idempotency keys of the versions up to a head, so that a write which is repeated in the mirror is replayed.
// They come oldest first, so a page that has only later ones ends it, however fast the source is written.
func (j *job) bringKeys(ctx context.Context, source *pb.Namespace, head uint64) error {
	if err := j.bringListed(ctx, head); err != nil || j.sourceIsUnfinished || head == 0 {
		return err
	}
	if lacks, err := j.source.mayLackBrought(ctx, source); err != nil || lacks {
		return err
	}
	mark := &pb.UsedKeys{Listed: []*pb.UsedKey{{Sha256: markOfAllKeys(j.mirror.id), Version: head}}}
	_, err := j.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_UsedKeys{UsedKeys: mark}})
	return err
}

// errUnfinishedSource is given because a mirror gets its keys last. Until then it has versions without theirs, and so would its own mirror.
func errUnfinishedSource() error {
	return errs.New(errs.Conflict, "the source is itself a mirror that is not finished; nothing was applied. Finish it first, or mirror its own source. "+
		"If that is gone, --force takes what it has, but a job that is repeated here may then commit again, and a removed snapshot's name be given again")
}

// markOfAllKeys is listed among the keys of a mirror that has got them all. It is no key's digest, since no UTF-8 has that first byte.
func markOfAllKeys(mirror uint64) []byte {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64([]byte{0xff}, mirror))
	return sum[:]
}

// mayLackBrought is true of a namespace that was a mirror, unless it has that mark. The mark is older than any key of its own.
func (s *site) mayLackBrought(ctx context.Context, described *pb.Namespace) (bool, error) {
	for from, mark := (&pb.KeysPlace{}), markOfAllKeys(s.id); from != nil; {
		page, err := s.listKeys(ctx, from)
		if err != nil || !page.WasMirror || slices.ContainsFunc(page.Listed, func(key *pb.UsedKey) bool { return bytes.Equal(key.Sha256, mark) }) {
			return false, err
		} else if !hasKeyUpTo(page, described.Head) {
			break
		}
		from = page.Next
	}
	return described.Head > 0, nil
}

func hasKeyUpTo(page *pb.UsedKeys, version uint64) bool {
	return slices.ContainsFunc(page.Listed, func(key *pb.UsedKey) bool { return key.Version <= version })
}

func (j *job) bringListed(ctx context.Context, head uint64) error {
	for from := (&pb.KeysPlace{LoggedMs: j.keysFrom}); from != nil; {
		page, err := j.source.listKeys(ctx, from)
		if err != nil || !hasKeyUpTo(page, head) {
			return err
		}
		if _, err := j.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_UsedKeys{UsedKeys: page}}); err != nil {
			return err
		}
		from = page.Next
	}
	return nil
}

// lacksKeys looks for the source's oldest in a finished mirror. One that was made below level 2, or by de1d3e55's command, got none.
func (j *job) lacksKeys(ctx context.Context, source *pb.Namespace) (bool, error) {
	page, err := j.source.listKeys(ctx, &pb.KeysPlace{})
	if err != nil {
		return false, err
	}
	wanted := map[string]bool{}
	for _, key := range page.Listed {
		if key.Version <= source.Head {
			wanted[string(key.Sha256)] = true
		}
	}
	for from := (&pb.KeysPlace{}); from != nil && len(wanted) > 0; from = page.Next {
		page, err = j.mirror.listKeys(ctx, from)
		if err != nil {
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
