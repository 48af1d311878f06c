package raftlog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	maxCachedBytes = 64 << 20
	// cachedOverheadBytes is roughly what an entry takes in memory beside its data.
	cachedOverheadBytes = 128
)

// group is the index of one replica's log.
type group struct {
	state        *State
	stateSegment uint64 // holds the newest whole state; 0 until one has been read

	// slots[i] is entry first+i. While the log is replayed some entries may be strays, which are not next to those,
	// since entries that were carried out of a removed segment come after their successors.
	first uint64
	slots []slot

	// reaches has, for each segment with entries of the group, the highest that it was given. So a segment is retired
	// without a look at the slots of all the later ones.
	reaches []reach

	cache []*raftpb.Entry // the newest entries, up to the last

	strays    []stray
	lastStray uint64 // none has a higher index
}

type stray struct {
	index uint64
	slot
}

// slot says where an entry's payload lies.
type slot struct {
	term    uint64
	segment uint64
	offset  uint32
	bytes   uint32
	crc     uint32 // lets the entry be checked without its frame
}

func (g *group) last() uint64 { return g.state.BaseIndex + uint64(len(g.slots)) }

type reach struct{ segment, index uint64 }

func (g *group) noteReach(segment, index uint64) {
	if last := len(g.reaches) - 1; last >= 0 && g.reaches[last].segment == segment {
		g.reaches[last].index = max(g.reaches[last].index, index)
	} else {
		g.reaches = append(g.reaches, reach{segment, index})
	}
}

// slotsThrough returns a number of slots beyond which none lies in the oldest segment.
func (g *group) slotsThrough(oldest uint64) int {
	if len(g.reaches) == 0 || g.reaches[0].segment != oldest || g.reaches[0].index < g.first {
		return 0
	}
	return int(min(g.reaches[0].index+1-g.first, uint64(len(g.slots))))
}

// leave follows the retirement of the oldest segment.
func (g *group) leave(oldest uint64) {
	if len(g.reaches) > 0 && g.reaches[0].segment == oldest {
		g.reaches = g.reaches[1:]
	}
}

func (g *group) set(index uint64, s slot) {
	if len(g.slots) == 0 {
		g.first = index
	}
	switch at := index - g.first; {
	case index < g.first || at > uint64(len(g.slots)):
		g.strays, g.lastStray = append(g.strays, stray{index, s}), max(g.lastStray, index)
	case at == uint64(len(g.slots)):
		g.slots = append(g.slots, s)
	default:
		g.slots[at] = s
	}
}

func (g *group) dropFrom(index uint64) {
	g.slots = g.slots[:min(max(index, g.first)-g.first, uint64(len(g.slots)))]
	if index <= g.lastStray {
		g.strays, g.lastStray = slices.DeleteFunc(g.strays, func(s stray) bool { return s.index >= index }), max(index, 1)-1
	}
}

func (g *group) dropThrough(index uint64) {
	g.strays = slices.DeleteFunc(g.strays, func(s stray) bool { return s.index <= index })
	if index >= g.first {
		dropped := min(index+1-g.first, uint64(len(g.slots)))
		// A copy lets go of the memory of those dropped. A busy group makes one soon enough as it grows, and not while all writes wait.
		if g.slots = g.slots[dropped:]; uint64(len(g.slots)) <= dropped {
			g.slots = append([]slot(nil), g.slots...)
		}
		g.first = index + 1
	}
}

// gather ends the replay, by giving the strays their slots. Of two records of one entry, the later counts, and one that
// has a slot is the latest. Its memory follows the number of entries, and not what their indexes claim.
func (g *group) gather() {
	if len(g.strays) == 0 {
		return
	}
	all := g.strays
	for i, s := range g.slots {
		all = append(all, stray{g.first + uint64(i), s})
	}
	slices.SortStableFunc(all, func(a, b stray) int { return cmp.Compare(a.index, b.index) })
	g.slots, g.strays, g.lastStray = nil, nil, 0
	for _, s := range all {
		g.set(s.index, s.slot)
	}
}

// check finds what a lost segment or a bug would leave behind.
func (g *group) check() error {
	switch {
	case g.stateSegment == 0:
		return fmt.Errorf("%w: it has no state", ErrDamaged)
	case len(g.slots) > 0 && g.first != g.state.BaseIndex+1,
		len(g.strays) > 0,
		g.state.Commit > g.last():
		return fmt.Errorf("%w: entries are missing", ErrDamaged)
	}
	return nil
}

// index takes in the records of a frame, be it just written or read at the start.
func (l *Log) index(segment uint64, offset int64, records []byte) error {
	for len(records) > 0 {
		if len(records) < recordHeaderBytes {
			return fmt.Errorf("%w: a record is cut short", ErrDamaged)
		}
		kind, id := recordKind(records[0]), binary.LittleEndian.Uint64(records[1:])
		end := recordHeaderBytes + int(binary.LittleEndian.Uint32(records[9:]))
		if end > len(records) {
			return fmt.Errorf("%w: a record is cut short", ErrDamaged)
		}
		g := l.groups[id]
		if g == nil {
			g = &group{state: &State{}}
			l.groups[id] = g
		}
		at := slot{segment: segment, offset: uint32(offset + recordHeaderBytes)}
		if err := l.indexRecord(g, kind, records[recordHeaderBytes:end], at); err != nil {
			return err
		}
		records, offset = records[end:], offset+int64(end)
	}
	return nil
}

func (l *Log) indexRecord(g *group, kind recordKind, payload []byte, at slot) error {
	number := func(i int) uint64 { return binary.LittleEndian.Uint64(payload[8*i:]) }
	switch {
	case (kind == recordEntry || kind == recordCarried) && len(payload) >= entryHeaderBytes:
		if kind == recordEntry {
			g.dropFrom(number(0))
		}
		at.term, at.bytes, at.crc = number(1), uint32(len(payload)), checksum(payload)
		g.set(number(0), at)
		g.noteReach(at.segment, number(0))
	case kind == recordHard && len(payload) == hardBytes:
		g.state.Term, g.state.Vote, g.state.Commit = number(0), number(1), number(2)
	case kind == recordState || kind == recordReset:
		g.state, g.stateSegment = &State{}, at.segment
		if err := g.state.UnmarshalVT(payload); err != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		if kind == recordReset {
			g.slots, g.strays = nil, nil
			l.uncache(g, len(g.cache))
		}
		g.dropThrough(g.state.BaseIndex)
	default:
		return fmt.Errorf("%w: a record of kind %d and %d bytes", ErrDamaged, kind, len(payload))
	}
	return nil
}

// cache keeps entries that were just appended, since they are about to be applied.
func (l *Log) cache(g *group, entries []*raftpb.Entry) {
	if n := len(g.cache); n > 0 && g.cache[n-1].GetIndex()+1 != entries[0].GetIndex() {
		l.uncache(g, n)
	}
	for _, e := range entries {
		l.cachedBytes += int64(len(e.GetData()) + cachedOverheadBytes)
	}
	g.cache = append(g.cache, entries...)
	if l.cachedBytes > maxCachedBytes {
		l.uncache(g, len(g.cache))
	}
}

// uncache forgets the n oldest cached entries.
func (l *Log) uncache(g *group, n int) {
	for _, e := range g.cache[:n] {
		l.cachedBytes -= int64(len(e.GetData()) + cachedOverheadBytes)
	}
	clear(g.cache[:n])
	// A busy group empties its cache in each beat, so a little room is kept.
	const keptEntries = 16
	switch {
	case n < len(g.cache):
		g.cache = g.cache[n:]
	case cap(g.cache) <= keptEntries:
		g.cache = g.cache[:0]
	default:
		g.cache = nil
	}
}
