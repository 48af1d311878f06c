package admit

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/base/admission"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

type callerKey struct{}

// caller is what context.WithValue would make, in one allocation.
type caller struct {
	context.Context
	name string
}

func (c *caller) Value(key any) any {
	if key == (callerKey{}) {
		return c
	}
	return c.Context.Value(key)
}

// WithCaller says on whose behalf requests under the context are made: the name of a key that a door has checked.
func WithCaller(ctx context.Context, name string) context.Context {
	return &caller{ctx, name}
}

// CallerOf returns that name. It is empty in a cluster that has no keys.
func CallerOf(ctx context.Context) string {
	if c, given := ctx.Value(callerKey{}).(*caller); given {
		return c.name
	}
	return ""
}

// FlowOf returns the flow that a request counts against: its access key's, in its namespace.
func FlowOf(ctx context.Context, ns *clusterpb.Namespace) admission.Flow {
	return admission.Flow{Namespace: ns.Id, Key: CallerOf(ctx)}
}
