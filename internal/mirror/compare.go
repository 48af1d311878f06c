package mirror

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// To look a path up costs about as much as to list so many files.
const lookUpCost = 4

// agreed is the last version that was found equal on both sides.
type agreed struct {
	version uint64
	// files counts those of the last version that was listed in full.
	files int
}

// compare checks a version by other reads than the feed. It covers all that a citation's digest does, and each file's type.
// If little differs from a version that has been checked, it looks only at that, so many snapshots cost no more than their changes.
func (j *job) compare(ctx context.Context, version uint64) error {
	equal, err := false, errManyPaths
	if j.agreed.files > 0 {
		equal, err = j.sumBoth(ctx, func(ctx context.Context, s *site, sum hash.Hash) error { return j.sumChanges(ctx, s, version, sum) })
	}
	if errors.Is(err, errManyPaths) || errs.Is(err, errs.NotFound) {
		equal, err = j.sumBoth(ctx, func(ctx context.Context, s *site, sum hash.Hash) error { return j.sumFiles(ctx, s, version, sum) })
	}
	if err != nil || !equal {
		j.agreed = agreed{}
		return cmp.Or(err, error(errs.New(errs.Damaged, "version %d of the mirror differs from the source's; begin again after `varve mirror rm %s`", version, j.Name)))
	}
	j.agreed.version = version
	return nil
}

func (j *job) sumBoth(ctx context.Context, read func(context.Context, *site, hash.Hash) error) (equal bool, _ error) {
	sums := map[*site]hash.Hash{j.source: sha256.New(), j.mirror: sha256.New()}
	err := forEach(ctx, []*site{j.source, j.mirror}, func(ctx context.Context, s *site) error { return read(ctx, s, sums[s]) })
	return slices.Equal(sums[j.source].Sum(nil), sums[j.mirror].Sum(nil)), err
}

func addTo[M proto.Message](sum hash.Hash, messages []M) {
	for _, m := range messages {
		encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(m) // Its gateway has encoded it.
		sum.Write(encoded)
	}
}

func (j *job) sumFiles(ctx context.Context, s *site, version uint64, sum hash.Hash) error {
	files := 0
	err := s.list(ctx, client.VersionRef(version), func(page *pb.ListResponse) error {
		files += len(page.Files)
		addTo(sum, page.Files)
		return nil
	})
	if s == j.mirror {
		j.agreed.files = files
	}
	return err
}

// sumChanges sums up the paths that differ from the agreed version, and the files there.
func (j *job) sumChanges(ctx context.Context, s *site, version uint64, sum hash.Hash) error {
	ref := client.VersionRef(version)
	paths, err := s.diff(ctx, j.agreed.version, ref, j.agreed.files/lookUpCost)
	if err != nil {
		return err
	}
	sorted := slices.Sorted(maps.Keys(paths))
	changes := make([]*pb.FeedChange, len(sorted))
	for i, path := range sorted {
		changes[i] = &pb.FeedChange{File: &pb.File{Path: path}, Deleted: paths[path]}
	}
	addTo(sum, changes)
	for len(sorted) > 0 && err == nil {
		n := pathsInRequest(sorted, func(path string) string { return path })
		var page *pb.ListResponse
		page, err = ask[pb.ListResponse](ctx, s, "List", &pb.ListRequest{Namespace: s.name, Ref: ref, Paths: sorted[:n]})
		addTo(sum, page.Files) // Their etags stand for their blocks.
		sorted = sorted[n:]
	}
	return err
}

// sumBranch sums up what a branch has changed of its base, alike on either side.
func (j *job) sumBranch(ctx context.Context, s *site, branch *pb.Transaction, give sink) (digest string, err error) {
	sum := sha256.New()
	add := func(part *pb.FeedVersion) error {
		for _, change := range part.Changes {
			addTo(sum, []*pb.FeedChange{essenceOf(change)})
		}
		return give(part)
	}
	if s == j.mirror && !j.finished {
		_, _, err = s.followBranch(ctx, branch, 0, nil, add)
	} else {
		err = s.follow(ctx, &pb.FeedRequest{After: branch.Base, SkipTo: branch.Ref}, add)
	}
	if err != nil {
		return "", err
	}
	return string(sum.Sum(nil)), s.checkBranch(ctx, branch)
}

// essenceOf leaves out what a mirror may rightly have otherwise: how blocks are stored, and which conflict was answered.
func essenceOf(change *pb.FeedChange) *pb.FeedChange {
	change = change.CloneVT()
	for i, b := range change.File.GetBlocks() {
		change.File.Blocks[i] = &pb.Block{Sha256: b.Sha256, Size: b.Size}
	}
	if change.Merge != nil {
		change.Merge.AnsweredAt = 0
	}
	return change
}

func discard(*pb.FeedVersion) error { return nil }
