package blocks

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// At level 0 a previous copy is a row of its own for each pack and entry. This is how its entries write those,
// and how the ones that it has left keep their shards and end.

const PreviousCopyKeyBytes = 1 + schema.PackIDBytes + 8

// addPreviousCopy writes a row for each ID that the pack's shards are named by, since a verdict has only the name to go by.
func (s *Step) addPreviousCopy(row *pb.PreviousCopy) {
	pack := row.Pack
	for i, shard := range pack.Shards {
		id := cmp.Or(shard.Replacement, pack.Id)
		if !slices.ContainsFunc(pack.Shards[:i], func(other *blockpb.Shard) bool { return SamePack(cmp.Or(other.Replacement, pack.Id), id) }) {
			s.Batch.Put(binary.BigEndian.AppendUint64(schema.IDKey(schema.PreviousCopies, id), s.Index), row)
			s.Header.PreviousCopies++
		}
	}
}

func (s *Step) endPreviousCopy(key []byte) {
	row, living := &pb.PreviousCopy{}, &pb.Pack{}
	if !s.Rows.Get(key, row) {
		return
	}
	s.Batch.Delete(key)
	s.Header.PreviousCopies--
	pack, id := row.Pack, packOfKey(key[:1+schema.PackIDBytes])
	s.Rows.Get(schema.PackKey(pack.GetId()), living)
	s.addGarbage(flatten(nil, pack.GetId(), slices.DeleteFunc(pack.GetShards(), func(shard *blockpb.Shard) bool {
		return !SamePack(cmp.Or(shard.Replacement, pack.Id), id) || PlaceOf(namedShards(living), block.NameOf(0, pack, shard)) >= 0
	})))
}

// previousCopyFinder reads the rows once for neighbouring shards of one ID.
type previousCopyFinder struct {
	rows   *tables.Reader
	header *pb.Header
	name   PackName
	packs  []*blockpb.Pack
}

func (f *previousCopyFinder) keeps(name block.ShardName) bool {
	if f.header.PreviousCopies == f.header.Moves {
		return false
	}
	if id := packNameOf(name); id != f.name {
		f.name, f.packs = id, nil
		cursor := f.rows.ScanPrefix(id.appendTo(schema.TableKey(schema.PreviousCopies)))
		defer cursor.Close()
		for ; cursor.Valid(); cursor.Next() {
			row := &pb.PreviousCopy{}
			cursor.Read(row)
			f.packs = append(f.packs, row.Pack)
		}
	}
	return slices.ContainsFunc(f.packs, func(pack *blockpb.Pack) bool { return PlaceOf(pack, name) >= 0 })
}
