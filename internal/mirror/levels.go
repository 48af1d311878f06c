package mirror

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
)

// Below level 2 a cluster neither tells nor takes idempotency keys, so a write that was repeated in the mirror would apply again.
// A rolling upgrade gets it there. An earlier release has no such way, and is mirrored as it is.

// checkSourceLevel asks for something harmless, which is invalid below level 2.
func (j *job) checkSourceLevel(ctx context.Context) error {
	if j.old {
		return nil
	}
	const afterAllNames = "~"
	_, err := j.source.listEnded(ctx, afterAllNames)
	if errs.Is(err, errs.Invalid) {
		return errBelowLevelTwo("the source's cluster")
	}
	return err
}

func (j *job) checkMirrorLevel(ctx context.Context) error {
	upgrade, err := j.To.GetUpgrade(ctx)
	if err == nil && upgrade.Level < level.Two {
		return errBelowLevelTwo("this cluster")
	}
	return err
}

func errBelowLevelTwo(cluster string) error {
	return errs.New(errs.Invalid, "%s is below level 2, so the mirror would lack the source's idempotency keys, and apply a repeated write again; "+
		"upgrade it, and run `varve upgrade finish` there first", cluster)
}
