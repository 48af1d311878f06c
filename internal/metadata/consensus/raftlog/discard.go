package raftlog

import (
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// More may be queued than the disk turns out to have room for. Votes and trimming would wait behind that for as long as
// the disk is full, so commands do not get the end of the last segment, and those that find no other room are discarded.

// One part in voteShare of a segment is kept for all but commands.
const voteShare = 8

// ErrDiscarded is the outcome of an append that has found no room, and of its group's later ones until Settle.
var ErrDiscarded = errors.New("the Raft log has no room for the entries")

// discards are the groups whose appends are not written.
type discards struct {
	mu     sync.Mutex
	groups map[uint64]bool
}

// Settle is Wait for a group that appends no more until it has read its log anew. It reports whether any append was discarded.
func (l *Log) Settle(group uint64) (discarded bool) {
	_ = l.Wait() // A log that has failed writes nothing more either.
	l.discards.mu.Lock()
	defer l.discards.mu.Unlock()
	defer delete(l.discards.groups, group)
	return l.discards.groups[group]
}

func (r request) hasCommands() bool {
	return slices.ContainsFunc(r.Entries, func(e *raftpb.Entry) bool { return len(e.GetData()) > 0 })
}

// discard answers those of a frame's requests that cannot be written, and returns the rest.
func (l *Log) discard(requests []request) []request {
	bytes, fits := int64(0), true
	for i := range requests {
		bytes += requests[i].bytes
	}
	if l.config.RoomTimeout > 0 && l.tail.end+bytes > l.current().bytes-l.voteBytes() && slices.ContainsFunc(requests, request.hasCommands) {
		// After a failure they are all answered with that.
		_ = l.unlessFailed(func() (err error) { fits, err = l.makeRoom(bytes); return err })
	}
	l.discards.mu.Lock()
	defer l.discards.mu.Unlock()
	if fits && len(l.discards.groups) == 0 {
		return requests
	}
	return slices.DeleteFunc(requests, func(r request) bool {
		if r.last || !l.discards.groups[r.Group] && (fits || !r.hasCommands()) {
			return false
		}
		l.discards.groups[r.Group] = true
		l.queuedBytes.Add(-r.bytes)
		r.done(ErrDiscarded)
		return true
	})
}

func (l *Log) voteBytes() int64 { return l.config.SegmentBytes / voteShare }

// makeRoom reports whether a frame that is too long for the current segment can be written, and leave room for votes.
func (l *Log) makeRoom(bytes int64) (fits bool, err error) {
	fits = l.hasSpare()
	if !fits || bytes <= l.config.SegmentBytes-2*l.voteBytes() {
		return fits, nil
	}
	// It takes a segment by itself, and may make that grow.
	if !l.tail.blank {
		if err := l.rotate(); err != nil {
			return true, err
		}
	}
	return l.hasSpare() && !errs.NoRoom(l.current().file.Preallocate(0, l.tail.end+bytes+3*frameHeaderBytes)), nil
}

// hasSpare waits for one, and reports false only if the disk has been too full for that for Config.RoomTimeout.
func (l *Log) hasSpare() bool {
	for l.spares.count() == 0 && l.failure() == nil && !l.hasty.Load() {
		if since := l.spares.fullSince.Load(); since != nil && time.Since(*since) >= l.config.RoomTimeout {
			return false
		}
		l.spares.urgent.Store(true)
		select {
		case <-l.spares.ready:
		case <-l.closing:
			return true
		}
	}
	return true
}
