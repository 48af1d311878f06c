package mirror

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/varvepb"
)

// findLevels follows the finding of both namespaces.
func (j *job) findLevels(ctx context.Context, source *pb.Namespace) (err error) {
	if j.canTake, err = j.mirror.isAtLevelTwo(ctx); err != nil || j.old {
		return err
	}
	j.listsKeys, err = j.source.isAtLevelTwo(ctx)
	j.canTell = j.listsKeys && source.Mirror == nil
	return err
}

// isAtLevelTwo asks for something harmless, which is invalid below that.
func (s *site) isAtLevelTwo(ctx context.Context) (bool, error) {
	const afterAllNames = "~"
	_, err := s.listEnded(ctx, afterAllNames)
	if errs.Is(err, errs.Invalid) {
		return false, nil
	}
	return err == nil, err
}
