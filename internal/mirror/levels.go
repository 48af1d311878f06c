package mirror

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// Below level 2 a cluster neither tells nor takes idempotency keys and ended branches, and the oldest releases do not list removed
// snapshots either. In such a mirror a repeated job would commit twice, and a cited name could be given again.

// checkLevels comes before anything is made on either side.
func (j *job) checkLevels(ctx context.Context, source *pb.Namespace) error {
	sourceIsOld := source.Origin == nil // That release may not know the question.
	if !sourceIsOld {
		var err error
		sourceIsOld, err = j.source.isBelowLevelTwo(ctx)
		if err != nil {
			return err
		}
	}
	if sourceIsOld {
		return errs.New(errs.Invalid, "the source's cluster is below level 2, so a mirror would lack its idempotency keys and ended branches; nothing was applied. "+
			"Upgrade it to 120cca21 and run `varve upgrade finish` there, or mirror it with 120cca21's command")
	}
	targetIsOld, err := j.mirror.isBelowLevelTwo(ctx)
	if targetIsOld {
		return errs.New(errs.Invalid, "this cluster is below level 2, so a mirror here would lack its source's idempotency keys and ended branches; nothing was applied. "+
			"Upgrade it to 120cca21 and run `varve upgrade finish`")
	}
	return err
}

// checkFollowable comes before anything is made, so that a mirror which cannot follow is not left half made.
func (j *job) checkFollowable(ctx context.Context) error {
	if j.sourceIsUnfinished {
		return errs.New(errs.Conflict, "the source is itself a mirror, and cannot be followed until it is promoted; follow its own source. Nothing was applied")
	}
	if _, err := j.source.backedUp(ctx); errs.Is(err, errs.Invalid) {
		return errBelowLevelThree("the source's cluster")
	}
	upgrade, err := ask[pb.Upgrade](ctx, j.mirror, "GetUpgrade", &pb.GetUpgradeRequest{})
	if err == nil && upgrade.Level < 3 {
		return errBelowLevelThree("this cluster")
	}
	return err
}

func errBelowLevelThree(cluster string) error {
	return errs.New(errs.Invalid, "%s is below level 3, which a mirror needs in order to follow; nothing was applied. Upgrade it and run `varve upgrade finish`, or give --once", cluster)
}

// isBelowLevelTwo needs only the right to read. It asks for something harmless, which such a cluster refuses before it looks for the namespace.
func (s *site) isBelowLevelTwo(ctx context.Context) (bool, error) {
	const afterAllNames = "~"
	_, err := s.listEnded(ctx, afterAllNames)
	switch {
	case errs.Is(err, errs.Invalid):
		return true, nil
	case errs.Is(err, errs.NotFound):
		return false, nil
	}
	return false, err
}
