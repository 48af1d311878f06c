package raftlog

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// maxSkipBytes is how much of other groups' records one read may span to save another.
const maxSkipBytes = 1 << 10

// Reader reads one group's entries with the meanings and errors of raft.Storage.
type Reader struct {
	log   *Log
	group *group
}

// Reader returns the reader of a group that has a state.
func (l *Log) Reader(group uint64) Reader {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return Reader{log: l, group: l.groups[group]}
}

// FirstIndex returns the index after the base.
func (r Reader) FirstIndex() (uint64, error) {
	r.log.mu.RLock()
	defer r.log.mu.RUnlock()
	return r.group.state.BaseIndex + 1, nil
}

// LastIndex returns the index of the last entry, or of the base if there is none.
func (r Reader) LastIndex() (uint64, error) {
	r.log.mu.RLock()
	defer r.log.mu.RUnlock()
	return r.group.last(), nil
}

// Term returns the term of an entry, or of the base.
func (r Reader) Term(index uint64) (uint64, error) {
	r.log.mu.RLock()
	defer r.log.mu.RUnlock()
	switch g := r.group; {
	case index < g.state.BaseIndex:
		return 0, raft.ErrCompacted
	case index == g.state.BaseIndex:
		return g.state.BaseTerm, nil
	case index > g.last():
		return 0, raft.ErrUnavailable
	default:
		return g.slots[index-g.first].term, nil
	}
}

// Entries returns the entries from lo up to, but not including, hi: as many as fit in maxBytes, and at least one.
func (r Reader) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	r.log.mu.RLock()
	defer r.log.mu.RUnlock()
	g := r.group
	switch {
	case lo <= g.state.BaseIndex:
		return nil, raft.ErrCompacted
	case lo >= hi || hi > g.last()+1:
		return nil, raft.ErrUnavailable
	}
	slots := g.slots[lo-g.first : hi-g.first]
	var bytes uint64
	for i, s := range slots {
		if bytes += uint64(s.bytes); bytes > maxBytes && i > 0 {
			slots, hi = slots[:i], lo+uint64(i)
			break
		}
	}
	firstCached := g.last() + 1
	if len(g.cache) > 0 {
		firstCached = g.cache[0].GetIndex()
	}
	split := min(max(firstCached, lo), hi)
	entries, err := r.log.read(make([]*raftpb.Entry, 0, len(slots)), slots[:split-lo])
	if err == nil && split < hi {
		entries = append(entries, g.cache[split-firstCached:hi-firstCached]...)
	}
	return entries, err
}

// DataBytes returns the size of an entry's data without reading it, or 0 if the log does not hold the entry.
func (r Reader) DataBytes(index uint64) int {
	r.log.mu.RLock()
	defer r.log.mu.RUnlock()
	if g := r.group; index > g.state.BaseIndex && index <= g.last() {
		return int(g.slots[index-g.first].bytes) - entryHeaderBytes
	}
	return 0
}

// Release says that the entries up to index are applied, and no longer worth their memory.
func (r Reader) Release(index uint64) {
	r.log.mu.Lock()
	defer r.log.mu.Unlock()
	if g := r.group; len(g.cache) > 0 && index >= g.cache[0].GetIndex() {
		r.log.uncache(g, int(min(index+1-g.cache[0].GetIndex(), uint64(len(g.cache)))))
	}
}

// read appends the entries in the slots, taking neighbours from the disk together.
func (l *Log) read(entries []*raftpb.Entry, slots []slot) ([]*raftpb.Entry, error) {
	if len(l.segments) == 0 {
		return nil, ErrClosed
	}
	for len(slots) > 0 {
		first, n := slots[0], 1
		end := first.offset + first.bytes
		for ; n < len(slots); n++ {
			next := slots[n]
			if next.segment != first.segment || next.offset < end || next.offset-end > maxSkipBytes {
				break
			}
			end = next.offset + next.bytes
		}
		run := make([]byte, end-first.offset)
		if _, err := l.segments[first.segment-l.segments[0].number].file.ReadAt(run, int64(first.offset)); err != nil {
			return nil, fmt.Errorf("read segment %d: %w", first.segment, cutShort(err))
		}
		for _, s := range slots[:n] {
			payload := run[s.offset-first.offset:][:s.bytes]
			if checksum(payload) != s.crc {
				return nil, fmt.Errorf("%w: segment %d at byte %d", ErrDamaged, s.segment, s.offset)
			}
			entries = append(entries, parseEntry(payload))
		}
		slots = slots[n:]
	}
	return entries, nil
}
