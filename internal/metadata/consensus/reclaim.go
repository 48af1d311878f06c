package consensus

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/raftlog"
)

const (
	flushWait      = 10 * time.Second
	closeFlushWait = 2 * time.Second
)

// Flush returns once no restart would apply an entry again that has been applied by now.
func (h *Host) Flush(ctx context.Context) error { return h.db.Flush(ctx) }

// firstFlush waits for a slow disk however long it takes. On a full one a start should fail, and not hang.
func (h *Host) firstFlush() error {
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	flushed := make(chan error, 1)
	go func() { flushed <- h.db.Flush(ctx) }()
	for {
		select {
		case err := <-flushed:
			return err
		case <-time.After(flushWait):
			if h.db.Full() {
				return errs.New(errs.Full, "there is no room to create the tables in %s", h.config.Dir)
			}
		}
	}
}

// reclaimLoop keeps the log between a quarter and a half of its limit. Entries that were carried forward
// for followers may take another quarter, and the last is slack for the time that a flush takes.
func (h *Host) reclaimLoop() {
	var carriedBytes int64
	for {
		select {
		case <-h.reclaim:
		case <-h.ctx.Done():
			return
		}
		if err := h.flushIfWorked(); err != nil {
			h.fail(err)
			return
		}
		limit := h.aimedLogBytes()
		// What was carried may have to be carried again, so it does not hasten the next round.
		trigger := min(limit/2+carriedBytes, limit-limit/8) + h.KeptLogBytes()
		bytes, keep := h.log.Bytes(), limit/4
		if oldest, newest := h.log.Span(); h.log.Full() && newest-oldest > 1 {
			// On a full disk, the log's own old segments are the only room to be had.
			keep = min(keep, bytes/2)
		} else if bytes < trigger && !h.keptIsDue() {
			continue
		}
		carried, err := h.reclaimDownTo(keep, limit/4)
		if err != nil {
			h.fail(err)
			return
		}
		carriedBytes = carried.Needed + carried.Wanted
		h.config.Log.Debug("the Raft log was trimmed", "from_bytes", bytes, "carried_bytes", carriedBytes)
		h.stretch.strandedBytes.Store(0)
		if slices.ContainsFunc(h.allReplicas(), func(r *replica) bool { return r.stopped() != nil }) {
			h.stretch.strandedBytes.Store(min(2*carried.Needed, stretchFactor*h.config.MaxLogBytes))
		}
		h.pinned.Store(carried.Needed > limit/2)
		if h.pinned.Load() {
			select {
			case <-time.After(absentTicks * h.config.Tick):
			case <-h.ctx.Done():
			}
		}
	}
}

// marksOf says how far the replicas have applied their logs, which may be trimmed so far only after a flush.
func marksOf(replicas []*replica) map[uint64]raftlog.Mark {
	marks := make(map[uint64]raftlog.Mark, len(replicas))
	for _, r := range replicas {
		marks[r.group] = raftlog.Mark{Replica: uint64(r.id), Flushed: r.settled.Load(), Wanted: r.wanted.Load()}
	}
	return marks
}

// reclaimDownTo retires the oldest segments until keepBytes of what the log holds now are left, or the next is kept for a follower.
func (h *Host) reclaimDownTo(keepBytes, carryBytes int64) (total raftlog.Carried, err error) {
	if err := h.log.EndOversized(); err != nil {
		return total, err
	}
	oldest, newest := h.log.Span()
	excess := h.log.Bytes() - keepBytes
	replicas := h.allReplicas()
	// What is applied before the flush is durable after it. Pebble's own log is off, so nothing else is.
	marks := marksOf(replicas)
	h.unflushedWork.Store(0)
	if err := h.db.Flush(h.ctx); err != nil {
		return total, err
	}
	for first := oldest; oldest < newest && excess > 0; oldest, _ = h.log.Span() {
		for _, r := range replicas {
			mark := marks[r.group]
			mark.Wanted = r.wanted.Load()
			marks[r.group] = mark
		}
		if h.keepsOldest(marks, keepBytes) {
			h.noteKept(true, keepBytes)
			return total, nil
		}
		began := time.Now()
		carried, freed, err := h.log.RetireWhile(marks, carryBytes-total.Wanted-total.Needed, func(freed int64) bool {
			next, _ := h.log.Span()
			return next < newest && freed < excess && !h.keepsOldest(marks, keepBytes+freed)
		})
		if err != nil {
			return total, err
		}
		total.Needed += carried.Needed
		total.Wanted += carried.Wanted
		excess -= freed
		// Hundreds in a row, of a log that was kept, must leave the disk to the commits in between.
		if oldest-first >= segmentsPerLog && h.KeptLogBytes() > 0 && !h.DiskFull() {
			sleep(h.ctx, min(time.Since(began), h.config.Tick))
		}
	}
	h.noteKept(false, keepBytes)
	return total, nil
}
