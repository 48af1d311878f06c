package admit

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/base/admission"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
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

// FlowOf returns the flow that a request counts against: its access key's, in its namespace.
func FlowOf(ctx context.Context, ns *clusterpb.Namespace) admission.Flow {
	return admission.Flow{Namespace: ns.Id, Key: CallerOf(ctx)}
}
