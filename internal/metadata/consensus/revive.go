package consensus

import (
	"errors"
	"slices"
	"syscall"
	"time"
)

// A read error may pass. A replica that one has stopped is replaced if its group can go on without it, but the group may need
// just that replica. So it is started again from the disk, as after a snapshot, with ever longer pauses while the error lasts.
const firstRevivalTicks, lastRevivalTicks = 10 * electionTicks, 240 * electionTicks

// noteCause is told why a replica stops, or cannot start.
func (r *replica) noteCause(err error) {
	if errors.Is(err, syscall.EIO) {
		r.unread.Store(true)
		signal(r.host.revivals)
	}
}

func (r *replica) mayRevive() bool {
	return r.unread.Load() && !r.halted.Load() && !r.damaged.Load()
}

func (h *Host) reviveLoop() {
	var triedAt time.Time
	first, last := firstRevivalTicks*h.config.Tick, lastRevivalTicks*h.config.Tick
	for pause := first; ; pause, triedAt = min(2*pause, last), time.Now() {
		select {
		case <-h.ctx.Done():
			return
		case <-h.revivals:
		}
		if time.Since(triedAt) > last {
			pause = first
		}
		if !sleep(h.ctx, pause) {
			return
		}
		for _, group := range h.Groups() {
			h.revive(group)
		}
		if slices.ContainsFunc(h.allReplicas(), (*replica).mayRevive) {
			signal(h.revivals)
		}
	}
}

// revive leaves a group for the next time if something else is changing its life.
func (h *Host) revive(group uint64) {
	r := h.replica(group)
	if r == nil || !r.mayRevive() || !h.life(group).TryLock() {
		return
	}
	defer h.life(group).Unlock()
	if h.replica(group) == r && r.mayRevive() && r.stopped() != nil && h.stopped() == nil {
		h.halt(r, "is starting again")
		r.revived = true
		_ = h.start(group, false) // It has told the log and Status.
	}
}
