package mirror

import (
	"cmp"
	"context"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// snapshotsAtOnce are compared and then imported, so no more than that is lost to a fault.
const snapshotsAtOnce = 100

// named is a source's snapshots and branches.
type named struct {
	snapshots []*pb.Snapshot
	branches  []*pb.Transaction
	// kept are the versions that thinning keeps, in order. Only a skip looks for them.
	kept []*pb.Kept
}

// listNamed includes the snapshots that have been removed.
func (s *site) listNamed(ctx context.Context) (n named, err error) {
	n.snapshots, err = s.listSnapshots(ctx)
	if err != nil {
		return n, err
	}
	n.branches, err = s.listTransactions(ctx, true)
	return n, err
}

// between returns, in order, the versions that they keep between two others.
func (n *named) between(after, before uint64) (versions []uint64) {
	versions = versionsOf(n.snapshots)
	for _, branch := range n.branches {
		versions = append(versions, branch.Base)
	}
	for _, kept := range n.kept {
		versions = append(versions, kept.Version)
	}
	slices.Sort(versions)
	return slices.DeleteFunc(slices.Compact(versions), func(v uint64) bool { return v <= after || v >= before })
}

// versionsOf leaves out those of which only a folder is kept.
func versionsOf(snapshots []*pb.Snapshot) (versions []uint64) {
	for _, snapshot := range snapshots {
		if !snapshot.Removed && snapshot.Folder == "" {
			versions = append(versions, snapshot.Version)
		}
	}
	slices.Sort(versions)
	return slices.Compact(versions)
}

// take removes those of the versions up to one, and returns them.
func (n *named) take(upTo uint64) (taken named) {
	taken.snapshots, n.snapshots = partition(n.snapshots, func(s *pb.Snapshot) bool { return s.Version <= upTo })
	taken.branches, n.branches = partition(n.branches, func(b *pb.Transaction) bool { return b.Base <= upTo })
	taken.kept, n.kept = partition(n.kept, func(k *pb.Kept) bool { return k.Version <= upTo })
	return taken
}

func partition[T any](all []T, chosen func(T) bool) (in, out []T) {
	for _, each := range all {
		if chosen(each) {
			in = append(in, each)
		} else {
			out = append(out, each)
		}
	}
	return in, out
}

// lacking returns those of some snapshots whose names the mirror does not have.
func (j *job) lacking(ctx context.Context, snapshots []*pb.Snapshot) ([]*pb.Snapshot, error) {
	present, err := j.mirror.listSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	versions := map[string]uint64{}
	for _, snapshot := range present {
		versions[snapshot.Name] = snapshot.Version
	}
	_, lacking := partition(snapshots, func(s *pb.Snapshot) bool {
		version, has := versions[s.Name]
		return has && (version == s.Version || s.Removed)
	})
	return lacking, nil
}

// bringSnapshots imports those up to the mirror's head. Each appears only once its files have been compared with the source's.
func (j *job) bringSnapshots(ctx context.Context, snapshots []*pb.Snapshot, head uint64) error {
	snapshots, _ = partition(snapshots, func(s *pb.Snapshot) bool { return s.Version <= head })
	snapshots, err := j.lacking(ctx, snapshots)
	if err == nil {
		snapshots, err = j.bringFoldersAlone(ctx, snapshots)
	}
	if err != nil {
		return err
	}
	slices.SortFunc(snapshots, func(a, b *pb.Snapshot) int { return cmp.Compare(a.Version, b.Version) })
	for some := range slices.Chunk(snapshots, snapshotsAtOnce) {
		for i, snapshot := range some {
			if !snapshot.Removed && snapshot.Folder == "" && j.hasLetExpire(ctx, snapshot.Version, head) {
				// That cannot come again. The name is taken all the same, so that it never means anything else here.
				some[i] = &pb.Snapshot{Name: snapshot.Name, Version: snapshot.Version, CreatedUnixMs: snapshot.CreatedUnixMs, Removed: true}
			}
			if some[i].Removed {
				continue
			}
			if err := j.compareSnapshot(ctx, snapshot); err != nil {
				return err
			}
		}
		slices.SortFunc(some, func(a, b *pb.Snapshot) int { return cmp.Compare(a.Name, b.Name) })
		if _, err := j.apply(ctx, &pb.ImportRequest{Step: &pb.ImportRequest_Snapshots{Snapshots: &pb.ImportSnapshots{Snapshots: some}}}); err != nil {
			return err
		}
		j.steps.Add(1)
	}
	return nil
}

// hasLetExpire reports whether a mirror that follows has passed a version, and keeps it no more.
func (j *job) hasLetExpire(ctx context.Context, version, head uint64) bool {
	return j.following && version <= head && errs.Is(j.mirror.checkRetained(ctx, version), errs.NotFound)
}

// explainSkipped is for a version that only a transaction kept as the mirror passed it, and that has been given a name since.
func (j *job) explainSkipped(ctx context.Context, name string, version uint64, err error) error {
	if errs.Is(err, errs.NotFound) && errs.Is(j.mirror.checkRetained(ctx, version), errs.NotFound) {
		return errs.New(errs.Conflict, "%s is of version %d, which the mirror lacks; remove it at the source, or begin again after `varve mirror rm %s`", name, version, j.Name)
	}
	return err
}
