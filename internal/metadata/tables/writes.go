package tables

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/recycle"
)

// Point is how far a batch's writes had come.
type Point struct{ records, ranges int }

// Writes are some of a batch's, which outlive it. They are in memory only, and no reader sees them.
type Writes struct {
	records []byte
	ranges  []span
}

// Point is for Since.
func (b *Batch) Point() Point {
	if b.db == nil {
		return Point{}
	}
	return Point{len(b.own.records), len(b.own.ranges)}
}

// Since returns a copy of the writes after a point.
func (b *Batch) Since(p Point) Writes {
	if !b.open() {
		return Writes{}
	}
	records := b.own.records[p.records:]
	return Writes{append(recycle.Get(len(records))[:0], records...), slices.Clone(b.own.ranges[p.ranges:])}
}

// Redo makes writes again, in a batch that has the rows which they were first made to. It counts no Work.
func (b *Batch) Redo(w Writes) {
	if !b.open() {
		return
	}
	// A row that was written before its range was deleted is followed by its own deletion.
	for _, s := range w.ranges {
		b.own.deleteRange(s)
	}
	for _, r := range eachRecord(w.records) {
		if !r.dead() {
			copy(b.own.add(r.key(), r.valueBytes()), r.value())
		}
	}
}

// Bytes is the memory that they take.
func (w Writes) Bytes() int { return len(w.records) }

// Release ends their use.
func (w Writes) Release() { recycle.Put(w.records) }
