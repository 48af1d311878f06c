package blocks

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
)

// Before a node stops, the other stores are asked about every pack that it holds, which may be a million. Nearly all are whole, and of
// those only the names are needed. So they go from the rows to the asker without becoming messages, as varints (journal 416):
//
//	a pack   its ID's three numbers, data, parity, size and width, and then each of its shards
//	a shard  node, incarnation, and send * 4 + 2 if it is a replacement + 1 if it is faulty; then a replacement's ID

const (
	// A compact page lists so many packs at most, or passes over so many rows, which takes a leader some ten milliseconds.
	compactPacksPerPage = 4096
	compactRowsPerPage  = packsPerLookup * compactPacksPerPage
	// A look at the clock costs as much as a row.
	rowsPerLookAtTheClock = 16

	// Most packs have a shard on one of more nodes than these.
	mostNodesSought = 4

	flagFaulty, flagReplaced, flagBits = 1, 2, 2
)

// compactPageByTable lists the packs that have a shard on some nodes. Unlike a layout's, the table's order is that of the stores' indexes.
func compactPageByTable(rows *tables.Reader, from []byte, nodes []uint32) (page, next []byte) {
	cursor := rows.Scan(schema.TextKey(schema.Packs, from), tables.After(schema.TableKey(schema.Packs)))
	defer cursor.Close()
	var row flatPack
	var shards []flatShard
	for seen, listed := 0, 0; cursor.Valid(); cursor.Next() {
		full := seen == compactRowsPerPage || listed == compactPacksPerPage
		if full || seen%rowsPerLookAtTheClock == 1 && rows.Overdue() {
			return page, schema.TextKey(ByTable, cursor.Key()[1:])
		}
		seen++
		row.parse(rows, nameInKey(cursor.Key()), cursor.Value())
		if !row.living() || !mayName(row.encoded, nodes) {
			continue
		}
		shards = row.appendShards(rows, shards[:0])
		if slices.ContainsFunc(shards, func(shard flatShard) bool { return slices.Contains(nodes, shard.node) }) {
			page, listed = appendCompact(page, &row, shards), listed+1
		}
	}
	return page, nil
}

// mayName is false only if an encoded pack has no shard on any of the nodes. It spares most of a cell's rows being taken apart.
func mayName(encoded []byte, nodes []uint32) bool {
	var room [1 + binary.MaxVarintLen32]byte
	return len(nodes) > mostNodesSought || slices.ContainsFunc(nodes, func(node uint32) bool {
		return bytes.Contains(encoded, schema.AppendNumber(room[:0], fieldNode, uint64(node)))
	})
}

func appendVarints(to []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		to = binary.AppendUvarint(to, number)
	}
	return to
}

func appendCompact(to []byte, pack *flatPack, shards []flatShard) []byte {
	to = appendVarints(to, pack.name.lease, pack.name.writer, pack.name.number, uint64(pack.data), uint64(pack.parity), uint64(pack.size), uint64(len(shards)))
	for i := range shards {
		shard := &shards[i]
		send := uint64(shard.send) << flagBits
		if shard.faulty {
			send |= flagFaulty
		}
		if shard.replaced {
			send |= flagReplaced
		}
		to = appendVarints(to, uint64(shard.node), uint64(shard.incarnation), send)
		if shard.replaced {
			to = appendVarints(to, shard.namedBy.lease, shard.namedBy.writer, shard.namedBy.number)
		}
	}
	return to
}

// compactReader notes a fault, and reads zeros from there on.
type compactReader struct {
	rest      []byte
	malformed bool
}

func (r *compactReader) number() uint64 {
	number, length := binary.Uvarint(r.rest)
	if length <= 0 {
		r.rest, r.malformed = nil, true
		return 0
	}
	r.rest = r.rest[length:]
	return number
}

func (r *compactReader) id(into *blockpb.PackId) *blockpb.PackId {
	into.Lease, into.Writer, into.Number = r.number(), r.number(), r.number()
	return into
}

// ParseCompact visits the packs of a compact page. They all lie in the same memory, so one that is to be kept must be cloned.
func ParseCompact(page []byte, visit func(*blockpb.Pack)) error {
	var shards [block.MaxWidth]blockpb.Shard
	var replacements [block.MaxWidth]blockpb.PackId
	pack := &blockpb.Pack{Id: &blockpb.PackId{}, Scheme: &block.Scheme{}}
	for r := (compactReader{rest: page}); len(r.rest) > 0; {
		r.id(pack.Id)
		pack.Scheme.Data, pack.Scheme.Parity, pack.Size = uint32(r.number()), uint32(r.number()), uint32(r.number())
		width := r.number()
		if !block.ValidScheme(pack.Scheme) || width != uint64(block.Width(pack.Scheme)) || pack.Size > block.MaxBytes {
			return errMalformedCompact
		}
		pack.Shards = pack.Shards[:0]
		for i := range width {
			shard := &shards[i]
			shard.Node, shard.Incarnation, shard.Replacement = uint32(r.number()), uint32(r.number()), nil
			send := r.number()
			shard.Send, shard.Faulty = uint32(send>>flagBits), send&flagFaulty != 0
			if send&flagReplaced != 0 {
				shard.Replacement = r.id(&replacements[i])
			}
			pack.Shards = append(pack.Shards, shard)
		}
		if r.malformed {
			return errMalformedCompact
		}
		visit(pack)
	}
	return nil
}

var errMalformedCompact = errors.New("a compact list of packs is malformed")
