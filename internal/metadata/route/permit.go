package route

import "context"

type permitKey struct{}

// WithPermit gives a request the check by which its door let it in.
func WithPermit(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, permitKey{}, check)
}

// Permitted asks a request's door again. It is for whoever acts on a map that Refresh has just brought: the door may have
// gone by one of any age, and the news may be that the caller's key is revoked, or that the name is now another lab's.
func Permitted(ctx context.Context) error {
	if check, given := ctx.Value(permitKey{}).(func() error); given {
		return check()
	}
	return nil
}
