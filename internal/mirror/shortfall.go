package mirror

import (
	"context"
	"fmt"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// shortfall is what a source has now, and its mirror has not.
type shortfall struct {
	olderVersions, laterVersions bool
	// keys is set if it lacks idempotency keys.
	keys bool
	// These are names. The removed are those of snapshots that the source has had, and that are not taken in the mirror, or mean something else.
	snapshots, removed, branches []string
}

// String is empty if nothing is lacking.
func (s shortfall) String() string {
	const mostNames = 10
	var parts []string
	if s.olderVersions {
		parts = append(parts, "its oldest versions")
	}
	if s.laterVersions {
		parts = append(parts, "its later versions")
	}
	if s.keys {
		parts = append(parts, "its idempotency keys, so a job that is repeated here commits again")
	}
	list := func(kind string, names []string) {
		if len(names) > mostNames {
			names = append(names[:mostNames:mostNames], fmt.Sprint(len(names)-mostNames, " more"))
		}
		if len(names) > 0 {
			parts = append(parts, fmt.Sprintf("%s (%s)", kind, strings.Join(names, ", ")))
		}
	}
	list("snapshots", s.snapshots)
	list("the names of removed snapshots", s.removed)
	list("branches as they are now", s.branches)
	return strings.Join(parts, ", and ")
}

// findShortfall asks both sides about everything, whatever has been imported. It brings the source's head up to date.
func (j *job) findShortfall(ctx context.Context, source, mirror *pb.Namespace, has func(context.Context, *pb.Transaction) (bool, error)) (shortfall, error) {
	lacks := shortfall{olderVersions: mirror.Oldest > source.Oldest && !j.following}
	named, err := j.source.listNamed(ctx)
	if err == nil {
		err = j.compareSnapshots(ctx, named.snapshots, &lacks)
	}
	if err != nil {
		return lacks, err
	}
	err = j.mirror.checkRetained(ctx, source.Head)
	if errs.Is(err, errs.NotFound) || errs.From(err, "").GetLostVersion() {
		lacks.laterVersions, err = true, nil
	} else if err == nil {
		err = j.compareIfKept(ctx, source.Head)
	}
	if err != nil {
		return lacks, err
	}
	for _, branch := range named.branches {
		if same, err := has(ctx, branch); err != nil && !metChange(err) {
			return lacks, err
		} else if !same {
			lacks.branches = append(lacks.branches, branch.Ref)
		}
	}
	now, err := j.source.describe(ctx)
	if now.Head > source.Head {
		source.Head, lacks.laterVersions = now.Head, true
	}
	return lacks, err
}

func (j *job) compareSnapshots(ctx context.Context, snapshots []*pb.Snapshot, lacks *shortfall) error {
	listed, err := j.mirror.listSnapshots(ctx)
	if err != nil {
		return err
	}
	present := map[string]*pb.Snapshot{}
	for _, snapshot := range listed {
		present[snapshot.Name] = snapshot
	}
	var shared []*pb.Snapshot
	for _, theirs := range snapshots {
		switch ours := present[theirs.Name]; {
		case theirs.Removed:
			if ours == nil || !ours.Removed && ours.Version != theirs.Version {
				lacks.removed = append(lacks.removed, theirs.Name)
			}
		case ours == nil || ours.Removed || ours.Version != theirs.Version:
			lacks.snapshots = append(lacks.snapshots, theirs.Name)
		default:
			shared = append(shared, theirs)
		}
	}
	for _, version := range versionsOf(shared) {
		if err := j.compareIfKept(ctx, version); err != nil {
			return err
		}
	}
	return nil
}

// compareIfKept passes over a version that the source has let go meanwhile.
func (j *job) compareIfKept(ctx context.Context, version uint64) error {
	err := j.compare(ctx, version)
	if errs.Is(err, errs.NotFound) && errs.Is(j.source.checkRetained(ctx, version), errs.NotFound) {
		return nil
	}
	return err
}

func (j *job) isSameBranch(ctx context.Context, branch *pb.Transaction) (bool, error) {
	ours, err := j.sumBranch(ctx, j.mirror, branch, discard)
	if err != nil {
		return false, err
	}
	theirs, err := j.sumBranch(ctx, j.source, branch, discard)
	return ours == theirs, err
}
