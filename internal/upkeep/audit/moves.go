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

// leadsTo reports whether a reader of a block's row comes to that offset of that pack.
func (p *pass) leadsTo(row *pb.Block, key []byte, offset uint64) bool {
	if named := packKey(row.Pack); !bytes.Equal(named, p.slicedKey) {
		pack := &pb.Pack{}
		p.rows.Get(named, pack)
		p.slicedKey, p.slices = named, pack.Slices[:len(pack.Slices)/sliceBytes*sliceBytes]
	}
	for slice := range slices.Chunk(p.slices, sliceBytes) {
		from, length, to := binary.BigEndian.Uint32(slice), binary.BigEndian.Uint32(slice[4:]), binary.BigEndian.Uint32(slice[8:])
		if row.Offset >= from && row.Offset < from+length {
			return row.Offset+row.Size <= from+length && bytes.Equal(slice[12:], key[1:]) && uint64(to+row.Offset-from) == offset
		}
	}
	return bytes.Equal(p.slicedKey, key) && uint64(row.Offset) == offset
}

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
