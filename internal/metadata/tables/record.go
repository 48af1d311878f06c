package tables

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
)

const (
	recordHeadBytes = 10
	maxKeyBytes     = math.MaxUint16
)

// generation is the tables' clock. Each flush ends one.
type generation uint32

// lastGeneration leaves some slack in a stamp. The highest load takes over ten years to reach it, and a start with no redo log begins anew.
const lastGeneration = 1<<(32-flagBits) - 1<<20

// stamp has the generation in which a record was made, and two flags.
type stamp uint32

const (
	// stored says that Pebble may have had a row of that key when the record was made.
	stored stamp = 1 << iota
	// copied says that the record is no change, but a copy of Pebble's row.
	copied
	flagBits = iota
)

func (g generation) stamp() stamp      { return stamp(g) << flagBits }
func (s stamp) generation() generation { return generation(s >> flagBits) }

// changed returns the generation of a change, and 0 for a copy.
func (s stamp) changed() generation {
	if s&copied != 0 {
		return 0
	}
	return s.generation()
}

// record is a stamp, the sizes of a key and a value, and their bytes. Other records may follow it in the slice.
// One without a value is a deletion.
type record []byte

func appendRecord(to []byte, s stamp, key, value []byte) []byte {
	to = appendBlankRecord(to, s, key, len(value))
	copy(to[len(to)-len(value):], value)
	return to
}

// appendBlankRecord leaves the value to be filled in.
func appendBlankRecord(to []byte, s stamp, key []byte, valueBytes int) []byte {
	start, size := len(to), recordHeadBytes+len(key)+valueBytes
	to = slices.Grow(to, size)[:start+size]
	binary.LittleEndian.PutUint64(to[start:], uint64(s)|uint64(valueBytes)<<32)
	binary.LittleEndian.PutUint16(to[start+8:], uint16(len(key)))
	copy(to[start+recordHeadBytes:], key)
	return to
}

func (r record) setStamp(s stamp) { binary.LittleEndian.PutUint32(r, uint32(s)) }

func (r record) stamp() stamp    { return stamp(binary.LittleEndian.Uint32(r)) }
func (r record) valueBytes() int { return int(binary.LittleEndian.Uint32(r[4:])) }
func (r record) keyEnd() int     { return recordHeadBytes + int(binary.LittleEndian.Uint16(r[8:])) }
func (r record) sizeBytes() int  { return r.keyEnd() + r.valueBytes() }
func (r record) isRow() bool     { return r.valueBytes() > 0 }

func (r record) key() []byte {
	end := r.keyEnd()
	return r[recordHeadBytes:end:end]
}

func (r record) value() []byte {
	end := r.sizeBytes()
	return r[r.keyEnd():end:end]
}

// eachRecord yields records that lie end to end.
func eachRecord(records []byte) iter.Seq[record] {
	return func(yield func(record) bool) {
		for r := record(records); len(r) > 0 && yield(r); {
			r = r[r.sizeBytes():]
		}
	}
}
