package raftlog

import (
	"maps"
	"math"
	"slices"
)

// longestRun bounds the segments that leave in one turn of the writer. It is a usual round of the reclaimer.
const longestRun = 8

// Mark says how far one replica's log may be truncated.
type Mark struct {
	Replica uint64
	Flushed uint64 // the tables durably reflect the entries up to here
	Wanted  uint64 // if not 0, a follower still needs the entries after this one
}

// Carried counts the bytes that Retire copied to the end of the log.
type Carried struct {
	Needed int64 // entries that the tables do not reflect yet
	Wanted int64 // entries kept for followers
}

// Span returns the numbers of the oldest and the newest segment.
func (l *Log) Span() (oldest, newest uint64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if len(l.segments) == 0 {
		return 0, 0
	}
	return l.segments[0].number, l.current().number
}

// Entries counts those that the log holds.
func (l *Log) Entries() (count int) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, g := range l.groups {
		count += len(g.slots)
	}
	return count
}

// WantedInOldest returns how much of the oldest segment Retire would have to carry for followers, and that segment's size.
func (l *Log) WantedInOldest(marks map[uint64]Mark) (wantedBytes, segmentBytes int64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if len(l.segments) == 0 {
		return 0, 0
	}
	oldest := l.segments[0]
	for id, mark := range marks {
		if g := l.groups[id]; g != nil && mark.Wanted != 0 && mark.Replica == g.state.Replica {
			mark.Flushed = math.MaxUint64 // After a start, little of a log that is kept may count as applied yet.
			_, bytes := g.newBase(oldest.number, mark)
			wantedBytes += bytes
		}
	}
	return wantedBytes, oldest.bytes
}

// EndOversized ends the newest segment if it was made for a log with a higher limit, so that it can be retired.
// By itself it may be over the present limit, and then nothing would be written that could fill it.
func (l *Log) EndOversized() error {
	return l.await(request{alone: func() error {
		// One that has grown for a large frame has no room left, and ends with the next write.
		if bytes := l.current().bytes; bytes <= max(l.config.SegmentBytes, l.tail.end) || l.spares.count() == 0 {
			return nil
		}
		return l.rotate()
	}})
}

// Retire removes the oldest segment, unless it is the only one. Each group's log is truncated just enough
// to leave it, as far as the marks allow. What must stay is copied forward, so no group pins a file.
// Entries that only followers want are copied if they fit in wantedBytes.
func (l *Log) Retire(marks map[uint64]Mark, wantedBytes int64) (carried Carried, freedBytes int64, err error) {
	return l.RetireWhile(marks, wantedBytes, func(int64) bool { return false })
}

// RetireWhile is Retire for a run of segments, which hold up the appends for two syncs in all. If each took its own, a slow disk would do
// little else. After each it asks whether another should go too, on the writing goroutine. It may stop sooner than it is told to.
func (l *Log) RetireWhile(marks map[uint64]Mark, wantedBytes int64, another func(freedBytes int64) bool) (carried Carried, freedBytes int64, err error) {
	l.retiring <- struct{}{}
	defer func() { <-l.retiring }()
	var left []*segment
	var damagedThrough uint64
	err = l.await(request{alone: func() error {
		for goOn := true; goOn && len(l.segments) > 1; {
			oldest := l.segments[0]
			if err := l.leaveOldest(marks, wantedBytes-carried.Needed, &carried); err != nil {
				return err
			}
			left, freedBytes = append(left, oldest), freedBytes+oldest.bytes
			// With no spare the disk may be full, and what the next one carries could then wait for the room of these for good.
			goOn = len(left) < longestRun && l.spares.count() > 0 && another(freedBytes)
		}
		if len(left) == 0 {
			return nil
		}
		damagedThrough = l.tail.damagedThrough
		return l.raiseFloor()
	}})
	for _, s := range left {
		if err == nil {
			err = l.unlessFailed(func() error { return l.recycle(s, s.number > damagedThrough) })
		} else {
			_ = s.file.Close() // The log has failed.
		}
	}
	return carried, freedBytes, err
}

// leaveOldest takes the oldest segment out of use. Its file is needed until raiseFloor has returned.
func (l *Log) leaveOldest(marks map[uint64]Mark, wantedBytes int64, carried *Carried) error {
	oldest, frame := l.segments[0], l.newFrame()
	for _, id := range slices.Sorted(maps.Keys(l.groups)) {
		var err error
		frame, err = l.evacuate(frame, id, marks[id], wantedBytes, carried)
		if err != nil {
			return err
		}
	}
	if err := l.store(frame, false, nil); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments = l.segments[1:]
	for _, g := range l.groups {
		g.leave(oldest.number)
	}
	return nil
}

// raiseFloor declares the segments unneeded that are out of use. No frame may say that before all that was carried out of them is durable.
func (l *Log) raiseFloor() error {
	if err := l.sync(); err != nil {
		return err
	}
	l.tail.floor = l.segments[0].number
	return l.store(l.newFrame(), true, nil)
}

// evacuate appends the records that let one group do without the oldest segment.
func (l *Log) evacuate(frame []byte, id uint64, mark Mark, wantedBytes int64, carried *Carried) ([]byte, error) {
	g, oldest := l.groups[id], l.segments[0].number
	if mark.Replica != g.state.Replica {
		mark = Mark{}
	}
	base, wanted := g.newBase(oldest, mark)
	if carried.Wanted+wanted > wantedBytes {
		mark.Wanted = 0
		base, wanted = g.newBase(oldest, mark)
	}
	carried.Wanted += wanted

	var moving []slot
	for i, end := base-g.state.BaseIndex, uint64(g.slotsThrough(oldest)); i < end; i++ {
		if s := g.slots[i]; s.segment == oldest {
			moving = append(moving, s)
			if g.first+i > mark.Flushed {
				carried.Needed += int64(recordHeaderBytes + s.bytes)
			}
		}
	}
	entries, err := l.read(nil, moving)
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		frame = appendEntry(frame, recordCarried, id, e)
	}
	if base == g.state.BaseIndex && g.stateSegment > oldest {
		return frame, nil
	}
	state := g.state.CloneVT()
	if base > state.BaseIndex {
		state.BaseIndex, state.BaseTerm, state.Commit = base, g.slots[base-g.first].term, max(state.Commit, base)
	}
	if mark.Flushed > 0 {
		state.Seed = nil
	}
	return appendState(frame, recordState, id, state)
}

// newBase returns the last entry in the segment that the mark lets go, and the size of those after it that
// stay only because a follower wants them.
func (g *group) newBase(segment uint64, mark Mark) (base uint64, wantedBytes int64) {
	base = g.state.BaseIndex
	if mark.Wanted < base {
		mark.Wanted = 0 // It is too late for that follower.
	}
	for i, s := range g.slots[:g.slotsThrough(segment)] {
		switch index := g.first + uint64(i); {
		case index > mark.Flushed:
			return base, wantedBytes
		case s.segment != segment:
		case mark.Wanted != 0 && index > mark.Wanted:
			wantedBytes += int64(recordHeaderBytes + s.bytes)
		default:
			base = index
		}
	}
	return base, wantedBytes
}
