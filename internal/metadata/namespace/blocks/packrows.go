package blocks

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"math/bits"

	"github.com/tidewater-imaging/varve/internal/base/arena"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A pack's row is read and written at each death of one of its blocks, and for little more than a count. So it stays flat:
// its shards are taken apart only for those who need them. The bytes are those of the generated code.

// usualShards is the width of the default stripe.
const usualShards = 9

// Numbers of fields in rows.proto, block.proto and varve.proto, a message to a line.
const (
	fieldPack, fieldLiveBytes, fieldRecodableMs, fieldPrevious, fieldHolds, fieldSlices, fieldSlicedBytes = 1, 2, 3, 4, 5, 6, 7

	fieldScheme, fieldPackSize, fieldShards = 2, 3, 4

	fieldData, fieldParity = 1, 2

	fieldNode, fieldIncarnation, fieldSend, fieldReplacement, fieldFaulty = 1, 2, 3, 4, 5

	fieldHash, fieldBlockSize = 1, 2
)

type PackName struct{ lease, writer, number uint64 }

func NameOf(id *blockpb.PackId) PackName {
	return PackName{id.GetLease(), id.GetWriter(), id.GetNumber()}
}

func (n PackName) appendTo(key []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, n.lease), n.writer), n.number)
}

func (n PackName) Into(id *blockpb.PackId) *blockpb.PackId {
	id.Lease, id.Writer, id.Number = n.lease, n.writer, n.number
	return id
}

// shard returns the name of a send, but for its namespace.
func (n PackName) shard(send uint32) block.ShardName {
	return block.NameShard(0, n.Into(&blockpb.PackId{}), send)
}

// flatPack is a pb.Pack.
type flatPack struct {
	name PackName
	// encoded is its Pack or, if it is only `previous`, its Previous. It is empty if the row names no shards.
	encoded, slices                     []byte
	recodableMs                         uint64
	size, liveBytes, slicedBytes, holds uint32
	data, parity                        uint32
	previous                            bool
}

// parse points into the row.
func (p *flatPack) parse(rows *tables.Reader, name PackName, row []byte) {
	*p = flatPack{name: name}
	f := schema.Fields{Rest: row}
	for f.Next() {
		switch f.Number {
		case fieldPack, fieldPrevious:
			p.encoded, p.previous = f.Payload, f.Number == fieldPrevious
		case fieldLiveBytes:
			p.liveBytes = uint32(f.Value)
		case fieldRecodableMs:
			p.recodableMs = f.Value
		case fieldHolds:
			p.holds = uint32(f.Value)
		case fieldSlices:
			p.slices = f.Payload
		case fieldSlicedBytes:
			p.slicedBytes = uint32(f.Value)
		}
	}
	if f.Malformed || !p.parseShape() {
		rows.Fail(errMalformedPack(name))
	}
}

// parseShape reads the scheme and the size, which come before the shards.
func (p *flatPack) parseShape() (sound bool) {
	f, scheme := schema.Fields{Rest: p.encoded}, schema.Fields{}
	for p.size == 0 && f.Next() {
		switch f.Number {
		case fieldScheme:
			scheme.Rest = f.Payload
		case fieldPackSize:
			p.size = uint32(f.Value)
		}
	}
	for scheme.Next() {
		switch scheme.Number {
		case fieldData:
			p.data = uint32(scheme.Value)
		case fieldParity:
			p.parity = uint32(scheme.Value)
		}
	}
	return !f.Malformed && !scheme.Malformed
}

func (p *flatPack) appendTo(b []byte) []byte {
	if !p.previous {
		b = schema.AppendPayload(b, fieldPack, p.encoded)
	}
	b = schema.AppendNumber(schema.AppendNumber(b, fieldLiveBytes, uint64(p.liveBytes)), fieldRecodableMs, p.recodableMs)
	if p.previous {
		b = schema.AppendPayload(b, fieldPrevious, p.encoded)
	}
	b = schema.AppendPayload(schema.AppendNumber(b, fieldHolds, uint64(p.holds)), fieldSlices, p.slices)
	return schema.AppendNumber(b, fieldSlicedBytes, uint64(p.slicedBytes))
}

// living reports whether some block lies in it.
func (p *flatPack) living() bool { return len(p.encoded) > 0 && !p.previous }

func (p *flatPack) scheme() *block.Scheme { return &block.Scheme{Data: p.data, Parity: p.parity} }

func (p *flatPack) shardBytes() uint64 { return uint64(block.ShardBytes(p.scheme(), int(p.size))) }

// flatShard is a blockpb.Shard. namedBy is the ID of its pack, or that of its replacement.
type flatShard struct {
	namedBy                 PackName
	node, incarnation, send uint32
	replaced, faulty        bool
}

func (s *flatShard) name() block.ShardName { return s.namedBy.shard(s.send) }

func (p *flatPack) appendShards(rows *tables.Reader, to []flatShard) []flatShard {
	pack := schema.Fields{Rest: p.encoded}
	for !pack.Malformed && pack.Next() {
		if pack.Number == fieldShards {
			to = append(to, flatShard{namedBy: p.name})
			pack.Malformed = !to[len(to)-1].parse(pack.Payload)
		}
	}
	if pack.Malformed {
		rows.Fail(errMalformedPack(p.name))
	}
	return to
}

func (s *flatShard) parse(encoded []byte) (sound bool) {
	f := schema.Fields{Rest: encoded}
	for f.Next() {
		switch f.Number {
		case fieldNode:
			s.node = uint32(f.Value)
		case fieldIncarnation:
			s.incarnation = uint32(f.Value)
		case fieldSend:
			s.send = uint32(f.Value)
		case fieldReplacement:
			var id blockpb.PackId
			if id.UnmarshalVT(f.Payload) != nil {
				return false
			}
			s.namedBy, s.replaced = NameOf(&id), true
		case fieldFaulty:
			s.faulty = f.Value != 0
		}
	}
	return !f.Malformed
}

// flatten appends some shards of the pack with that ID.
func flatten(to []flatShard, id *blockpb.PackId, shards []*blockpb.Shard) []flatShard {
	for _, s := range shards {
		to = append(to, flatShard{NameOf(cmp.Or(s.GetReplacement(), id)), s.GetNode(), s.GetIncarnation(), s.GetSend(), s.GetReplacement() != nil, s.GetFaulty()})
	}
	return to
}

// packMessages is the memory of decoded packs.
type packMessages struct {
	packs arena.Slab[struct {
		blockpb.Pack
		id     blockpb.PackId
		scheme block.Scheme
	}]
	shards arena.Slab[blockpb.Shard]
	lists  arena.Slab[*blockpb.Shard]
}

func (m *packMessages) reset() {
	m.packs.Reset()
	m.shards.Reset()
	m.lists.Reset()
}

// decode returns the pack whose shards a row names, or nil.
func (m *packMessages) decode(rows *tables.Reader, row *flatPack) *blockpb.Pack {
	if len(row.encoded) == 0 {
		return nil
	}
	flat, p := row.appendShards(rows, make([]flatShard, 0, usualShards)), m.packs.New()
	p.scheme.Data, p.scheme.Parity = row.data, row.parity
	p.Id, p.Scheme, p.Size, p.Shards = row.name.Into(&p.id), &p.scheme, row.size, m.lists.Take(len(flat))
	for i, each := range flat {
		shard := m.shards.New()
		p.Shards[i], shard.Node, shard.Incarnation, shard.Send, shard.Faulty = shard, each.node, each.incarnation, each.send, each.faulty
		if each.replaced {
			shard.Replacement = each.namedBy.Into(&blockpb.PackId{})
		}
	}
	return &p.Pack
}

// ReadPack returns the row of a pack that something points to, and so must have one.
func ReadPack(rows *tables.Reader, id *blockpb.PackId) *pb.Pack {
	row := &pb.Pack{}
	if !rows.Get(schema.PackKey(id), row) {
		rows.Fail(errNoPackRow(NameOf(id)))
		return &pb.Pack{}
	}
	return row
}

func errNoPackRow(name PackName) error { return fmt.Errorf("pack %v is named and has no row", name) }

func errMalformedPack(name PackName) error {
	return fmt.Errorf("the row of pack %v is malformed", name)
}

// listedBlock is one of a pack's Contents.
type listedBlock struct {
	hash         []byte
	offset, size uint32
}

// blocksIn yields those of an encoded Contents, into which they point.
func blocksIn(rows *tables.Reader, contents []byte) iter.Seq[listedBlock] {
	return func(yield func(listedBlock) bool) {
		list, b := schema.Fields{Rest: contents}, listedBlock{}
		for !list.Malformed && list.Next() {
			if list.Number == schema.FieldPackedContents {
				yieldPacked(rows, list.Payload, yield)
				return
			}
			b = listedBlock{offset: b.offset + b.size}
			list.Malformed = !b.parse(list.Payload)
			if !list.Malformed && !yield(b) {
				return
			}
		}
		if list.Malformed {
			rows.Fail(fmt.Errorf("a pack's list of blocks is malformed at offset %d", b.offset))
		}
	}
}

func yieldPacked(rows *tables.Reader, packed []byte, yield func(listedBlock) bool) {
	var offset uint32
	for b, sound := range schema.PackedBlocks(packed) {
		if !sound {
			rows.Fail(schema.ErrPackedContents)
			return
		}
		if !yield(listedBlock{hash: b.Hash, size: b.Size, offset: offset}) {
			return
		}
		offset += b.Size
	}
}

func (b *listedBlock) parse(encoded []byte) (sound bool) {
	f := schema.Fields{Rest: encoded}
	for f.Next() {
		switch f.Number {
		case fieldHash:
			b.hash = f.Payload
		case fieldBlockSize:
			b.size = uint32(f.Value)
		}
	}
	return !f.Malformed && len(b.hash) == len(block.Hash{}) && b.size > 0
}

// appendContentsKey gives the pack's place in the queue if it waits to be re-coded, which saves a row.
func appendContentsKey(key []byte, pack PackName, recodableMs uint64) []byte {
	if recodableMs != 0 {
		return pack.appendTo(binary.BigEndian.AppendUint64(append(key, schema.Recodable), recodableMs))
	}
	return pack.appendTo(append(key, schema.Contents))
}

// sparseRecodable sets apart the sparse packs that wait to be re-coded, so that compaction need not step over them.
const sparseRecodable = 16

// notSparse is the class of a pack that is full or empty.
const notSparse = math.MaxUint64

// sparseClass sorts the emptiest packs first. The sixteenths are rounded up to 0, 1, 3, 7 or 15, so it changes only when the
// live bytes have halved.
func sparseClass(row *packRow) uint64 {
	if row.liveBytes == 0 || row.liveBytes >= row.size {
		return notSparse
	}
	return uint64(1)<<bits.Len64(16*uint64(row.liveBytes)/uint64(row.size)) - 1 + sparseRecodable*min(1, row.recodableMs)
}

// nameInKey returns the ID that a key ends with.
func nameInKey(key []byte) PackName { return parsePackName(key[len(key)-schema.PackIDBytes:]) }

func packOfKey(key []byte) *blockpb.PackId { return nameInKey(key).Into(&blockpb.PackId{}) }
