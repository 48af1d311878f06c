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
	// rights is nil for work of the gateway's own.
	rights Rights
}

func (c *caller) Value(key any) any {
	if key == (callerKey{}) {
		return c
	}
	return c.Context.Value(key)
}

// WithCaller says on whose behalf requests under the context are made: the name of a key that a door has checked.
func WithCaller(ctx context.Context, name string) context.Context {
	return &caller{Context: ctx, name: name}
}

// Rights are a door's knowledge of its caller.
type Rights interface {
	Administers(namespace string) bool
	Mark(namespace string) uint64
}

// WithKey is WithCaller for a door, which can also say what the caller's access key may do.
// The rights lie in the same allocation.
func WithKey[R any, Pointer interface {
	*R
	Rights
}](ctx context.Context, name string, rights R) context.Context {
	both := &struct {
		caller
		rights R
	}{caller{Context: ctx, name: name}, rights}
	both.caller.rights = Pointer(&both.rights)
	return &both.caller
}

// Administers reports whether the caller is now an admin of a namespace.
func Administers(ctx context.Context, namespace string) bool {
	c, given := ctx.Value(callerKey{}).(*caller)
	return given && c.rights != nil && c.rights.Administers(namespace)
}

// MarkOf tells a key that is limited to parts of a namespace from any other that has had its name. It is 0 for any other caller.
func MarkOf(ctx context.Context, namespace string) uint64 {
	c, given := ctx.Value(callerKey{}).(*caller)
	if !given || c.rights == nil {
		return 0
	}
	return c.rights.Mark(namespace)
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
