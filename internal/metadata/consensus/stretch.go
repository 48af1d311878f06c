package consensus

import (
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/tracker"
)

// A large snapshot of a busy group may take longer than the log keeps what follows it. The follower then needs another,
// and would for ever. So once that has happened, or a snapshot has proved larger than the log, the leader's log may grow to
// stretchFactor times its limit, until the follower keeps pace or is absent. A full disk shrinks it all the same.
const stretchFactor = 16

type stretch struct {
	until atomic.Pointer[time.Time] // it is asked for until then
	// tickedAt is when the loop's last whole tick began. A loop that is held up cannot ask again, so time is counted by that.
	tickedAt atomic.Pointer[time.Time]
	// held lasts until the log is short again, so that no entry is refused meanwhile.
	held atomic.Bool
	// strandedBytes are entries that cannot go while a replica that has stopped for good is here. They do not count against the limit.
	strandedBytes atomic.Int64
}

// stretchFor is called at each tick for each follower that is there.
func (r *replica) stretchFor(f *follower, p tracker.Progress) {
	if s := &f.snapshot; p.State == tracker.StateReplicate && p.Match >= r.tickCommit {
		s.delivered, s.dear = false, false
	} else if s.dear {
		r.host.stretch.until.Store(new(time.Now().Add(absentTicks * r.host.config.Tick)))
	}
}

// aimedLogBytes returns the limit that the reclaimer, which alone calls it, should work to.
func (h *Host) aimedLogBytes() int64 {
	if now, until := h.stretch.tickedAt.Load(), h.stretch.until.Load(); until != nil && (now == nil || now.Before(*until)) {
		h.stretch.held.Store(true)
		return h.workingLimit()
	}
	limit := h.config.MaxLogBytes + h.stretch.strandedBytes.Load()
	if h.log.Bytes()-h.KeptLogBytes() < limit-limit/8 {
		h.stretch.held.Store(false)
	}
	return limit
}

// logLimit is the size at which the log takes no more entries.
func (h *Host) logLimit() int64 { return h.workingLimit() + h.KeptLogBytes() }

func (h *Host) workingLimit() int64 {
	if h.stretch.held.Load() {
		return stretchFactor * h.config.MaxLogBytes
	}
	return h.config.MaxLogBytes + h.stretch.strandedBytes.Load()
}
