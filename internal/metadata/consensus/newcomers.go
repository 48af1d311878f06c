package consensus

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// maxFailedStreams to one follower are taken for bad luck. After that a stream counts only once it has arrived.
const maxFailedStreams = 3

// Lost reports whether a replica has stopped for good, or was dropped. One that is only taking a snapshot in is
// not lost. Of one that the disk knows nothing of, the caller must say whether it has been made.
func (h *Host) Lost(group uint64, id ReplicaID, made bool) bool {
	// A successor that was given to this node before Forget would be forgotten with the rest.
	if h.integrity.blank.Load() {
		return false
	}
	if h.stopped() != nil {
		return h.Soundness().Damage == nil && !h.mayReadAgain() && !h.StoppedForRoom()
	}
	life := h.life(group)
	if !life.TryLock() {
		return false
	}
	defer life.Unlock()
	if r := h.replica(group); r != nil && r.id == id {
		return r.stopped() != nil
	}
	return made || h.log.State(group).GetReplica() >= uint64(id)
}

// beginSettling follows a snapshot's arrival. A large replica begins with nothing in memory, so at first it applies more slowly than
// a busy group commits. To give it up for that would throw the copy away, and the next would fare no better. So it has settlingTimes
// as long as its copy took, and only from then on must it gain on the leader (journal 404).
func (s *outgoingSnapshot) beginSettling(now uint64) {
	const settlingTimes = 2
	if s.large {
		s.settlesUntil = now + settlingTimes*(now-s.pace.begunAt)
	}
}

// noteIntake counts a tick in which a learner has come nearer to the commit index than ever before, is taking a snapshot in,
// is settling in after a large one, or has only waited for its turn.
// To take entries in is not enough: one that cannot keep pace does so for ever.
func (r *replica) noteIntake(f *follower, p tracker.Progress) {
	if !p.IsLearner {
		return
	}
	s, behind := &f.snapshot, r.commit-min(r.commit, p.Match)
	switch {
	case s.cancel != nil && s.failures < maxFailedStreams, r.host.loop.ticks < max(s.queuedUntil, s.settlesUntil):
		f.leastBehind = nil
		r.fed.Add(1)
	case p.Match > 0 && (f.leastBehind == nil || behind < *f.leastBehind):
		f.leastBehind = new(behind)
		r.fed.Add(1)
	}
}

// HandOver lets another voter lead, and returns nil once this replica no longer does. Proposals are turned away
// meanwhile, so it begins only when that voter has just answered, keeps pace, has applied nearly all, and has a sound disk.
func (h *Host) HandOver(ctx context.Context, group uint64, to ReplicaID) error {
	r, err := h.running(group)
	if err != nil {
		return err
	}
	var begun bool // belongs to the loop
	// As a rule it takes a round trip or two, and the caller has many more groups to hand over.
	const looksPerTick = 5
	for range 2 * electionTicks * looksPerTick {
		h.inbox.post(func() { r.do(func() { begun = begun || r.transferIfFit(to) }) })
		select {
		case <-time.After(h.config.Tick / looksPerTick):
		case <-ctx.Done():
			return errs.From(ctx.Err(), errs.Unavailable)
		}
		if status, _ := h.Status(group); status.Leader != r.id {
			return nil
		}
	}
	return errs.New(errs.Unavailable, "replica %v is not fit to lead", to)
}

func (r *replica) transferIfFit(to ReplicaID) (fit bool) {
	if !r.leads() {
		return false
	}
	// An idle leader's clock stands still, so it must wake to learn who is there.
	r.rouse()
	r.quietTicks = 0
	f := r.followers[to]
	if f == nil || r.host.loop.ticks > f.report.until || f.report.troubleTicks >= sickTicks {
		return false
	}
	r.raft.WithProgress(func(number uint64, _ raft.ProgressType, p tracker.Progress) {
		fit = fit || ReplicaID(number) == to && !p.IsLearner && p.State == tracker.StateReplicate && p.Match >= r.tickCommit
	})
	if fit {
		r.raft.TransferLeader(uint64(to))
	}
	return fit
}
