package commit

import (
	"cmp"
	"context"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// CreateSnapshot gives a version a name, for good.
func (pl *Pipeline) CreateSnapshot(ctx context.Context, r *varvepb.CreateSnapshotRequest) (*varvepb.Outcome, error) {
	if err := names.CheckSnapshot(r.Namespace, r.Name); err != nil {
		return nil, err
	}
	if r.Folder != "" {
		if err := cmp.Or(names.CheckFolder(r.Folder), pl.namespaces.CheckLevel(level.Three, "a snapshot of one folder")); err != nil {
			return nil, err
		}
	}
	if err := pl.namespaces.CheckLabels(r.Labels); err != nil {
		return nil, err
	}
	create := &pb.Command_CreateSnapshot{CreateSnapshot: &pb.CreateSnapshot{Name: r.Name, Ref: r.Ref, Folder: r.Folder, Labels: r.Labels}}
	return pl.decide(ctx, r.Namespace, &pb.Command{Request: r.RequestId, Op: create})
}

// DeleteSnapshot removes a snapshot. Its name stays taken.
func (pl *Pipeline) DeleteSnapshot(ctx context.Context, r *varvepb.DeleteSnapshotRequest) (*varvepb.Outcome, error) {
	if err := names.CheckSnapshot(r.Namespace, r.Name); err != nil && !names.IsDayName(r.Name) {
		return nil, err
	}
	del := &pb.Command_DeleteSnapshot{DeleteSnapshot: &pb.DeleteSnapshot{Name: r.Name, SayRemoved: true}}
	ns, err := pl.namespaces.Lookup(ctx, r.Namespace)
	if err != nil {
		return nil, err
	}
	outcome, err := pl.decideIn(ctx, ns, &pb.Command{Request: r.RequestId, Op: del})
	// Whoever repeats a removal takes "not found" for its success, so that too waits for the replicas.
	if refusal := errs.From(err, errs.Unknown); err == nil || refusal.Settled && refusal.Code == errs.NotFound {
		if err := pl.namespaces.WithdrawSnapshot(ctx, ns, r.Name, err == nil); err != nil {
			return nil, err
		}
	}
	return outcome, err
}
