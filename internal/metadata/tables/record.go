package tables

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"
)

const (
	// A record's head has a stamp, the sizes of its value and key, the bytes that it leaves unused, and its state.
	valueSizeAt, keySizeAt, unusedAt, stateAt, recordHeadBytes = 4, 8, 10, 11, 12
	// Records begin at multiples of alignBytes.
	alignBytes  = 8
	maxKeyBytes = math.MaxUint16
)

// generation is the tables' clock. Each flush ends one.
type generation uint32

// lastGeneration leaves some slack in a stamp. The highest load takes over ten years to reach it, and a start with no redo log begins anew.
const lastGeneration = 1<<30 - 1<<20

// stamp has the generation in which a record was changed, which is 0 for a copy of Pebble's row, and a flag.
type stamp uint32

// stored says that Pebble may have had a row of that key when the record was made.
const stored stamp = 1

func (g generation) stamp() stamp   { return stamp(g) << 1 }
func (s stamp) changed() generation { return generation(s >> 1) }

// record is a head, a key and a value. Other records may follow it in the slice. One without a value is a deletion.
type record []byte

func roomFor(keyBytes, valueBytes int) int {
	return (recordHeadBytes + keyBytes + valueBytes + alignBytes - 1) &^ (alignBytes - 1)
}

func appendRecord(to []byte, s stamp, key, value []byte) []byte {
	to, r := appendBlankRecord(to, s, key, len(value))
	copy(r.value(), value)
	return to
}

// appendBlankRecord leaves the value to be filled in.
func appendBlankRecord(to []byte, s stamp, key []byte, valueBytes int) ([]byte, record) {
	start, room := len(to), roomFor(len(key), valueBytes)
	to = slices.Grow(to, room)[:start+room]
	r := record(to[start:])
	binary.LittleEndian.PutUint64(r, uint64(s)|uint64(valueBytes)<<32)
	binary.LittleEndian.PutUint32(r[keySizeAt:], uint32(len(key)|(room-recordHeadBytes-len(key)-valueBytes)<<16))
	copy(r[recordHeadBytes:], key)
	return to, r
}

// overwrite reports whether a value fits the record's room, and if so puts it there.
func (r record) overwrite(s stamp, value []byte) bool {
	unused := r.valueBytes() + int(r[unusedAt]) - len(value)
	if unused < 0 || unused > math.MaxUint8 {
		return false
	}
	binary.LittleEndian.PutUint64(r, uint64(s)|uint64(len(value))<<32)
	r[unusedAt] = byte(unused)
	copy(r[r.keyEnd():], value)
	return true
}

// A record's state changes while readers have it, so only those who hold its group's lock may look.
const (
	stateNew    = iota
	stateListed // in its table's order
	stateDead
)

func (r record) dead() bool          { return r[stateAt] == stateDead }
func (r record) state() byte         { return r[stateAt] }
func (r record) setState(state byte) { r[stateAt] = state }

func (r record) stamp() stamp    { return stamp(binary.LittleEndian.Uint32(r)) }
func (r record) valueBytes() int { return int(binary.LittleEndian.Uint32(r[valueSizeAt:])) }
func (r record) keyEnd() int     { return recordHeadBytes + int(binary.LittleEndian.Uint16(r[keySizeAt:])) }
func (r record) roomBytes() int  { return r.keyEnd() + r.valueBytes() + int(r[unusedAt]) }
func (r record) isRow() bool     { return r != nil && r.valueBytes() > 0 }

func (r record) key() []byte {
	end := r.keyEnd()
	return r[recordHeadBytes:end:end]
}

func (r record) value() []byte {
	end := r.keyEnd() + r.valueBytes()
	return r[r.keyEnd():end:end]
}

func byKey(a, b record) int { return bytes.Compare(a.key(), b.key()) }

// eachRecord yields records that lie end to end, with their offsets.
func eachRecord(records []byte) iter.Seq2[int, record] {
	return func(yield func(int, record) bool) {
		for at := 0; at < len(records) && yield(at, records[at:]); {
			at += record(records[at:]).roomBytes()
		}
	}
}
