package namespace

import (
	"encoding/binary"
	"fmt"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// The generated decoders allocate each shard and each block. These read the same bytes into memory that is used again.

// usualShards is the width of the default stripe.
const usualShards = 9

// Numbers of fields in rows.proto and block.proto.
const (
	fieldPack, fieldPrevious = 1, 4
	fieldShards              = 4
	fieldBlocks              = 1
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

// nextField cuts the first field off an encoded message. Only a field that has a length has a payload.
func nextField(data []byte) (number protowire.Number, field, payload []byte, err error) {
	number, kind, tagBytes := protowire.ConsumeTag(data)
	if tagBytes < 0 {
		return 0, nil, nil, protowire.ParseError(tagBytes)
	}
	var valueBytes int
	if kind == protowire.BytesType {
		payload, valueBytes = protowire.ConsumeBytes(data[tagBytes:])
	} else {
		number, valueBytes = 0, protowire.ConsumeFieldValue(number, kind, data[tagBytes:])
	}
	if valueBytes < 0 {
		return 0, nil, nil, protowire.ParseError(valueBytes)
	}
	return number, data[:tagBytes+valueBytes], payload, nil
}

// packRoom is a pack's row, with room for all that it usually points to.
type packRoom struct {
	pb.Pack
	pack      blockpb.Pack
	id        blockpb.PackId
	scheme    block.Scheme
	shards    [usualShards]blockpb.Shard
	shardList [usualShards]*blockpb.Shard
	slices    [2 * sliceBytes]byte
	// lazy leaves the shards encoded, as the pack's unknown fields, until decodeShards. Those are written back as they are.
	// The death of a block changes only counts, and so need not pay for nine shards twice.
	lazy    bool
	encoded [usualShards * 12]byte
}

func (r *packRoom) emptyPack() *blockpb.Pack {
	r.pack.Id, r.pack.Scheme, r.pack.Shards = &r.id, &r.scheme, r.shardList[:0]
	return &r.pack
}

// UnmarshalVT must be called at most once.
func (r *packRoom) UnmarshalVT(data []byte) error {
	for r.Slices = r.slices[:0]; len(data) > 0; {
		number, field, payload, err := nextField(data)
		switch {
		case err != nil:
		case number == fieldPack:
			r.Pack.Pack, err = r.emptyPack(), r.decodePack(payload, r.lazy)
		case number == fieldPrevious:
			r.Previous, err = r.emptyPack(), r.decodePack(payload, r.lazy)
		default:
			err = r.Pack.UnmarshalVT(field)
		}
		if err != nil {
			return err
		}
		data = data[len(field):]
	}
	return nil
}

func (r *packRoom) decodePack(data []byte, lazy bool) error {
	for pack := &r.pack; len(data) > 0; {
		number, field, payload, err := nextField(data)
		switch n := len(pack.Shards); {
		case err != nil:
		case number == fieldShards && lazy:
			pack.ProtoReflect().SetUnknown(append(r.encoded[:0], data...))
			return nil
		case number == fieldShards && n < usualShards:
			pack.Shards, err = append(pack.Shards, &r.shards[n]), r.shards[n].UnmarshalVT(payload)
		default:
			err = pack.UnmarshalVT(field)
		}
		if err != nil {
			return err
		}
		data = data[len(field):]
	}
	return nil
}

func (r *packRoom) decodeShards() error {
	if !r.lazy {
		return nil
	}
	encoded := r.pack.ProtoReflect().GetUnknown()
	r.pack.ProtoReflect().SetUnknown(nil)
	r.lazy = false
	return r.decodePack(encoded, false)
}

// readPack returns the row of a pack that something points to, and so must have one.
func readPack(rows *tables.Reader, id *blockpb.PackId) *pb.Pack {
	room := &packRoom{}
	if !rows.Get(packKey(id), room) {
		rows.Fail(errNoPackRow(nameOf(id)))
		return &pb.Pack{}
	}
	return &room.Pack
}

func errNoPackRow(name packName) error {
	return fmt.Errorf("pack %v is named and has no row", name)
}

// flatContents is a Contents that stays encoded.
type flatContents struct {
	pb.Contents
	data  []byte
	block blockpb.Block
}

// UnmarshalVT keeps the bytes.
func (c *flatContents) UnmarshalVT(data []byte) error {
	c.data = append(c.data[:0], data...)
	return nil
}

// blocks yields each with its offset. It is valid until the next.
func (c *flatContents) blocks(rows *tables.Reader) iter.Seq2[uint32, *blockpb.Block] {
	return func(yield func(uint32, *blockpb.Block) bool) {
		for data, offset, b := c.data, uint32(0), &c.block; len(data) > 0; offset += b.Size {
			b.Sha256, b.Size, b.SliceHashes = b.Sha256[:0], 0, nil
			number, field, payload, err := nextField(data)
			if err != nil || number != fieldBlocks || b.UnmarshalVT(payload) != nil || malformed(b) {
				rows.Fail(fmt.Errorf("a pack's list of blocks is malformed at offset %d", offset))
				return
			}
			if data = data[len(field):]; !yield(offset, b) {
				return
			}
		}
	}
}
