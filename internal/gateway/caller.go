package gateway

import (
	"context"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

type callerKey struct{}

// WithCaller says on whose behalf requests under the context are made: the name of a key that a door has checked.
func WithCaller(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, callerKey{}, name)
}

// CallerOf returns that name. It is empty in a cluster that has no keys.
func CallerOf(ctx context.Context) string {
	name, _ := ctx.Value(callerKey{}).(string)
	return name
}

// logged returns a caller's options as the log is to have them.
func logged(ctx context.Context, given *varvepb.CommitOptions) *varvepb.CommitOptions {
	options := &varvepb.CommitOptions{Committer: CallerOf(ctx)}
	if given != nil {
		options.Message, options.IdempotencyKey, options.IfHead, options.Author = given.Message, given.IdempotencyKey, given.IfHead, given.Author
		options.KeyDigest = given.KeyDigest
	}
	return options
}
