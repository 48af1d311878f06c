package mirror

import (
	"context"
	"hash"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// bringFoldersAlone brings the snapshots of folders whose versions the mirror lacks, and returns all the others.
func (j *job) bringFoldersAlone(ctx context.Context, snapshots []*pb.Snapshot) (others []*pb.Snapshot, _ error) {
	for _, snapshot := range snapshots {
		isAlone := snapshot.Folder != "" && !snapshot.Removed && errs.Is(j.mirror.checkRetained(ctx, snapshot.Version), errs.NotFound)
		if !isAlone {
			others = append(others, snapshot)
		} else if err := j.bringFolder(ctx, snapshot); err != nil {
			return nil, err
		}
	}
	return others, nil
}

// bringFolder begins anew after a fault. The transaction that it has left holds the blocks meanwhile, so none is sent twice.
func (j *job) bringFolder(ctx context.Context, snapshot *pb.Snapshot) (err error) {
	t := &transfer{job: j, folder: snapshot}
	t.transaction, err = j.begin(ctx)
	if err != nil {
		return err
	}
	err = t.run(ctx, func(ctx context.Context, give sink) error {
		return j.source.follow(ctx, &pb.FeedRequest{SkipTo: snapshot.Name, OfFolder: true}, give)
	})
	if err == nil {
		err = j.compareFolder(ctx, snapshot, t.transaction)
	}
	if err != nil {
		return err
	}
	named := &pb.ImportSnapshots{Snapshots: []*pb.Snapshot{snapshot}, Transaction: t.transaction}
	_, err = j.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_Snapshots{Snapshots: named}})
	if err == nil {
		j.steps.Add(1)
	}
	return err
}

// compareFolder holds what the mirror has at a ref against the source's snapshot.
func (j *job) compareFolder(ctx context.Context, snapshot *pb.Snapshot, ours string) error {
	refs := map[*site]string{j.source: snapshot.Name, j.mirror: ours}
	equal, err := j.sumBoth(ctx, func(ctx context.Context, s *site, sum hash.Hash) error {
		return s.listUnder(ctx, refs[s], snapshot.Folder, func(page *pb.ListResponse) error {
			addTo(sum, page.Files)
			return nil
		})
	})
	if err == nil && !equal {
		return errs.New(errs.Damaged, "%s of the mirror differs from the source's; begin again after `varve mirror rm %s`", snapshot.Name, j.Name)
	}
	return err
}
