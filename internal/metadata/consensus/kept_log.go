package consensus

import (
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus/raftlog"
)

// A follower that reboots should cost what it has missed, and not a copy of all its rows. So the log keeps the entries that any
// member lacks, be it there or not, until that has them or is removed. The leader says in its heartbeats which those are, so that the
// other followers keep them too, for the case that one of them leads by then. Only time depends on this.
//
// A few such entries are carried out of a segment, as ever. A segment that has many stays, and so do all later ones, beyond the log's limit.
// They give way when they would take more than Config.KeptLogBytes, or more of the disk than they leave free.
const (
	// A segment stays if over one part in keptShare of it is wanted.
	keptShare = 8
	// maxKeptEntries bounds the log's index, which has 32 bytes of memory for each.
	maxKeptEntries = 4 << 20
	// reviewTicks is how often the reclaimer looks whether what is kept is still wanted, while the log does not grow.
	reviewTicks = 2 * electionTicks
)

// keptLog belongs to the reclaimer, but for bytes.
type keptLog struct {
	// bytes do not count against the log's limit.
	bytes    atomic.Int64
	reviewAt time.Time
}

func (h *Host) keepsLog() bool { return h.config.KeptLogBytes > 0 }

// resumeKeeping takes a log that is over its limit for one that was kept. Each replica keeps its part until it hears from a leader.
func (h *Host) resumeKeeping() {
	if bytes := h.log.Bytes(); h.keepsLog() && bytes > h.config.MaxLogBytes {
		h.kept.bytes.Store(bytes - h.config.MaxLogBytes/4)
	}
}

// missedAfter returns the entry after which a follower lacks the log, or 0 if it lacks none or the log no longer has them.
// Of one that has not answered this leader nothing is known, so it may lack all that the log had when it was first missed.
func (r *replica) missedAfter(f *follower, p tracker.Progress, first uint64) uint64 {
	has := max(p.Match, p.PendingSnapshot)
	if has == 0 && !p.IsLearner {
		if f.unheardAfter == 0 {
			f.unheardAfter = first - 1
		}
		has = f.unheardAfter
	}
	if !r.host.keepsLog() || has >= r.last || has+1 < first {
		return 0
	}
	return has
}

// toldWanted is what a heartbeat says of that.
func (r *replica) toldWanted() uint64 {
	if wanted := r.wanted.Load(); wanted != 0 && r.host.keepsLog() && r.host.config.AtLevelThree() {
		return wanted
	}
	return 0
}

// hearWanted takes what a heartbeat says, unless that lies before this log. A new leader knows nothing of a follower that is away,
// and asks for all of its own log. One that begins a little later would seem to be of no use, though it has all that is really missed.
func (r *replica) hearWanted(after uint64) {
	if after != 0 {
		first, _ := r.entries.FirstIndex()
		if after+1 < first {
			return
		}
	}
	r.wanted.Store(after)
}

// keptAllowance is how much may be kept just now.
func (h *Host) keptAllowance() int64 {
	if !h.keepsLog() || h.DiskFull() || h.log.Entries() > maxKeptEntries {
		return 0
	}
	return min(h.config.KeptLogBytes, h.config.SpareBytes()/2+h.kept.bytes.Load()/2)
}

// keepsOldest reports whether the oldest segment is to stay, although the log would else be trimmed to so many bytes.
func (h *Host) keepsOldest(marks map[uint64]raftlog.Mark, trimmedBytes int64) bool {
	if !h.keepsLog() {
		return false
	}
	wantedBytes, segmentBytes := h.log.WantedInOldest(marks)
	return wantedBytes > segmentBytes/keptShare && h.log.Bytes()-trimmedBytes <= h.keptAllowance()
}

// keptIsDue reports whether some of what is kept should go, though the log has not grown.
func (h *Host) keptIsDue() bool {
	keptBytes := h.kept.bytes.Load()
	if keptBytes == 0 || !h.opened.Load() || time.Now().Before(h.kept.reviewAt) {
		return false
	}
	h.kept.reviewAt = time.Now().Add(reviewTicks * h.config.Tick)
	return !h.keepsOldest(marksOf(h.allReplicas()), h.log.Bytes()-keptBytes)
}

// noteKept follows a round of the reclaimer. One that has let much go took a while, and what was written meanwhile is
// left to the next, without being held against the limit.
func (h *Host) noteKept(keeps bool, trimmedBytes int64) {
	beyond := max(h.log.Bytes()-trimmedBytes, 0)
	switch {
	case keeps:
		h.kept.bytes.Store(beyond)
	case beyond > trimmedBytes:
		h.kept.bytes.Store(min(beyond, h.kept.bytes.Load()))
	default:
		h.kept.bytes.Store(0)
	}
}

// KeptLogBytes returns how much of the log is kept only for followers that are away or behind.
func (h *Host) KeptLogBytes() int64 { return h.kept.bytes.Load() }
