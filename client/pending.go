package client

import "github.com/tidewater-imaging/varve/internal/base/errs"

// UnheardBy returns the nodes for which a removal is pending, or nil if err is anything else. Such an error is Unknown: the snapshot,
// namespace, key or right is gone, but those nodes may go on serving it while they are cut off. Repeat the call until it is no longer pending.
func UnheardBy(err error) []string { return errs.From(err, Unknown).GetUnheardBy() }

// pending follows the attempts at one call, of which any may say that it is applied and pending.
type pending struct{ last *Error }

func (p *pending) note(f *failure) *failure {
	if f != nil && len(f.err.UnheardBy) > 0 {
		p.last = f.err
	}
	return f
}

// result is the call's, given that of its last attempt. A gateway says that nothing is left to remove only once all have heard.
func (p *pending) result(f *failure) error {
	switch {
	case f == nil || p.last != nil && f.err.Code == NotFound:
		return nil
	case p.last != nil:
		return p.last
	}
	return f.err
}
