package audit

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// sizedKey is a block's key in the ledger, so that those who name it must agree on its size.
func sizedKey(hash []byte, size uint32) []byte {
	return binary.BigEndian.AppendUint32(inTable(tableBlocks, hash), size)
}

func (p *pass) block(key []byte, row *pb.Block) {
	p.Blocks++
	p.take(bookReferences, sizedKey(key[1:], row.Size), row.References)
	p.add(bookPlaces, key, 1)
	if row.References == 0 {
		p.fault("%s has a row and no reference", describe(key))
	}
}

func (p *pass) pack(key []byte, row *pb.Pack) {
	pack := row.Pack
	if p.movedFrom(key, row); pack == nil && row.LiveBytes == 0 && row.Holds+row.SlicedBytes > 0 {
		p.counted.VacantPacks++
		return
	}
	p.Packs++
	if !bytes.Equal(packKey(pack.GetId()), key) || !block.ValidScheme(pack.GetScheme()) || pack.Size == 0 {
		p.fault("%s is malformed", describe(key))
		return
	}
	if numberAt(key, 0) > p.header.Applied || p.transactions[numberAt(key, 0)] {
		p.fault("%s is under a lease that cannot have written it", describe(key))
	}
	p.checkLayout(key, pack)
	p.countInLayout(key, pack)
	p.countReplacements(key, pack)
	if live := p.liveBytes(key, row); live != uint64(row.LiveBytes) || live == 0 {
		p.fault("%s is kept for %d live bytes, and the blocks in it have %d", describe(key), row.LiveBytes, live)
	}
	if row.LiveBytes < pack.Size {
		p.add(bookSparse, append(keyOf(tableSparse, liveClass(row)+16*min(row.RecodableMs, 1)), key[1:]...), 1)
	}
	if p.add(bookContents, contentsKey(key, row), 1); row.RecodableMs != 0 {
		p.counted.RecodableBytes += uint64(row.LiveBytes)
		p.counted.RecodablePackBytes += uint64(pack.Size)
	}
	p.counted.StoredBytes += uint64(row.LiveBytes)
	p.counted.PackBytes += uint64(pack.Size)
	p.counted.RawBytes += shardBytes(pack) * uint64(len(pack.Shards))
}

// liveClass is the least of 0, 1, 3, 7 and 15 that is no less than the whole sixteenths that are live.
func liveClass(row *pb.Pack) (class uint64) {
	for class < 16*uint64(row.LiveBytes)/uint64(row.Pack.Size) {
		class = 2*class + 1
	}
	return class
}

func contentsKey(packKey []byte, row *pb.Pack) []byte {
	if row.RecodableMs != 0 {
		return append(keyOf(tableRecodable, row.RecodableMs), packKey[1:]...)
	}
	return inTable(tableContents, packKey[1:])
}

func shardBytes(pack *blockpb.Pack) uint64 {
	data := uint64(max(1, pack.GetScheme().GetData()))
	return (uint64(pack.GetSize()) + data - 1) / data
}

func (p *pass) checkLayout(key []byte, pack *blockpb.Pack) {
	if width := int(pack.Scheme.Data + pack.Scheme.Parity); len(pack.Shards) != width {
		p.fault("%s has %d of its %d shards", describe(key), len(pack.Shards), width)
	}
	faulty := false
	for i, shard := range pack.Shards {
		earlier, store := pack.Shards[:i], p.stores[shard.Node]
		if slices.ContainsFunc(earlier, func(s *blockpb.Shard) bool {
			return s.Node == shard.Node && s.Incarnation == shard.Incarnation || block.NameOf(0, pack, s) == block.NameOf(0, pack, shard)
		}) {
			p.fault("%s has two shards on one node, or of one name", describe(key))
		}
		if (store.GetDown() || store.GetIncarnation() > shard.Incarnation) && p.header.MendedIndex == p.header.TroubleIndex {
			p.fault("%s has lost its shard on node %d, and no repair is queued", describe(key), shard.Node)
		}
		faulty = faulty || shard.Faulty
	}
	if pack.Scheme.GetParity() == 0 {
		p.counted.UnprotectedPacks++
	}
	if faulty {
		p.counted.FaultyPacks++
		p.fault("%s has a shard that was found missing or corrupt, and has not been rebuilt yet", describe(key))
	}
}

func (p *pass) countReplacements(key []byte, pack *blockpb.Pack) {
	for i, shard := range pack.GetShards() {
		sibling := func(s *blockpb.Shard) bool { return bytes.Equal(packKey(s.Replacement), packKey(shard.Replacement)) }
		if shard.Replacement != nil && !slices.ContainsFunc(pack.Shards[:i], sibling) {
			p.add(bookReplacements, slices.Concat(replacementKey(shard.Replacement), key), 1)
		}
	}
}

func (p *pass) countInLayout(key []byte, pack *blockpb.Pack) {
	var disks [][]uint64
	for _, shard := range pack.Shards {
		disk := []uint64{uint64(shard.Node), 2 * uint64(shard.Incarnation)}
		if shard.Faulty {
			disk[1]++
		}
		disks = append(disks, disk)
	}
	slices.SortFunc(disks, slices.Compare)
	layout := keyOf(tableLayouts)
	for _, number := range append([]uint64{uint64(pack.Scheme.Data), uint64(pack.Scheme.Parity)}, slices.Concat(disks...)...) {
		layout = binary.AppendUvarint(layout, number)
	}
	p.add(bookLayoutPacks, layout, 1)
	p.add(bookLayoutBytes, layout, shardBytes(pack))
	p.add(bookMembers, slices.Concat(keyOf(tableMembers), layout[1:], []byte{byte(block.Lane(pack.Id))}, key[1:]), 1)
}

func (p *pass) layout(key []byte, row *pb.Layout) {
	if row.Packs == 0 {
		p.fault("%s has a row and no pack", describe(key))
	}
	p.take(bookLayoutPacks, key, row.Packs)
	p.take(bookLayoutBytes, key, row.ShardBytes)
	// After the scheme's two numbers, every other one is a node.
	for i, rest := 0, bytes.NewReader(key[1:]); ; i++ {
		number, err := binary.ReadUvarint(rest)
		if err != nil {
			return
		}
		if i >= 2 && i%2 == 0 {
			p.add(bookHolders, keyOf(tableStores, number), 1)
		}
	}
}

// blocksOf stops at a packed block that is malformed, so that the rest do not add up to their pack.
func blocksOf(contents *pb.Contents) []*blockpb.Block {
	blocks := contents.Blocks
	for rest := contents.Packed; len(rest) > hashBytes; {
		doubledSize, n := binary.Uvarint(rest[hashBytes:])
		if n <= 0 {
			break
		}
		blocks = append(blocks, &blockpb.Block{Sha256: rest[:hashBytes], Size: uint32(doubledSize / 2)})
		rest = rest[hashBytes+n:]
	}
	return blocks
}

// liveBytes goes through a pack's contents for the blocks whose rows lead to just that place.
func (p *pass) liveBytes(key []byte, packRow *pb.Pack) (live uint64) {
	pack, contents, offset := packRow.Pack, &pb.Contents{}, uint64(0)
	p.rows.Get(contentsKey(key, packRow), contents)
	for _, b := range blocksOf(contents) {
		blockKey, row := inTable(tableBlocks, b.Sha256), &pb.Block{}
		var through [][]byte
		lies := len(b.Sha256) == hashBytes && p.rows.Get(blockKey, row) && row.Size == b.Size
		if lies {
			through, lies = p.leadsTo(row, key, offset)
		}
		if lies {
			for _, sliced := range through {
				p.add(bookSlices, sliced, uint64(b.Size))
			}
			p.take(bookPlaces, blockKey, 1)
			live += uint64(b.Size)
			p.checkProtection(blockKey, key, row, packRow)
		}
		offset += uint64(b.Size)
	}
	if offset != uint64(pack.Size) {
		p.fault("%s has %d bytes, and its contents have %d", describe(key), pack.Size, offset)
	}
	return live
}
