package audit

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	packIDBytes = packKeyBytes - 1
	// A slice is an offset, a length, an offset in a stripe, and that stripe's ID.
	sliceBytes = 3*4 + packIDBytes
	// A moved block is a hash, a place in the list of packs, an offset and a size.
	movedBytes = hashBytes + 3*4
)

// mostSlicesOnAWay ends a way that leads in a circle.
const mostSlicesOnAWay = 1000

// leadsTo reports whether a reader of a block's row comes to that offset of that pack, and by the slices of which packs.
func (p *pass) leadsTo(row *pb.Block, key []byte, offset uint64) (through [][]byte, arrives bool) {
	at, atOffset := packKey(row.Pack), uint64(row.Offset)
	for len(through) < mostSlicesOnAWay {
		slice := sliceWith(p.slicesOf(at, len(through)), atOffset)
		if slice == nil {
			return through, bytes.Equal(at, key) && atOffset == offset
		}
		from, length, to := uint64(binary.BigEndian.Uint32(slice)), uint64(binary.BigEndian.Uint32(slice[4:])), uint64(binary.BigEndian.Uint32(slice[8:]))
		if atOffset+uint64(row.Size) > from+length {
			break
		}
		through, at, atOffset = append(through, at), inTable(tablePacks, slice[12:]), to+atOffset-from
	}
	return nil, false
}

func sliceWith(all []byte, offset uint64) []byte {
	for slice := range slices.Chunk(all, sliceBytes) {
		from, length := uint64(binary.BigEndian.Uint32(slice)), uint64(binary.BigEndian.Uint32(slice[4:]))
		if offset >= from && offset < from+length {
			return slice
		}
	}
	return nil
}

// slicesOf remembers a pack for each step of a way, since the next block's is mostly the same.
func (p *pass) slicesOf(key []byte, step int) []byte {
	if step == len(p.lastWay) {
		p.lastWay = append(p.lastWay, slicedPack{})
	}
	last := &p.lastWay[step]
	if !bytes.Equal(key, last.key) {
		pack := &pb.Pack{}
		p.rows.Get(key, pack)
		last.key, last.slices = key, pack.Slices[:len(pack.Slices)/sliceBytes*sliceBytes]
	}
	return last.slices
}

type slicedPack struct{ key, slices []byte }

// movedFrom checks what a pack's row says of the blocks that have left it.
func (p *pass) movedFrom(key []byte, row *pb.Pack) {
	p.take(bookSlices, key, uint64(row.SlicedBytes))
	p.take(bookPrevious, key, uint64(row.Holds))
	p.countReplacements(key, row.Previous)
	if len(row.Slices)%sliceBytes != 0 || (len(row.Slices) == 0) != (row.SlicedBytes == 0) {
		p.fault("%s has malformed slices", describe(key))
	}
	if (row.Previous != nil) != (row.Pack == nil && row.Holds > 0) || row.Previous != nil && !bytes.Equal(packKey(row.Previous.Id), key) {
		p.fault("%s must name its shards once, for just as long as it has blocks or is a previous copy", describe(key))
	}
}

func (p *pass) previousCopies(key []byte, cursor *tables.Cursor) {
	p.counted.PreviousCopies++
	if len(key) != afterNumber {
		if row := decode[pb.PreviousCopy](cursor); len(row.Offsets) == 0 || len(row.Offsets) != len(row.Pack.GetBlocks()) {
			p.fault("%s has not one offset for each block", describe(key))
		}
		return
	}
	p.counted.Moves++
	row, held := decode[pb.Moves](cursor), 0
	for id := range slices.Chunk(row.Packs, packIDBytes) {
		if len(id) == packIDBytes && !bytes.Equal(id, packKey(nil)[1:]) {
			p.add(bookPrevious, inTable(tablePacks, id), 1)
			held++
		}
	}
	if held == 0 || len(row.Successors) == 0 || len(row.Successors)%packIDBytes != 0 || len(row.Blocks) < held*movedBytes || len(row.Blocks)%movedBytes != 0 {
		p.fault("the list of the blocks that entry %d moved is malformed", numberAt(key, 0))
	}
}
