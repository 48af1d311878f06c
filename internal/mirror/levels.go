package mirror

import (
	"context"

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

func (s *site) isAtLevelTwo(ctx context.Context) (bool, error) {
	is, err := s.IsAtLevelTwo(s.bind(ctx), s.name)
	return is, s.blamed(err)
}
