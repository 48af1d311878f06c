package namespace

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/tidewater-imaging/varve/internal/base/arena"
	"github.com/tidewater-imaging/varve/internal/base/block"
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

type packName struct{ lease, writer, number uint64 }

func nameOf(id *blockpb.PackId) packName {
	return packName{id.GetLease(), id.GetWriter(), id.GetNumber()}
}

func (n packName) appendTo(key []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, n.lease), n.writer), n.number)
}

func (n packName) into(id *blockpb.PackId) *blockpb.PackId {
	id.Lease, id.Writer, id.Number = n.lease, n.writer, n.number
	return id
}

// shard returns the name of a send, but for its namespace.
func (n packName) shard(send uint32) block.ShardName {
	return block.NameShard(0, n.into(&blockpb.PackId{}), send)
}

// flatPack is a pb.Pack.
type flatPack struct {
	name packName
	// encoded is its Pack or, if it is only `previous`, its Previous. It is empty if the row names no shards.
	encoded, slices                     []byte
	recodableMs                         uint64
	size, liveBytes, slicedBytes, holds uint32
	data, parity                        uint32
	previous                            bool
}

// parse points into the row.
func (p *flatPack) parse(rows *tables.Reader, name packName, row []byte) {
	*p = flatPack{name: name}
	f := fields{rest: row}
	for f.next() {
		switch f.number {
		case fieldPack, fieldPrevious:
			p.encoded, p.previous = f.payload, f.number == fieldPrevious
		case fieldLiveBytes:
			p.liveBytes = uint32(f.value)
		case fieldRecodableMs:
			p.recodableMs = f.value
		case fieldHolds:
			p.holds = uint32(f.value)
		case fieldSlices:
			p.slices = f.payload
		case fieldSlicedBytes:
			p.slicedBytes = uint32(f.value)
		}
	}
	if f.malformed || !p.parseShape() {
		rows.Fail(errMalformedPack(name))
	}
}

// parseShape reads the scheme and the size, which come before the shards.
func (p *flatPack) parseShape() (sound bool) {
	f, scheme := fields{rest: p.encoded}, fields{}
	for p.size == 0 && f.next() {
		switch f.number {
		case fieldScheme:
			scheme.rest = f.payload
		case fieldPackSize:
			p.size = uint32(f.value)
		}
	}
	for scheme.next() {
		switch scheme.number {
		case fieldData:
			p.data = uint32(scheme.value)
		case fieldParity:
			p.parity = uint32(scheme.value)
		}
	}
	return !f.malformed && !scheme.malformed
}

func (p *flatPack) appendTo(b []byte) []byte {
	if !p.previous {
		b = appendPayload(b, fieldPack, p.encoded)
	}
	if b = appendNumber(appendNumber(b, fieldLiveBytes, uint64(p.liveBytes)), fieldRecodableMs, p.recodableMs); p.previous {
		b = appendPayload(b, fieldPrevious, p.encoded)
	}
	b = appendPayload(appendNumber(b, fieldHolds, uint64(p.holds)), fieldSlices, p.slices)
	return appendNumber(b, fieldSlicedBytes, uint64(p.slicedBytes))
}

// living reports whether some block lies in it.
func (p *flatPack) living() bool { return len(p.encoded) > 0 && !p.previous }

func (p *flatPack) scheme() *block.Scheme { return &block.Scheme{Data: p.data, Parity: p.parity} }

func (p *flatPack) shardBytes() uint64 { return uint64(block.ShardBytes(p.scheme(), int(p.size))) }

// flatShard is a blockpb.Shard. namedBy is the ID of its pack, or that of its replacement.
type flatShard struct {
	namedBy                 packName
	node, incarnation, send uint32
	replaced, faulty        bool
}

func (s *flatShard) name() block.ShardName { return s.namedBy.shard(s.send) }

func (p *flatPack) appendShards(rows *tables.Reader, to []flatShard) []flatShard {
	pack := fields{rest: p.encoded}
	for !pack.malformed && pack.next() {
		if pack.number == fieldShards {
			to = append(to, flatShard{namedBy: p.name})
			pack.malformed = !to[len(to)-1].parse(pack.payload)
		}
	}
	if pack.malformed {
		rows.Fail(errMalformedPack(p.name))
	}
	return to
}

func (s *flatShard) parse(encoded []byte) (sound bool) {
	f := fields{rest: encoded}
	for f.next() {
		switch f.number {
		case fieldNode:
			s.node = uint32(f.value)
		case fieldIncarnation:
			s.incarnation = uint32(f.value)
		case fieldSend:
			s.send = uint32(f.value)
		case fieldReplacement:
			var id blockpb.PackId
			if id.UnmarshalVT(f.payload) != nil {
				return false
			}
			s.namedBy, s.replaced = nameOf(&id), true
		case fieldFaulty:
			s.faulty = f.value != 0
		}
	}
	return !f.malformed
}

// flatten appends some shards of the pack with that ID.
func flatten(to []flatShard, id *blockpb.PackId, shards []*blockpb.Shard) []flatShard {
	for _, s := range shards {
		to = append(to, flatShard{nameOf(cmp.Or(s.GetReplacement(), id)), s.GetNode(), s.GetIncarnation(), s.GetSend(), s.GetReplacement() != nil, s.GetFaulty()})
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
	p.Id, p.Scheme, p.Size, p.Shards = row.name.into(&p.id), &p.scheme, row.size, m.lists.Take(len(flat))
	for i, each := range flat {
		shard := m.shards.New()
		p.Shards[i], shard.Node, shard.Incarnation, shard.Send, shard.Faulty = shard, each.node, each.incarnation, each.send, each.faulty
		if each.replaced {
			shard.Replacement = each.namedBy.into(&blockpb.PackId{})
		}
	}
	return &p.Pack
}

// readPack returns the row of a pack that something points to, and so must have one.
func readPack(rows *tables.Reader, id *blockpb.PackId) *pb.Pack {
	row := &pb.Pack{}
	if !rows.Get(packKey(id), row) {
		rows.Fail(errNoPackRow(nameOf(id)))
		return &pb.Pack{}
	}
	return row
}

func errNoPackRow(name packName) error { return fmt.Errorf("pack %v is named and has no row", name) }

func errMalformedPack(name packName) error {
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
		list, b := fields{rest: contents}, listedBlock{}
		for !list.malformed && list.next() {
			b = listedBlock{offset: b.offset + b.size}
			if list.malformed = !b.parse(list.payload); !list.malformed && !yield(b) {
				return
			}
		}
		if list.malformed {
			rows.Fail(fmt.Errorf("a pack's list of blocks is malformed at offset %d", b.offset))
		}
	}
}

func (b *listedBlock) parse(encoded []byte) (sound bool) {
	f := fields{rest: encoded}
	for f.next() {
		switch f.number {
		case fieldHash:
			b.hash = f.payload
		case fieldBlockSize:
			b.size = uint32(f.value)
		}
	}
	return !f.malformed && len(b.hash) == len(block.Hash{}) && b.size > 0
}
