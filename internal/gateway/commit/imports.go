package commit

import (
	"context"
	"math/rand/v2"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Import has a mirror's log decide one step. nextVersion is for the last.
func (pl *Pipeline) Import(ctx context.Context, ns *clusterpb.Namespace, r *varvepb.ImportRequest, nextVersion uint64) (*varvepb.Outcome, error) {
	for _, change := range changesOf(r) {
		if headers := change.GetFile().GetS3Headers(); len(headers) > 0 && len(change.S3Object) == 0 {
			object, err := objectWith(change.File.Path, headers)
			if err != nil {
				return nil, err
			}
			change.S3Object, _ = object.MarshalVT() // It cannot fail.
		}
	}
	if namespace.ImportsThinned(r) {
		if err := pl.namespaces.CheckLevel(level.Three, "a mirror of thinned history or of a folder's snapshot"); err != nil {
			return nil, err
		}
	}
	imported := &pb.Import{
		Request: &varvepb.ImportRequest{SourceId: r.SourceId, Step: r.Step}, Salt: rand.Uint64(), Holder: admit.CallerOf(ctx), NextVersion: nextVersion,
	}
	return pl.decideIn(ctx, ns, &pb.Command{Request: r.RequestId, Op: &pb.Command_Import{Import: imported}})
}

// beginForMirror tells the log its own place, since that does not know its ID.
func (pl *Pipeline) beginForMirror(ctx context.Context, name string, command *pb.Command) (*varvepb.Outcome, error) {
	if command.GetBegin().Kind != pb.Transaction_KIND_READ_ONLY {
		return nil, errs.New(errs.Invalid, "a transaction for a mirror is read-only")
	}
	ns, err := pl.namespaces.Lookup(ctx, name)
	if err != nil {
		return nil, err
	}
	command.GetBegin().OwnPlace = new(era.PlaceOf(ns.Id))
	command.GetBegin().Family = new(era.FamilyOf(ns.Id))
	return pl.decideIn(ctx, ns, command)
}

func (pl *Pipeline) checkHoldsLater(r *varvepb.BeginTransactionRequest) error {
	switch {
	case !r.HoldsLater:
		return nil
	case !r.ReadOnly:
		return errs.New(errs.Invalid, "only a read-only transaction holds later versions")
	}
	return pl.namespaces.CheckLevel(level.Three, "a mirror that follows")
}

func changesOf(r *varvepb.ImportRequest) []*varvepb.FeedChange {
	changes := r.GetPart().GetPart().GetChanges()
	for _, version := range r.GetVersions().GetVersions() {
		changes = append(changes, version.GetChanges()...)
	}
	return changes
}

// confirmImport has the stores read the blocks of the versions that a step would make (rule 3). Those of a staged version are read
// when it commits. Those of a branch or a folder's snapshot may be too many to wait for, and are looked for as a copy's are.
func (r *request) confirmImport(ctx context.Context, imported *pb.Import) error {
	var verification packs.Verification
	confirm := r.pl.asker.Into(&verification).Sound
	if imported.Request.GetPart().GetBranchId() != 0 || imported.Request.GetPart().GetOfFolder() != nil {
		confirm = r.pl.asker.Into(&verification).Present
	} else if imported.Request.GetVersions() == nil {
		return nil
	}
	named := &pb.Change{}
	for _, change := range changesOf(imported.Request) {
		for _, public := range change.GetFile().GetBlocks() {
			b, err := upload.ParseBlock(public)
			if err != nil {
				return err
			}
			named.Blocks = append(named.Blocks, b)
		}
	}
	if len(named.Blocks) == 0 {
		return nil
	}
	asked := &pb.ListReferences{Changes: []*pb.Change{named}}
	unconfirmed, err := confirm(ctx, r.ns, asked)
	if unconfirmed != nil {
		imported.Unconfirmed = errs.New(errs.Unavailable, "the stores do not confirm a block of the import; nothing was applied")
		imported.Unconfirmed.SendBytes = true
	} else {
		var on verifiedRefs
		on.add(asked, verification.Heard())
		r.evidence = r.pl.evidence(r.ns, nil, on)
	}
	return r.pl.namespaces.CheckSuccessor(ctx, r.ns, err)
}
