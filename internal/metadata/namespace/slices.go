package namespace

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sort"

	"github.com/tidewater-imaging/varve/proto/blockpb"
)

// Re-coding leaves the rows of blocks alone, since their keys are random and by then cold. The row of the pack of copies says
// instead which slices of it lie in which stripes, for as long as any block's row leads through them. Only copies are sliced,
// and only into stripes, so a block is never more than one step away.

// slice is a range of a pack that lies in a stripe.
type slice struct {
	offset, length uint32
	stripe         packName
	stripeOffset   uint32
}

const sliceBytes = 3*4 + packIDBytes

func parsePackName(b []byte) packName {
	return packName{binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:]), binary.BigEndian.Uint64(b[16:])}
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

// followSlices returns where a byte of a pack lies, if it has been re-coded.
func followSlices(all []byte, offset uint32) (stripe packName, stripeOffset uint32, sliced bool) {
	if n := slicesUpTo(all, offset); n > 0 {
		s := sliceAt(all, n-1)
		return s.stripe, s.stripeOffset + offset - s.offset, offset-s.offset < s.length
	}
	return packName{}, 0, false
}

func isSliced(row *packRow, offset uint32) bool {
	_, _, sliced := followSlices(row.slices, offset)
	return sliced
}

// addSlice keeps them in order, and joins one to its neighbour where the two lie end to end in a stripe too.
func (known *blockRows) addSlice(row *packRow, s slice) {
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
func (s step) unslice(row *packRow, blockBytes uint32) {
	if blockBytes > row.slicedBytes {
		s.rows.Fail(errors.New("the slices of a pack lose more than they had"))
	} else if row.slicedBytes -= blockBytes; row.slicedBytes == 0 {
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
	from   packName
	pack   *packRow
	offset uint32
}

// proveLive is the comparison of rule 6 for neighbours that were read in one pack, without their own rows. No block ever
// joins a pack that has a row. So they all lie there still if none of its blocks is dead, or if they add up to its live
// bytes and all its other blocks are dead.
func (s step) proveLive(run []source) {
	from := s.blocks.findPack(s.rows, run[0].from)
	if from.examined || from.recodableMs == 0 {
		return
	}
	from.examined = true
	runBytes, allLive := uint64(0), noneIsDead(from)
	for _, each := range run {
		runBytes += uint64(each.block.Size)
	}
	if !allLive && runBytes != uint64(from.liveBytes) {
		return
	}
	rest := run
	for b := range blocksIn(s.rows, s.blocks.readContents(s.rows, from)) {
		switch {
		case isSliced(from, b.offset):
		case len(rest) > 0 && b.size == rest[0].block.Size && bytes.Equal(b.hash, rest[0].block.Sha256):
			rest[0].offset, rest = b.offset, rest[1:]
		case !allLive && s.blocks.liesAt(s.rows, b.hash, from.name, b.offset):
			return
		}
	}
	for i := 0; i < len(run) && len(rest) == 0; i++ {
		run[i].pack = from
	}
}
