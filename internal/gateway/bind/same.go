package bind

import (
	"context"
	"sync/atomic"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

type sameKey struct{}

// Same keeps work of several requests to the namespaces that it began in, although their names can be given again.
type Same struct {
	// IDs has, by name, those that the caller has met before.
	IDs   map[string]uint64
	found atomic.Pointer[clusterpb.Namespace]
	// Context is the parent. A Same is itself the child, which spares each request an allocation.
	context.Context
}

// Value implements context.Context.
func (s *Same) Value(key any) any {
	if key == (sameKey{}) {
		return s
	}
	return s.Context.Value(key)
}

// WithSame has every request under the context keep to the namespaces that are named, and say which one it has found.
func WithSame(ctx context.Context, same *Same) context.Context {
	same.Context = ctx
	return same
}

// Found returns the last namespace that a request under the context has used, or nil.
func Found(ctx context.Context) *clusterpb.Namespace {
	if same := sameOf(ctx); same != nil {
		return same.found.Load()
	}
	return nil
}

// IsOldSuccessor is that of this node's map.
func (n *Namespaces) IsOldSuccessor(ns *clusterpb.Namespace) bool {
	return n.maps.Map().IsOldSuccessor(ns)
}

func sameOf(ctx context.Context) *Same {
	same, _ := ctx.Value(sameKey{}).(*Same)
	return same
}

// given reports whether the caller has named this very namespace.
func (s *Same) given(ns *clusterpb.Namespace) bool { return s != nil && s.IDs[ns.Name] == ns.Id }

// KeepTo returns the namespace that has been found under a name, unless the caller means another.
func (n *Namespaces) KeepTo(ctx context.Context, ns *clusterpb.Namespace) (_ *clusterpb.Namespace, err error) {
	same := sameOf(ctx)
	if same == nil {
		return ns, n.checkRested(ctx, ns)
	}
	if same.IDs[ns.Name] != 0 && !same.given(ns) {
		// Either the caller or this node is behind.
		if ns, err = n.LookupFresh(ctx, ns.Name); err != nil {
			return nil, err
		}
		if !same.given(ns) {
			return nil, errSucceeded(ns.Name)
		}
	}
	same.found.Store(ns)
	return ns, n.checkRested(ctx, ns)
}

// CheckMeant is for an order about rights, which only the root hears. It fails if the caller means other namespaces than a fresh map has under their names.
func CheckMeant(ctx context.Context, m *cluster.Map, grants ...*varvepb.Grant) error {
	same := sameOf(ctx)
	for _, grant := range grants {
		switch name := grant.GetNamespace(); {
		case same == nil || same.IDs[name] == 0:
		case m.Namespace(name) == nil:
			return errs.New(errs.NotFound, "there is no namespace %.80q", name)
		case !same.given(m.Namespace(name)):
			return errSucceeded(name)
		}
	}
	return nil
}

// NoteFound has Found return the namespace that such an order was about.
func NoteFound(ctx context.Context, ns *clusterpb.Namespace) {
	if same := sameOf(ctx); same != nil {
		same.found.Store(ns)
	}
}

func errSucceeded(name string) error {
	return errs.New(errs.NotFound, "the namespace %q has been deleted since this work began, and another has its name", name)
}
