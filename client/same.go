package client

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

type sameKey struct{}

// sameNamespaces is what replies have said of the namespaces that some work has read, each as HeaderNamespace has it.
type sameNamespaces struct {
	mu   sync.Mutex
	seen []string
}

// WithSameNamespaces is for work of several requests. Once one of them has read a namespace, the others mean that very
// one: if it is deleted they fail with NotFound, even if another has its name by then, and versions of the same numbers.
// A listing, a log and a diff see to this by themselves. The work may begin with some that are known, each as NAME=ID.
func WithSameNamespaces(ctx context.Context, known ...string) context.Context {
	if ctx.Value(sameKey{}) != nil && len(known) == 0 {
		return ctx
	}
	return context.WithValue(ctx, sameKey{}, &sameNamespaces{seen: slices.Clone(known)})
}

// askSame returns the header by which a request names the namespaces that its work has read, and the branch that it writes.
func askSame(ctx context.Context) string {
	branch, _ := ctx.Value(branchKey{}).(string)
	same, is := ctx.Value(sameKey{}).(*sameNamespaces)
	if !is {
		return branch
	}
	same.mu.Lock()
	defer same.mu.Unlock()
	if branch != "" {
		return strings.Join(append(slices.Clip(same.seen), branch), " ")
	}
	return strings.Join(same.seen, " ")
}

// hearSame notes the namespace that a reply is about. It may be another if two first requests were under way at once.
func hearSame(ctx context.Context, a *incoming) *failure {
	same, is := ctx.Value(sameKey{}).(*sameNamespaces)
	if !is {
		return nil
	}
	if err := same.hear(a.namespace); err != nil {
		return localFailure(err)
	}
	return nil
}

func (s *sameNamespaces) hear(heard string) *errs.Error {
	name, _, named := strings.Cut(heard, "=")
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case !named || slices.Contains(s.seen, heard):
	case s.find(name) != "":
		return errs.New(NotFound, "the namespace %.80q has been deleted while it was being read", name)
	default:
		s.seen = append(s.seen, heard)
	}
	return nil
}

// named returns NAME=ID, or "" if no reply has said.
func (s *sameNamespaces) named(name string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.find(name)
}

func (s *sameNamespaces) find(name string) string {
	if i := slices.IndexFunc(s.seen, func(seen string) bool { return strings.HasPrefix(seen, name+"=") }); i >= 0 {
		return s.seen[i]
	}
	return ""
}
