package namespace

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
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

func shardOf(id *blockpb.PackId, shard *blockpb.Shard) Shard {
	return Shard{block.NameShard(0, cmp.Or(shard.GetReplacement(), id), shard.GetSend()), shard.GetNode(), shard.GetIncarnation()}
}

func appendShards(to []Shard, id *blockpb.PackId, shards []*blockpb.Shard) []Shard {
	for _, shard := range shards {
		to = append(to, shardOf(id, shard))
	}
	return to
}

func (g *Garbage) addEarly(packs ...*blockpb.Pack) {
	for _, pack := range packs {
		g.Early = appendShards(g.Early, pack.GetId(), pack.GetShards())
	}
}

// TakeGarbage returns what has been let go since the last call.
func (m *Machine) TakeGarbage() Garbage {
	garbage := m.garbage
	m.garbage = Garbage{}
	return garbage
}

// judge gives rule 5's verdicts, from one applied state. A lease's ID is the index that opened it, so one
// at or below the applied index that is not open has ended, and nothing written under it can enter again.
func judge(rows *tables.Reader, h *pb.Header, names []byte) ([]pb.Verdict, error) {
	if len(names)%block.ShardNameBytes != 0 || len(names) > MaxJudged*block.ShardNameBytes {
		return nil, errs.New(errs.Invalid, "a verdict is given on at most %d whole names", MaxJudged)
	}
	verdicts := make([]pb.Verdict, 0, len(names)/block.ShardNameBytes)
	ended, shards, fallbacks := map[uint64]bool{}, &shardFinder{rows: rows}, fallbackFinder{rows: rows, header: h}
	for encoded := range slices.Chunk(names, block.ShardNameBytes) {
		name, _ := block.ParseShardName(encoded)
		if _, known := ended[name.Lease]; !known {
			ended[name.Lease] = name.Lease <= h.Applied && !rows.Get(numberKey(tableLeases, name.Lease), &pb.Lease{})
		}
		verdict := pb.Verdict_VERDICT_WAIT
		if ended[name.Lease] {
			verdict = pb.Verdict_VERDICT_ERASE
			if row, _ := shards.find(name); row != nil || fallbacks.keeps(name) || quarantined(h, name.Lease) {
				verdict = pb.Verdict_VERDICT_KEEP
			}
		}
		verdicts = append(verdicts, verdict)
	}
	return verdicts, nil
}

// findShard returns the row that names a shard, and the shard within it, or nil.
func findShard(rows *tables.Reader, name block.ShardName) (*pb.Pack, *blockpb.Shard) {
	return (&shardFinder{rows: rows}).find(name)
}

// packNameOf returns the ID, of a pack or a replacement, that a shard is named by.
func packNameOf(name block.ShardName) packName {
	return packName{name.Lease, name.Writer, name.Serial / block.MaxSends}
}

// shardFinder reads the rows once for neighbouring shards of one ID. What it finds is good until the next call.
type shardFinder struct {
	rows *tables.Reader
	name packName
	key  []byte
	// own is the row of the pack with that ID, and host that of the pack which repair gave shards of that ID.
	own    packRoom
	host   *pb.Pack
	hostID blockpb.PackId
	// sought says that the host has been looked for.
	sought bool
}

func (f *shardFinder) find(name block.ShardName) (*pb.Pack, *blockpb.Shard) {
	if id := packNameOf(name); f.key == nil || id != f.name {
		f.name, f.key, f.own, f.host, f.sought = id, id.appendTo(append(f.key[:0], tablePacks)), packRoom{}, nil, false
		f.rows.Get(f.key, &f.own)
	}
	if place := placeOf(namedShards(&f.own.Pack), name); place >= 0 {
		return &f.own.Pack, namedShards(&f.own.Pack).Shards[place]
	}
	if !f.sought {
		if f.key[0], f.sought = tableReplacements, true; f.rows.Get(f.key, packName{}.into(&f.hostID)) {
			f.host = readPack(f.rows, &f.hostID)
		}
	}
	if place := placeOf(namedShards(f.host), name); place >= 0 {
		return f.host, namedShards(f.host).Shards[place]
	}
	return nil, nil
}

// PacksUnder yields the packs that were written under a lease, and whose shards have rows. Each is good until the next.
func PacksUnder(rows *tables.Reader, lease uint64) iter.Seq[*blockpb.Pack] {
	return func(yield func(*blockpb.Pack) bool) {
		packs := rows.ScanPrefix(numberKey(tablePacks, lease))
		defer packs.Close()
		for row := (&packRoom{}); packs.Valid(); packs.Next() {
			*row = packRoom{}
			if packs.Read(row); namedShards(&row.Pack) != nil && !yield(namedShards(&row.Pack)) {
				return
			}
		}
	}
}
