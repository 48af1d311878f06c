package cli

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// digest is what a sync's idempotency key compares: all that it is asked to bring about. Its changes would not do,
// since a repeat finds others, or none. Keys are kept for ever, so this encoding must not change.
func (s *syncer) digest(ctx context.Context, folder string, blockSize int64) ([]byte, error) {
	files := slices.SortedFunc(maps.Values(s.unmatched), func(x, y localFile) int { return strings.Compare(x.path, y.path) })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelFiles)
	for i := range files {
		group.Go(func() (err error) {
			if files[i].blocks, err = files[i].source().Blocks(ctx, blockSize); err != nil {
				return errs.New(client.Code(err), "cannot read %q: %s", files[i].name, messageOf(err))
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	sum := sha256.New()
	fmt.Fprintf(sum, "sync %x\n", folder)
	if s.delete {
		fmt.Fprintf(sum, "delete %x %x\n", s.include, s.exclude)
	}
	for _, file := range files {
		s.unmatched[file.path] = file
		fmt.Fprintf(sum, "file %x %o\n", file.path, file.kind)
		for _, b := range file.blocks {
			fmt.Fprintf(sum, "block %s\n", b.SHA256)
		}
	}
	return sum.Sum(nil), nil
}
