package blocks

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A pack's layout is its scheme and the set of disks that it lies on, with any marks of faults. Packs of one layout are in the
// same danger, and copysets keep layouts few. So the loss of a node is judged a layout at a time, and only packs in need are read.

// LayoutKey is varints: the scheme, and then each disk's node and its incarnation, doubled, plus 1 if the shard is faulty.
func LayoutKey(pack *blockpb.Pack) []byte {
	return appendLayout(schema.TableKey(schema.Layouts), shapeOf(pack), flatten(nil, pack.GetId(), pack.GetShards()))
}

// shapeOf has all that a layout needs of a pack, but for its shards.
func shapeOf(pack *blockpb.Pack) *flatPack {
	return &flatPack{name: NameOf(pack.Id), size: pack.Size, data: pack.Scheme.Data, parity: pack.Scheme.Parity}
}

// appendLayout sorts the shards by insertion, since they are few.
func appendLayout(key []byte, pack *flatPack, shards []flatShard) []byte {
	type place struct{ node, disk uint64 }
	sorted := make([]place, 0, usualShards)
	for i := range shards {
		p := place{uint64(shards[i].node), 2 * uint64(shards[i].incarnation)}
		if shards[i].faulty {
			p.disk++
		}
		at := i
		for sorted = append(sorted, p); at > 0 && (sorted[at-1].node > p.node || sorted[at-1].node == p.node && sorted[at-1].disk > p.disk); at-- {
			sorted[at] = sorted[at-1]
		}
		sorted[at] = p
	}
	key = binary.AppendUvarint(binary.AppendUvarint(key, uint64(pack.data)), uint64(pack.parity))
	for _, p := range sorted {
		key = binary.AppendUvarint(binary.AppendUvarint(key, p.node), p.disk)
	}
	return key
}

// memberKey turns a layout's key, in place, into that of one of its packs. A lane's packs lie together, since one store rebuilds them.
func memberKey(layoutKey []byte, name PackName) []byte {
	layoutKey[0] = schema.Members
	return name.appendTo(append(layoutKey, byte(block.Lane(name.Into(&blockpb.PackId{})))))
}

// layoutOf returns a pack's key in the table of layouts, and an empty row. Both are good until the next key is made.
func (known *Cache) layoutOf(pack *blockpb.Pack) ([]byte, *pb.Layout) {
	known.memory.shards = flatten(known.memory.shards[:0], pack.Id, pack.Shards)
	return known.flatLayoutOf(&flatPack{data: pack.Scheme.Data, parity: pack.Scheme.Parity}, known.memory.shards)
}

func (known *Cache) flatLayoutOf(pack *flatPack, shards []flatShard) ([]byte, *pb.Layout) {
	row := &known.memory.layout
	row.Packs, row.ShardBytes = 0, 0
	return known.keep(appendLayout(known.newKey(schema.Layouts), pack, shards)), row
}

// addToLayout follows the writing of a pack's row with new shards, or new marks on them.
func (s *Step) addToLayout(pack *blockpb.Pack) {
	key, row := s.known.layoutOf(pack)
	if !s.Rows.Get(key, row) {
		s.countLayout(flatten(nil, pack.Id, pack.Shards), 1)
	}
	row.Packs++
	row.ShardBytes += uint64(block.ShardBytes(pack.Scheme, int(pack.Size)))
	s.Batch.Put(key, row)
	s.Batch.PutValue(memberKey(key, NameOf(pack.Id)), nil)
}

// removeFromLayout takes the pack as it was when it was added.
func (s *Step) removeFromLayout(pack *blockpb.Pack) {
	s.leaveLayout(shapeOf(pack), flatten(nil, pack.Id, pack.Shards))
}

func (s *Step) leaveLayout(pack *flatPack, shards []flatShard) {
	key, row := s.known.flatLayoutOf(pack, shards)
	if !s.Rows.Get(key, row) {
		s.Rows.Fail(fmt.Errorf("the layout of pack %v has no row", pack.name))
		return
	}
	row.ShardBytes -= pack.shardBytes()
	row.Packs--
	if row.Packs > 0 {
		s.Batch.Put(key, row)
	} else {
		s.Batch.Delete(key)
		s.countLayout(shards, -1)
	}
	s.Batch.Delete(memberKey(key, pack.name))
}

func (s *Step) countLayout(shards []flatShard, change int64) {
	for _, shard := range shards {
		store := s.stores.ByNode[shard.node]
		if store == nil {
			s.Rows.Fail(fmt.Errorf("pack %v lies on a node that the log does not know", shard.namedBy))
			return
		}
		store.Layouts, store.Used = store.Layouts+change, true
		s.putStore(store)
	}
}

// layout is a row of that table.
type layout struct {
	pb.Layout
	// sample stands for any of its packs. It has a scheme, and shards without names and in no useful order.
	sample blockpb.Pack
	// prefix is what the keys of its packs begin with.
	prefix []byte
	room   []*blockpb.Shard
}

// layouts yields them in order, from the one that a member's key names, or from the first. Each is valid until the next.
func layouts(rows *tables.Reader, from []byte) iter.Seq[*layout] {
	return func(yield func(*layout) bool) {
		cursor := rows.Scan(schema.TextKey(schema.Layouts, from[:max(0, len(from)-1-schema.PackIDBytes)]), tables.After(schema.TableKey(schema.Layouts)))
		defer cursor.Close()
		for l := (&layout{sample: blockpb.Pack{Scheme: &block.Scheme{}}}); cursor.Valid(); cursor.Next() {
			l.Packs, l.ShardBytes = 0, 0
			cursor.Read(&l.Layout)
			if !l.parse(cursor.Key()[1:]) {
				rows.Fail(fmt.Errorf("the layout %x is malformed", cursor.Key()))
			}
			if rows.Err() != nil || !yield(l) {
				return
			}
		}
	}
}

// storedSchemes reads one layout of each scheme, since their keys begin with it.
func storedSchemes(rows *tables.Reader) (schemes []*block.Scheme) {
	cursor := rows.ScanPrefix(schema.TableKey(schema.Layouts))
	defer cursor.Close()
	for cursor.Valid() {
		l := &layout{sample: blockpb.Pack{Scheme: &block.Scheme{}}}
		if !l.parse(cursor.Key()[1:]) {
			rows.Fail(fmt.Errorf("the layout %x is malformed", cursor.Key()))
			return nil
		}
		schemes = append(schemes, l.sample.Scheme)
		cursor.Next() // So it moves on, even from a key that is not as LayoutKey would write it.
		if prefix := LayoutKey(&blockpb.Pack{Scheme: l.sample.Scheme}); cursor.Valid() && bytes.HasPrefix(cursor.Key(), prefix) {
			cursor.Seek(tables.After(prefix))
		}
	}
	return schemes
}

func (l *layout) parse(key []byte) (sound bool) {
	l.prefix, sound = append(append(l.prefix[:0], schema.Members), key...), true
	next := func() uint64 {
		number, length := binary.Uvarint(key)
		key, sound = key[max(0, length):], sound && length > 0
		return number
	}
	l.sample.Id, l.sample.Scheme.Data, l.sample.Scheme.Parity = nil, uint32(next()), uint32(next())
	width := 0
	for ; sound && len(key) > 0; width++ {
		if width == len(l.room) {
			l.room = append(l.room, &blockpb.Shard{})
		}
		node, disk := next(), next()
		l.room[width].Node, l.room[width].Incarnation, l.room[width].Faulty = uint32(node), uint32(disk/2), disk%2 == 1
	}
	l.sample.Shards = l.room[:width]
	return sound && block.ValidScheme(l.sample.Scheme) && width == block.Width(l.sample.Scheme)
}

// members yields the keys of the layout's packs, without their table, from one such on. Each is valid until the next.
func (l *layout) members(rows *tables.Reader, from []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		lower := l.prefix
		if bytes.HasPrefix(from, l.prefix[1:]) {
			lower = schema.TextKey(schema.Members, from)
		}
		cursor := rows.Scan(lower, tables.After(l.prefix))
		defer cursor.Close()
		for cursor.Valid() && yield(memberOf(rows, cursor.Key(), l.prefix)) {
			cursor.Next()
		}
	}
}

func memberOf(rows *tables.Reader, key, prefix []byte) []byte {
	if len(key) != len(prefix)+1+schema.PackIDBytes {
		rows.Fail(fmt.Errorf("the key %x of a layout's pack is malformed", key))
		return make([]byte, len(prefix)+schema.PackIDBytes)
	}
	return key[1:]
}

// oldest returns the least ID among the layout's packs.
func (l *layout) oldest(rows *tables.Reader) (least *blockpb.PackId) {
	for lane := range byte(block.Lanes) {
		for key := range l.members(rows, append(slices.Clone(l.prefix[1:]), lane)) {
			if id := packOfKey(key); least == nil || comparePacks(id, least) < 0 {
				least = id
			}
			break
		}
	}
	return least
}

func (l *layout) names(such func(*blockpb.Shard) bool) bool {
	return slices.ContainsFunc(l.sample.Shards, such)
}
