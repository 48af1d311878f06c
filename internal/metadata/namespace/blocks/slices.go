package blocks

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sort"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/proto/blockpb"
)

// Re-coding leaves the rows of blocks alone, since their keys are random and by then cold. The row of the pack of copies says
// instead which slices of it lie in which stripes, for as long as any block's row leads through them. A small stripe that is
// merged into a large one is sliced in the same way. Merged stripes are too large to merge again, so as a rule a block is two steps away at most.

// maxSliceSteps only keeps rows that have gone wrong from leading in a circle. A slice leads to a newer pack, and each merge at least doubles the size.
const maxSliceSteps = 1000

// slice is a range of a pack that lies in a stripe.
type slice struct {
	offset, length uint32
	stripe         PackName
	stripeOffset   uint32
}

const sliceBytes = 3*4 + schema.PackIDBytes

func parsePackName(b []byte) PackName {
	return PackName{binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:]), binary.BigEndian.Uint64(b[16:])}
}

func sliceAt(all []byte, i int) slice {
	b := all[i*sliceBytes:]
	return slice{offset: binary.BigEndian.Uint32(b), length: binary.BigEndian.Uint32(b[4:]), stripeOffset: binary.BigEndian.Uint32(b[8:]), stripe: parsePackName(b[12:])}
}

func (s slice) appendTo(b []byte) []byte {
	for _, number := range [...]uint32{s.offset, s.length, s.stripeOffset} {
		b = binary.BigEndian.AppendUint32(b, number)
	}
	return s.stripe.appendTo(b)
}

// slicesUpTo counts those that begin at an offset or before.
func slicesUpTo(all []byte, offset uint32) int {
	return sort.Search(len(all)/sliceBytes, func(i int) bool { return binary.BigEndian.Uint32(all[i*sliceBytes:]) > offset })
}

// FollowSlices returns where a byte of a pack lies, if it has been re-coded.
func FollowSlices(all []byte, offset uint32) (stripe PackName, stripeOffset uint32, sliced bool) {
	if n := slicesUpTo(all, offset); n > 0 {
		s := sliceAt(all, n-1)
		return s.stripe, s.stripeOffset + offset - s.offset, offset-s.offset < s.length
	}
	return PackName{}, 0, false
}

func isSliced(row *packRow, offset uint32) bool {
	_, _, sliced := FollowSlices(row.slices, offset)
	return sliced
}

// addSlice keeps them in order, and joins one to its neighbour where the two lie end to end in a stripe too.
func (known *Cache) addSlice(row *packRow, s slice) {
	row.slicedBytes += s.length
	n := slicesUpTo(row.slices, s.offset)
	if n > 0 {
		if last := sliceAt(row.slices, n-1); last.stripe == s.stripe && last.offset+last.length == s.offset && last.stripeOffset+last.length == s.stripeOffset {
			last.length += s.length
			last.appendTo(row.slices[:(n-1)*sliceBytes])
			return
		}
	}
	if cap(row.slices)-len(row.slices) < sliceBytes {
		row.slices = append(known.memory.room(2*len(row.slices)+sliceBytes), row.slices...)
	}
	row.slices = slices.Insert(row.slices, n*sliceBytes, s.appendTo(make([]byte, 0, sliceBytes))...)
}

// unslice follows blocks' rows ceasing to lead through a pack's slices.
func (s *Step) unslice(row *packRow, blockBytes uint32) {
	if blockBytes > row.slicedBytes {
		s.Rows.Fail(errors.New("the slices of a pack lose more than they had"))
		return
	}
	row.slicedBytes -= blockBytes
	if row.slicedBytes == 0 {
		row.slices = nil
	}
}

// noneIsDead reports whether all of a pack's blocks still lie in it, but for those in its slices.
func noneIsDead(row *packRow) bool {
	accounted := row.liveBytes
	for i := range len(row.slices) / sliceBytes {
		accounted += sliceAt(row.slices, i).length
	}
	return accounted == row.size
}

// source is where one of a swap's blocks was read. Its pack is set if the block is sure to lie there still, and may be sliced.
type source struct {
	block  *blockpb.Block
	from   PackName
	pack   *packRow
	offset uint32
	// next is the place of the next that was read in the same pack, or 0.
	next uint32
}

// proveSources goes through the packs that a swap's blocks were read in.
func (s *Step) proveSources(sources []source, merges bool) {
	for i, each := range sources {
		from := s.known.unreadPack(each.from)
		if from.lastSource == 0 {
			s.Rows.Expect(s.known.packKey(each.from))
		} else {
			sources[from.lastSource-1].next = uint32(i)
		}
		from.lastSource = uint32(i + 1)
	}
	for i, each := range sources {
		if from := s.known.unreadPack(each.from); !from.examined {
			run := append(s.known.memory.run[:0], &sources[i])
			for next := each.next; next != 0; next = sources[next].next {
				run = append(run, &sources[next])
			}
			from.examined, s.known.memory.run = true, run
			s.known.loadPack(s.Rows, from)
			sliceable := from.recodableMs != 0 || merges && from.living() && from.data > 1
			if sliceable && s.proveLive(from, run) {
				for _, proven := range run {
					proven.pack = from
				}
			}
		}
	}
}

// proveLive is the comparison of rule 6 for the blocks that were read in one pack, without their own rows. No block ever
// joins a pack that has a row. So they all lie there still if none of its blocks is dead, or if they add up to its live
// bytes and all its other blocks are dead.
func (s *Step) proveLive(from *packRow, run []*source) bool {
	runBytes, allLive := uint64(0), noneIsDead(from)
	for _, each := range run {
		runBytes += uint64(each.block.Size)
	}
	if !allLive && runBytes != uint64(from.liveBytes) {
		return false
	}
	unsliced := s.known.memory.listed[:0]
	for b := range blocksIn(s.Rows, s.known.readContents(s.Rows, from)) {
		if !isSliced(from, b.offset) {
			unsliced = append(unsliced, b)
		}
	}
	s.known.memory.listed = unsliced
	isLeft := func(b listedBlock) bool { return b.hash != nil && s.known.liesAt(s.Rows, b.hash, from.name, b.offset) }
	return strikeOff(unsliced, run) && (allLive || !slices.ContainsFunc(unsliced, isLeft))
}

// strikeOff gives each source the offset of its block, and takes that block's hash from the list. It reports whether it has found all
// in two passes, since blocks come in their pack's order but for being sorted into two kinds.
func strikeOff(list []listedBlock, run []*source) bool {
	for range 2 {
		for i := 0; i < len(list) && len(run) > 0; i++ {
			if b := &list[i]; b.size == run[0].block.Size && bytes.Equal(b.hash, run[0].block.Sha256) {
				run[0].offset, b.hash, run = b.offset, nil, run[1:]
			}
		}
	}
	return len(run) == 0
}
