package mirror

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// forEach keeps many small requests under way, since each mostly waits.
func forEach[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	const atOnce = 32
	return forSome(ctx, atOnce, items, do)
}

func forSome[T any](ctx context.Context, atOnce int, items []T, do func(context.Context, T) error) error {
	group, working := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, item := range items {
		if working.Err() != nil {
			group.Go(func() error { return stopped(working) })
			break
		}
		group.Go(func() error { return do(working, item) })
	}
	return group.Wait()
}

func stopped(ctx context.Context) error {
	return errs.New(errs.Unavailable, "stopped early: %v", context.Cause(ctx))
}
