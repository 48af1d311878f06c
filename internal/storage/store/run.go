package store

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/tidewater-imaging/varve/internal/base/block"
)

// A run is the shards of up to 32 packs that one writer has numbered in a row. They come, are asked about and go at about the
// same times, so they share one key of the index. Its value is rowFormat and then a row for each shard, in order:
//
//	serial, from the run's first (2)  kind (1)  segment (8)  offset (4)  size (4)  stamp of the trash (8)
const (
	serialsPerRun = 32 * block.MaxSends
	runRowBytes   = 27
)

// runRows is that value, without the format.
type runRows []byte

// runOf returns the first name of a shard's run.
func runOf(name block.ShardName) block.ShardName {
	name.Serial -= name.Serial % serialsPerRun
	return name
}

func runKey(to []byte, first block.ShardName) []byte { return first.Append(append(to, runKeys...)) }

func parseRun(value []byte) (runRows, error) {
	if len(value)%runRowBytes != 1 || value[0] != rowFormat {
		return nil, fmt.Errorf("a row has an unknown format: %x", value)
	}
	return value[1:], nil
}

func (r runRows) serialAt(at int) uint64 { return uint64(binary.LittleEndian.Uint16(r[at:])) }

func (r runRows) placeAt(at int) place {
	row, numbers := r[at:at+runRowBytes], binary.LittleEndian
	where := position{segmentID(numbers.Uint64(row[3:])), numbers.Uint32(row[11:])}
	return place{where, recordKind(row[2]), int(numbers.Uint32(row[15:])), stamp(numbers.Uint64(row[19:]))}
}

// search returns the offset at which a shard's row is, or would be.
func (r runRows) search(name block.ShardName) (at int, found bool) {
	serial := name.Serial % serialsPerRun
	if len(r) == 0 || r.serialAt(len(r)-runRowBytes) < serial {
		return len(r), false
	}
	at = runRowBytes * sort.Search(len(r)/runRowBytes, func(i int) bool { return r.serialAt(i*runRowBytes) >= serial })
	return at, r.serialAt(at) == serial
}

func (r runRows) find(name block.ShardName) (place, bool) {
	if at, found := r.search(name); found {
		return r.placeAt(at), true
	}
	return place{}, false
}

// with changes a shard's row in place. The zero place removes it.
func (r runRows) with(name block.ShardName, p place) runRows {
	var room [runRowBytes]byte
	row, numbers := room[:0], binary.LittleEndian
	if p != (place{}) {
		row = append(numbers.AppendUint16(row, uint16(name.Serial%serialsPerRun)), byte(p.kind))
		row = numbers.AppendUint32(numbers.AppendUint64(row, uint64(p.at.segment)), p.at.offset)
		row = numbers.AppendUint64(numbers.AppendUint32(row, uint32(p.size)), uint64(p.trashed))
	}
	at, found := r.search(name)
	if found {
		return slices.Replace(r, at, at+runRowBytes, row...)
	}
	return slices.Insert(r, at, row...)
}

func (r runRows) all(first block.ShardName) iter.Seq2[block.ShardName, place] {
	return func(yield func(block.ShardName, place) bool) {
		for at, name := 0, first; at < len(r); at += runRowBytes {
			if name.Serial = first.Serial + r.serialAt(at); !yield(name, r.placeAt(at)) {
				return
			}
		}
	}
}
