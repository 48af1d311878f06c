package tables

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
)

const (
	// A record is a ref, a size, and that many bytes. A key's record refers to its newest version, and a version's to
	// the one before. A version without bytes is a deletion.
	recordHeadBytes = 8
	// copiedBit marks a version that is no change, but a copy of a row that lies below the memtable.
	copiedBit = 1 << 31
	// slotBytes is the size of a slot, and orderBytes what a key costs in an order, whose leaves are about half full.
	slotBytes, orderBytes = 8, 8
	// The processor can wait for about fetchKeys misses of its cache at once.
	fetchKeys = 32
)

// memtable holds changes to one group's rows, and copies of rows that were read. Versions are only ever added, so a
// reader that knows the last ref of its moment sees that moment for good. It does no locking of its own.
type memtable struct {
	arena
	index index
	// changed has the keys that were put or deleted. A scan needs no copies, since it sees what lies below.
	changed order
	// cleared hides what lies below the memtable, but none of its own changes.
	cleared      spans
	clearedBytes int
	// generation is the one that it was frozen in.
	generation uint64
	// below is the group's memtable before this one, until that is evicted. Once it has been written back Pebble has
	// all that it has, but is slower.
	below atomic.Pointer[memtable]
}

func memtableAbove(below *memtable) *memtable {
	m := &memtable{}
	m.below.Store(below)
	return m
}

func (m *memtable) sizeBytes() int {
	return m.bytes + len(m.index.slots)*slotBytes + m.changed.size*orderBytes + m.clearedBytes
}

func (m *memtable) hasChanges() bool { return m.changed.size > 0 || len(m.cleared) > 0 }

func (m *memtable) record(link ref, data []byte, flags uint32) ref {
	r, record := m.add(recordHeadBytes + len(data))
	binary.LittleEndian.PutUint32(record, uint32(link))
	binary.LittleEndian.PutUint32(record[4:], uint32(len(data))|flags)
	copy(record[recordHeadBytes:], data)
	return r
}

func (m *memtable) link(r ref) ref { return ref(binary.LittleEndian.Uint32(m.at(r))) }

func (m *memtable) copied(r ref) bool { return binary.LittleEndian.Uint32(m.at(r)[4:])&copiedBit != 0 }

// data returns a key or a value, which never changes and so may be used without a lock.
func (m *memtable) data(r ref) []byte {
	record := m.at(r)
	end := recordHeadBytes + binary.LittleEndian.Uint32(record[4:])&^copiedBit
	return record[recordHeadBytes:end:end]
}

func (m *memtable) addKey(key []byte, hash uint64) ref {
	record := m.record(0, key, 0)
	m.index.add(record, hash)
	return record
}

func (m *memtable) addVersion(key ref, value []byte, flags uint32) {
	version := m.record(m.link(key), value, flags)
	binary.LittleEndian.PutUint32(m.at(key), uint32(version))
}

// set puts a row, or deletes it if the value is empty.
func (m *memtable) set(key []byte, hash uint64, value []byte) {
	record := m.find(key, hash)
	if record == 0 {
		record = m.addKey(key, hash)
	}
	if newest := m.link(record); newest == 0 || m.copied(newest) {
		m.changed.insert(m, record, key)
	} else if len(value) > 0 && len(m.data(newest)) == 0 {
		m.changed.revive(key)
	}
	m.addVersion(record, value, 0)
}

// keepCopy notes a row that lies below, unless the memtable has anything of that key.
func (m *memtable) keepCopy(key []byte, hash uint64, value []byte) {
	if m.find(key, hash) == 0 {
		m.addVersion(m.addKey(key, hash), value, copiedBit)
	}
}

// hide clears spans below the memtable. The copy of the list counts as memory, which keeps the list short.
func (m *memtable) hide(more ...span) {
	m.cleared = m.cleared.with(more...)
	m.clearedBytes += len(m.cleared) * spanBytes
	for _, s := range more {
		m.clearedBytes += len(s.lower) + len(s.upper)
	}
}

func (m *memtable) deleteRange(s span) {
	changes := layerCursor{layer: m.now(), upper: s.upper}
	for changes.seek(s.lower); changes.valid; changes.next() {
		if len(changes.value) > 0 {
			m.addVersion(changes.record, nil, 0)
		}
	}
	m.hide(s)
}

// apply adds the changes of a memtable that lies above.
func (m *memtable) apply(above *memtable) {
	for _, s := range above.cleared {
		m.deleteRange(s)
	}
	var room [fetchKeys]change
	var hashes [fetchKeys]uint64
	for i := range above.changed.leaves {
		for some := range slices.Chunk(above.changed.leaves[i].keys, fetchKeys) {
			changes := above.fetch(room[:0], some)
			for j, c := range changes {
				hashes[j] = hashOf(c.key)
			}
			for _, hash := range hashes[:len(changes)] {
				m.index.prefetch(hash)
			}
			for j, c := range changes {
				m.set(c.key, hashes[j], c.value)
			}
		}
	}
}

// reset empties a batch's memtable for the next batch.
func (m *memtable) reset() {
	m.index.reset()
	m.arena.reset()
	m.changed.reset()
	m.cleared, m.clearedBytes = nil, 0
}
