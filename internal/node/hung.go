package node

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/pulse"
)

// A disk that hangs gives no error, and its node still answers its watchers. So each role's calls are watched, in
// ticks that the process has seen: a pause of any length counts as one. A wrong verdict costs work and never an
// answer, since it only stops what might have stopped anyway, and is taken back when the calls return.
const (
	// hungTicks make up HungAfter.
	hungTicks = 60
	// A hung disk is back after calmTicks in a row in which no call was slowTicks old.
	calmTicks, slowTicks = 30, 10
	// measureWait is how long the node's record waits for the store's free space.
	measureWait = time.Second
)

var errDiskBack = errors.New("the disk of the log and the tables had hung, and answers again")

// verdict follows one disk from tick to tick.
type verdict struct {
	hung bool
	calm int
}

// weigh takes the age of the oldest call, and reports whether the verdict has changed.
func (v *verdict) weigh(ageTicks uint64) (changed bool) {
	v.calm++
	if ageTicks >= slowTicks {
		v.calm = 0
	}
	was := v.hung
	v.hung = ageTicks >= hungTicks || was && v.calm < calmTicks
	return v.hung != was
}

// watchDisks returns errDiskBack when replicas that it has stopped may be opened again, and nil when ctx ends.
func (n *node) watchDisks(ctx context.Context) error {
	ticker := pulse.NewTicker(max(n.HungAfter/hungTicks, time.Millisecond))
	defer ticker.Stop()
	var shards, replicas verdict
	for stopped := false; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		if shards.weigh(n.storeFS.tick()) {
			n.store.SetHung(shards.hung)
		}
		if replicas.weigh(n.metaFS.tick()) && replicas.hung {
			stopped = n.server.Host().Hung() || stopped
		}
		// The next life opens the store too, and would hang or end on one that is dead.
		if stopped && !replicas.hung && !n.metaFS.failed.Load() && (n.store == nil || shards.calm >= calmTicks && !n.store.Dead()) {
			n.Log.Warn("the disk answers again, so the node opens its replicas anew")
			return errDiskBack
		}
	}
}

// mayResume follows the close of a life that ended with errDiskBack. The process has not died, so nobody has put an
// older disk in the place of this one, and the next life needs no recovery unless this one still did,
// or a sync has failed.
func (n *node) mayResume() bool {
	return !n.metaFS.failed.Load() && !n.metaFS.lackedRoom.Load() && n.server.Host().Resumable()
}

// unhung returns a function, for one goroutine, that gives the last measure when a new one is late. Whoever asks
// for a store's free space is also the one to report that its disk has hung.
func unhung[T any](measure func() T) func() T {
	last := measure()
	var pending chan T
	return func() T {
		if pending == nil {
			pending = make(chan T, 1)
			go func(to chan<- T) { to <- measure() }(pending)
		}
		select {
		case last = <-pending:
			pending = nil
		case <-time.After(measureWait):
		}
		return last
	}
}
