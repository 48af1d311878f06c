package store

import (
	"cmp"
	"slices"
)

// listed is a shard that scrubbing has come to.
type listed struct {
	entry
	// done says that it needs no look of its own.
	done bool
}

// scrubTogether checks the small shards of a listing in the order in which they lie, with one read for neighbours. It judges
// none: one that does not prove sound may only have moved.
func (sc *scrubber) scrubTogether(shards []listed) {
	var small []*listed
	for i := range shards {
		if s := &shards[i]; !s.done && s.kind == kindBytes && s.recordBytes() <= chunkBytes {
			small = append(small, s)
		}
	}
	slices.SortFunc(small, func(a, b *listed) int {
		return cmp.Or(cmp.Compare(a.at.segment, b.at.segment), cmp.Compare(a.at.offset, b.at.offset))
	})
	files := openSegments{disk: sc.disk}
	defer files.close()
	chunk, _ := sc.chunks.Get().(*[chunkBytes]byte)
	defer sc.chunks.Put(chunk)
	for len(small) > 0 {
		sc.slice.GiveWay()
		count, bytes := neighbours(small)
		if sh, err := files.open(small[0].name, small[0].place()); err == nil && sh.read(chunk[:bytes], 0) == nil {
			sc.checkAll(small[:count], chunk[:bytes])
		}
		small = small[count:]
	}
}

// neighbours counts the first shards that lie end to end and fit a chunk.
func neighbours(shards []*listed) (count, bytes int) {
	for start := shards[0].at; count < len(shards); count++ {
		next := shards[count]
		if next.at != (position{start.segment, start.offset + uint32(bytes)}) || bytes+next.recordBytes() > chunkBytes {
			break
		}
		bytes += next.recordBytes()
	}
	return count, bytes
}

func (sc *scrubber) checkAll(shards []*listed, records []byte) {
	for _, s := range shards {
		if h, _ := parseHeader(records); h == s.header && hasHeader(records, s.at) && soundRecord(h, records) {
			s.done = true
			sc.scrubbedBytes.Add(int64(s.size))
		}
		records = records[s.recordBytes():]
	}
}
