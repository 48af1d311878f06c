package consensus

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
)

// roomTimeout outlasts a disk that is full for a moment, and not an election.
const roomTimeout = 400 * time.Millisecond

// Raft cannot take back an entry that it has given to the log. So a replica whose append the log has discarded for lack of room
// starts again from the disk. It has vouched for nothing that it thereby forgets, and its disk has not changed, so it needs no recovery.
type discards struct {
	some, ballot atomic.Bool
}

// noteDiscard runs on the log's goroutine.
func (r *replica) noteDiscard(ballot bool) {
	if ballot {
		r.discards.ballot.Store(true)
	}
	if h := r.host; !r.discards.some.Swap(true) {
		// Close waits for the loop before it waits for the rest.
		h.inbox.post(func() { h.noting.Go(func() { h.restartAfterDiscard(r) }) })
	}
}

func (h *Host) restartAfterDiscard(r *replica) {
	for !h.life(r.group).TryLock() {
		if !sleep(h.ctx, h.config.Tick) {
			return
		}
	}
	defer h.life(r.group).Unlock()
	if h.replica(r.group) == r && r.stopped() == nil && h.stopped() == nil {
		h.config.Log.Warn("the disk has no room for the entries that a replica has queued, so it starts again without them", "group", fmt.Sprintf("%x", r.group))
		h.halt(r, "is starting again")
		if h.stopped() == nil {
			_ = h.start(r.group, false) // It has told the log and Status.
		}
	}
}

// recoverIfOwed is for a halted replica with discards. Its last recovery may have ended on those: by the vote that it spent, or by the
// entries that reached its floor. Its successor then goes through recovery again.
func (r *replica) recoverIfOwed() {
	if floor := r.returnedTo.Load(); floor != nil && (r.discards.ballot.Load() || floor.Index > r.applied.Load()) {
		r.inquiry, r.served, r.floor = newInquiry(), false, quorum.Position{}
	}
}
