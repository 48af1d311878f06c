package tables

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Sum adds up the hashes of rows, so it is the same in whatever order they come, and one row can be taken out again.
// Replicas are not malicious, and 128 bits leave no room for chance. Replicas of different builds compare these, so it never changes.
type Sum struct{ Low, High, Rows uint64 }

// Plus returns the sum of both sets of rows.
func (s Sum) Plus(other Sum) Sum {
	return Sum{s.Low + other.Low, s.High + other.High, s.Rows + other.Rows}
}

// Minus undoes Plus.
func (s Sum) Minus(other Sum) Sum {
	return Sum{s.Low - other.Low, s.High - other.High, s.Rows - other.Rows}
}

// Hasher has room for one row. The zero value is ready for use.
type Hasher struct{ row []byte }

// Of returns the sum of one row, as it is stored. Without a value there is no row.
func (h *Hasher) Of(key, raw []byte) Sum {
	if len(raw) == 0 {
		return Sum{}
	}
	h.row = append(append(binary.LittleEndian.AppendUint32(h.row[:0], uint32(len(key))), key...), raw...)
	hash := xxh3.Hash128(h.row)
	return Sum{hash.Lo, hash.Hi, 1}
}

// maxClearedBytes bounds what Changes reads of the ranges that one batch deletes. It takes about a tenth of a second.
const maxClearedBytes = 32 << 20

// IsPassing reports whether a key is in one of the tables of Options.Passing.
func (db *DB) IsPassing(key []byte) bool { return db.passing.has(tableOf(key)) }

// ExpectChanges says that Changes will be called, so that no row is looked up in Pebble twice.
func (b *Batch) ExpectChanges() {
	if b.db != nil {
		b.own.remembers = true
	}
}

// remember keeps what the batch has found in Pebble. A value that is empty says that there is no row.
func (s *scratch) remember(key, value []byte) {
	if !s.remembers || s.rememberedBytes > keptScratchBytes {
		return
	}
	if s.remembered == nil {
		s.remembered = map[string][]byte{}
	}
	s.remembered[string(key)] = bytes.Clone(value)
	s.rememberedBytes += rowOverheadBytes + len(key) + len(value)
}

// Changes visits each key that the batch would change, with what that adds to the group's Sum. It may visit a key twice.
// It reports false, and has left some out, if the batch deletes very many rows by range. It counts no Work.
func (b *Batch) Changes(visit func(key []byte, added Sum)) (all bool) {
	if !b.readable() {
		return false
	}
	own := b.own
	for r := range own.current {
		if b.db.IsPassing(r.key()) {
			continue
		}
		added := own.hasher.Of(r.key(), r.value())
		if own.cleared.around(r.key()) == nil {
			added = added.Minus(own.hasher.Of(r.key(), b.before(r.key())))
		}
		visit(r.key(), added)
	}
	return b.visitCleared(visit) && b.err == nil
}

// before returns the value that a key had before the batch, which is empty if it had none.
func (b *Batch) before(key []byte) []byte {
	value, settled := b.inGroup(key, hashOf(key))
	if !settled {
		value, settled = b.own.remembered[string(key)]
	}
	if !settled && b.err == nil {
		value, _ = b.latest(key)
	}
	return value
}

func (b *Batch) visitCleared(visit func(key []byte, added Sum)) (all bool) {
	if len(b.own.cleared) == 0 {
		return true
	}
	rows, leftBytes := b.db.View(b.group), maxClearedBytes
	if rows.db != nil {
		rows.quiet = true
	}
	for _, s := range b.own.cleared {
		if first, last := s.tables(); first == last && b.db.IsPassing(s.lower) {
			continue
		}
		cursor := rows.Scan(s.lower, s.upper)
		for ; cursor.Valid() && leftBytes > 0; cursor.Next() {
			if !b.db.IsPassing(cursor.Key()) {
				visit(cursor.Key(), Sum{}.Minus(b.own.hasher.Of(cursor.Key(), cursor.Raw())))
			}
			leftBytes -= rowOverheadBytes + len(cursor.Key()) + len(cursor.Raw())
		}
		cursor.Close()
	}
	rows.Close()
	b.Fail(rows.Err())
	return leftBytes > 0
}
