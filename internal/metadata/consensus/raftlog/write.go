package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

const (
	// lateSync is how long a commit index may stay unsynced when nothing else needs a sync.
	lateSync = 200 * time.Millisecond
	// roomPause is the time between tries on a full disk.
	roomPause = 100 * time.Millisecond
)

// tail is the state of the writing goroutine.
type tail struct {
	end, synced int64     // within the last segment
	floor       uint64    // the oldest segment that is still needed
	dirtySince  time.Time // when the oldest unsynced record was written, or zero
	// The files of the segments up to damagedThrough are not used again.
	damagedThrough uint64
	unmarked       bool // no frame tells of the last sync yet
	blank          bool // the last segment has only its header
	buffer         []byte
	full           atomic.Bool
}

func (l *Log) writeLoop() {
	timer := time.NewTimer(lateSync)
	defer timer.Stop()
	waiting := turns{lastDue: map[uint64]int64{}}
	var requests []request
	for closing := false; !closing || !waiting.empty(); {
		if waiting.empty() {
			select {
			case <-l.wake:
			case <-timer.C:
			case <-l.closing:
				closing = true
			}
		}
		l.queueMu.Lock()
		requests, l.queue = l.queue, requests[:0]
		l.queueMu.Unlock()
		requests = waiting.nextFrame(requests, l.config.SegmentBytes/4)
		if len(requests) > 0 {
			requests = l.discard(requests)
			err := l.unlessFailed(func() error { return l.serve(requests) })
			for _, r := range requests {
				l.queuedBytes.Add(-r.bytes)
				r.done(err)
			}
			clear(requests)
			if l.config.Served != nil {
				l.config.Served()
			}
		}
		if l.unlessFailed(func() error { return l.settle(closing && waiting.empty()) }) == nil && !l.tail.dirtySince.IsZero() {
			timer.Reset(lateSync - time.Since(l.tail.dirtySince))
		}
	}
}

func (l *Log) unlessFailed(step func() error) error {
	err := l.failure()
	if err == nil {
		err = step()
		if err != nil {
			// A write that Close cut short must be the last too, or the log would have a gap.
			cause := err
			if errors.Is(err, ErrClosed) {
				cause = errors.New(err.Error())
			}
			l.fail(fmt.Errorf("write the Raft log: %w", cause))
		}
	}
	return err
}

func (l *Log) serve(requests []request) error {
	if len(requests) > 0 && requests[0].alone != nil {
		return requests[0].alone()
	}
	frame, mustSync := l.newFrame(), false
	for _, r := range requests {
		if r.update != nil {
			var err error
			frame, err = l.appendUpdate(frame, r)
			if err != nil {
				return err
			}
			mustSync = true
		}
		frame = slices.Grow(frame, int(r.bytes))
		for _, e := range r.Entries {
			frame, mustSync = appendEntry(frame, recordEntry, r.Group, e), true
		}
		if r.Term != 0 {
			state := l.groups[r.Group].state
			frame, mustSync = appendHard(frame, r.Append), mustSync || r.Term != state.Term || r.Vote != state.Vote
		}
	}
	if len(frame) == frameHeaderBytes {
		return nil
	}
	return l.store(frame, mustSync, requests)
}

func (l *Log) appendUpdate(frame []byte, r request) ([]byte, error) {
	state, kind := &State{}, recordState
	if g := l.groups[r.Group]; g != nil {
		state = g.state.CloneVT()
	}
	if r.update(state) {
		kind = recordReset
	}
	return appendState(frame, kind, r.Group, state)
}

func (l *Log) newFrame() []byte {
	return append(l.tail.buffer[:0], make([]byte, frameHeaderBytes)...)
}

// store writes a frame of records, and indexes them.
func (l *Log) store(frame []byte, mustSync bool, requests []request) error {
	t := &l.tail
	if int64(cap(frame)) <= l.config.SegmentBytes {
		t.buffer = frame
	}
	// If the disk is full, the rest of this segment is all the room for votes. Entries must not use it up before that is known.
	if t.end > l.current().bytes/4*3 {
		l.awaitWordOfSpare()
	}
	// Room is left for a mark and a seal. A frame that no segment could hold makes its file grow.
	if !t.blank && t.end+int64(len(frame))+2*frameHeaderBytes > l.current().bytes {
		if err := l.rotate(); err != nil {
			return err
		}
	}
	offset := t.end + frameHeaderBytes
	if err := l.writeFrame(frameRecords, frame); err != nil {
		return err
	}
	if t.dirtySince.IsZero() {
		t.dirtySince = time.Now()
	}
	if mustSync {
		if err := l.sync(); err != nil {
			return err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.index(l.current().number, offset, frame[frameHeaderBytes:]); err != nil {
		return err
	}
	for _, r := range requests {
		if len(r.Entries) > 0 {
			l.cache(l.groups[r.Group], r.Entries)
		}
	}
	return nil
}

func (l *Log) current() *segment { return l.segments[len(l.segments)-1] }

func (l *Log) writeFrame(kind frameKind, frame []byte) error {
	t, s := &l.tail, l.current()
	frameHeader{salt: s.salt, kind: kind, synced: t.synced, floor: t.floor}.put(frame)
	if err := l.withRoom(func() error { _, err := s.file.WriteAt(frame, t.end); return err }); err != nil {
		return err
	}
	t.end += int64(len(frame))
	t.unmarked, t.blank = false, false
	if t.end > s.bytes {
		l.bytes.Add(t.end - s.bytes)
		s.bytes = t.end
	}
	return nil
}

// withRoom repeats a step for as long as it finds the disk full, or no file descriptor. It is not for syncs.
func (l *Log) withRoom(step func() error) error {
	defer l.tail.full.Store(false)
	for {
		err := step()
		if !errs.NoRoom(err) && !errs.OutOfFiles(err) {
			return err
		}
		l.tail.full.Store(errs.NoRoom(err))
		select {
		case <-time.After(roomPause):
			if !l.hasty.Load() {
				continue
			}
		case <-l.closing:
		}
		return errors.Join(ErrClosed, err)
	}
}

func (l *Log) sync() error {
	if err := l.current().file.SyncData(); err != nil {
		return fmt.Errorf("sync segment %d: %w", l.current().number, err)
	}
	l.syncs.Add(1)
	t := &l.tail
	t.synced, t.dirtySince, t.unmarked = t.end, time.Time{}, true
	l.synced.Store(&Position{Segment: l.current().number, Bytes: t.end})
	return nil
}

// Syncs counts those of the writer. One append may wait for several, so this shows sooner that the disk works.
func (l *Log) Syncs() uint64 { return l.syncs.Load() }

// settle runs between frames. It syncs what has waited long enough. If nothing else is about
// to be written it then adds an empty frame, without which damage to the last frame would pass for a torn write.
func (l *Log) settle(closing bool) error {
	t := &l.tail
	if !t.dirtySince.IsZero() && (closing || time.Since(t.dirtySince) >= lateSync) {
		if err := l.sync(); err != nil {
			return err
		}
	}
	if t.unmarked && (closing || l.queuedBytes.Load() == 0) {
		if err := l.writeFrame(frameRecords, l.newFrame()); err != nil {
			return err
		}
	}
	if closing && t.synced < t.end {
		return l.sync()
	}
	return nil
}
