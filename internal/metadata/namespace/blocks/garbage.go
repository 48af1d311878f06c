package blocks

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// MaxJudged bounds the shards of one Judge.
const MaxJudged = 4096

// Garbage is what some entries have let go. It says where to look, and a Judge gives the proof (rule 5).
type Garbage struct {
	// Dropped are the shards that rows have ceased to name, after their leases had ended.
	Dropped []Shard
	// Early ones have died, or failed to enter, under leases that may be open. They may yet enter.
	Early []Shard
	// Ended are leases that shards may have been written under.
	Ended []uint64
}

// Shard is one on some disk. Its name lacks the namespace.
type Shard struct {
	Name              block.ShardName
	Node, Incarnation uint32
}

func appendShards(to []Shard, id *blockpb.PackId, shards []*blockpb.Shard) []Shard {
	for _, shard := range shards {
		to = append(to, Shard{block.NameShard(0, cmp.Or(shard.GetReplacement(), id), shard.GetSend()), shard.GetNode(), shard.GetIncarnation()})
	}
	return to
}

// AddEarly takes packs that have failed to enter.
func (g *Garbage) AddEarly(packs ...*blockpb.Pack) {
	for _, pack := range packs {
		g.Early = appendShards(g.Early, pack.GetId(), pack.GetShards())
	}
}

// unname follows a pack's row ceasing to name some shards, while it keeps others.
func (s *Step) unname(dropped, kept []flatShard) {
	for _, shard := range dropped {
		sibling := func(other flatShard) bool { return other.replaced && other.namedBy == shard.namedBy }
		if shard.replaced && !slices.ContainsFunc(kept, sibling) {
			s.Batch.Delete(shard.namedBy.appendTo(schema.TableKey(schema.Replacements)))
		}
	}
	s.addGarbage(dropped)
}

// addGarbage makes garbage of some shards that their pack's row does not name, unless a previous copy keeps them.
func (s *Step) addGarbage(shards []flatShard) {
	previousCopies, open := previousCopyFinder{rows: s.Rows, header: s.Header}, false
	for i := range shards {
		shard := Shard{shards[i].name(), shards[i].node, shards[i].incarnation}
		if i == 0 || shard.Name.Lease != shards[i-1].namedBy.lease {
			open = s.leases.Open[shard.Name.Lease] != nil
		}
		switch {
		case previousCopies.keeps(shard.Name):
		case open:
			s.garbage.Early = append(s.garbage.Early, shard)
		default:
			s.garbage.Dropped = append(slices.Grow(s.garbage.Dropped, len(shards)-i), shard)
		}
	}
}

// Judge gives rule 5's verdicts, from one applied state. A lease's ID is the index that opened it, so one
// at or below the applied index that is not open has ended, and nothing written under it can enter again.
func Judge(rows *tables.Reader, h *pb.Header, names []byte) ([]pb.Verdict, error) {
	if len(names)%block.ShardNameBytes != 0 || len(names) > MaxJudged*block.ShardNameBytes {
		return nil, errs.New(errs.Invalid, "a verdict is given on at most %d whole names", MaxJudged)
	}
	verdicts := make([]pb.Verdict, 0, len(names)/block.ShardNameBytes)
	shards, previousCopies := &shardFinder{rows: rows}, previousCopyFinder{rows: rows, header: h}
	lease, ended := uint64(0), false
	for encoded := range slices.Chunk(names, block.ShardNameBytes) {
		name, _ := block.ParseShardName(encoded)
		if len(verdicts) == 0 || name.Lease != lease {
			lease, ended = name.Lease, name.Lease <= h.Applied && !schema.Marked(rows, schema.NumberKey(schema.Leases, name.Lease))
		}
		verdict := pb.Verdict_VERDICT_WAIT
		if ended {
			verdict = pb.Verdict_VERDICT_ERASE
			if row, _ := shards.find(name); row != nil || previousCopies.keeps(name) || schema.Quarantined(h, name.Lease) {
				verdict = pb.Verdict_VERDICT_KEEP
			}
		}
		verdicts = append(verdicts, verdict)
	}
	return verdicts, nil
}

// findShard returns the row that names a shard, and the shard within it, or nil.
func findShard(rows *tables.Reader, name block.ShardName) (*pb.Pack, *blockpb.Shard) {
	flat, place := (&shardFinder{rows: rows}).find(name)
	if flat == nil {
		return nil, nil
	}
	row := &pb.Pack{}
	if err := row.UnmarshalVT(flat.appendTo(nil)); err != nil {
		rows.Fail(err)
		return nil, nil
	}
	return row, namedShards(row).Shards[place]
}

// packNameOf returns the ID, of a pack or a replacement, that a shard is named by.
func packNameOf(name block.ShardName) PackName {
	return PackName{name.Lease, name.Writer, name.Serial / block.MaxSends}
}

// shardFinder reads the rows once for neighbouring shards of one ID. What it finds is good until the next call.
type shardFinder struct {
	rows *tables.Reader
	key  []byte
	// own is the pack with that ID, and host the pack which repair gave shards of that ID.
	own, host namingPack
	// sought says that the host has been looked for.
	sought bool
}

type namingPack struct {
	flatPack
	row    []byte
	shards []flatShard
}

func (f *shardFinder) read(p *namingPack, name PackName) (found bool) {
	f.key = name.appendTo(append(f.key[:0], schema.Packs))
	row, found := f.rows.Value(f.key)
	p.row = append(p.row[:0], row...)
	p.parse(f.rows, name, p.row)
	p.shards = p.appendShards(f.rows, p.shards[:0])
	return found
}

func (p *namingPack) placeOf(name block.ShardName) int {
	return slices.IndexFunc(p.shards, func(shard flatShard) bool { return shard.name() == name })
}

// find returns the row that names a shard, or nil, and which of its shards that is.
func (f *shardFinder) find(name block.ShardName) (*flatPack, int) {
	name.Namespace = 0
	id := packNameOf(name)
	if f.key == nil || id != f.own.name {
		f.read(&f.own, id)
		f.host.shards, f.sought = f.host.shards[:0], false
	}
	if place := f.own.placeOf(name); place >= 0 {
		return &f.own.flatPack, place
	}
	if !f.sought {
		f.seekHost(id)
	}
	if place := f.host.placeOf(name); place >= 0 {
		return &f.host.flatPack, place
	}
	return nil, -1
}

func (f *shardFinder) seekHost(id PackName) {
	f.key, f.sought = id.appendTo(append(f.key[:0], schema.Replacements)), true
	if row, found := f.rows.Value(f.key); found {
		var host blockpb.PackId
		f.rows.Fail(host.UnmarshalVT(row))
		if !f.read(&f.host, NameOf(&host)) {
			f.rows.Fail(errNoPackRow(NameOf(&host)))
		}
	}
}

// ShardsUnder yields the shards that were written under a lease as parts of new packs, and that rows name.
func ShardsUnder(rows *tables.Reader, lease uint64) iter.Seq[Shard] {
	return func(yield func(Shard) bool) {
		packs := rows.ScanPrefix(schema.NumberKey(schema.Packs, lease))
		defer packs.Close()
		var row flatPack
		for room := make([]flatShard, 0, usualShards); packs.Valid() && len(packs.Key()) > schema.PackIDBytes; packs.Next() {
			row.parse(rows, nameInKey(packs.Key()), packs.Value())
			for _, shard := range row.appendShards(rows, room) {
				if !shard.replaced && !yield(Shard{shard.name(), shard.node, shard.incarnation}) {
					return
				}
			}
		}
	}
}
