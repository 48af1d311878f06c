package background

import "time"

// Turn has chores go one at a time, as long as that makes none of them late.
type Turn chan struct{}

// NewTurn returns one that is free.
func NewTurn() Turn { return make(Turn, 1) }

// Take waits for the turn, or until the deadline. The caller goes on either way, and calls `end` afterwards.
func (t Turn) Take(deadline time.Time) (end func()) {
	late := time.NewTimer(time.Until(deadline))
	defer late.Stop()
	select {
	case t <- struct{}{}:
		return func() { <-t }
	case <-late.C:
		return func() {}
	}
}
