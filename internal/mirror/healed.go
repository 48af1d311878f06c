package mirror

import (
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// bringHealed asks the source again for the files that the mirror cannot read: they came as lost, perhaps in an earlier run, or their stores
// here are away, perhaps for good. The source may be given up once the mirror is finished.
func (j *job) bringHealed(ctx context.Context, source *pb.Namespace, named *named) error {
	defer j.endHealing(ctx)
	thinned, err := j.source.listKept(ctx, source)
	if err != nil {
		return err
	}
	holders := *named
	holders.kept = thinned
	kept, byBranch := holders.between(0, source.Oldest), map[string][]*pb.FeedVersion{}
	for file, err := range j.mirror.ListLost(j.mirror.bind(ctx), j.Name) {
		if err != nil {
			return err
		}
		version := max(file.FromVersion, source.Oldest)
		if i, _ := slices.BinarySearch(kept, file.FromVersion); i < len(kept) {
			version = kept[i]
		}
		if file.FromVersion <= source.Head {
			changes := []*pb.FeedChange{{File: &pb.File{Path: file.Path}}}
			byBranch[file.Branch] = append(byBranch[file.Branch], &pb.FeedVersion{Entry: &pb.LogEntry{Version: version}, Changes: changes})
		}
	}
	for branch, files := range byBranch {
		sh := newShipper(ctx, j, branch)
		for some := range slices.Chunk(files, parcelBlocks) {
			if err := sh.sendAgain(ctx, some); err != nil {
				return err
			}
		}
	}
	return nil
}

// sendAgain takes versions of one path each, and passes over those that the source no longer keeps.
func (sh *shipper) sendAgain(ctx context.Context, files []*pb.FeedVersion) error {
	err := forEach(ctx, files, func(ctx context.Context, file *pb.FeedVersion) error {
		if err := sh.source.stat(ctx, sh.refOf(file), file.Changes[0]); !errs.Is(err, errs.NotFound) {
			return err
		}
		return nil
	})
	if err != nil {
		return err
	}
	s := sh.plan(batch{whole: files})
	defer sh.release(ctx, s)
	sh.send(ctx, s)
	return <-s.sent
}

// beginHealing is for a mirror that is finished, and takes no import. Any upload of a lost block heals it, so a transaction will do that never commits.
func (j *job) beginHealing(ctx context.Context) (ref string, _ error) {
	t, err := j.To.Begin(j.mirror.bind(ctx), j.Name, client.BeginOptions{TTL: holdLife, Author: "mirror"})
	if err != nil {
		return "", err
	}
	j.healing.Store(t, nil)
	return t.Ref, nil
}

func (j *job) endHealing(ctx context.Context) {
	for t := range j.healing.Range {
		_ = t.(*client.Transaction).Abort(j.mirror.bind(ctx)) // Otherwise it expires.
	}
}
