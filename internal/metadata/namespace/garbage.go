package namespace

import (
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
	// Packs have the shards that rows have ceased to name, after their leases had ended.
	Packs []*blockpb.Pack
	// Early packs have died, or failed to enter, under leases that may be open. They may yet enter.
	Early []*blockpb.Pack
	// Ended are leases that shards may have been written under.
	Ended []uint64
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
	var verdicts []pb.Verdict
	ended, shards, fallbacks := map[uint64]bool{}, shardFinder{rows: rows}, fallbackFinder{rows: rows, header: h}
	for encoded := range slices.Chunk(names, block.ShardNameBytes) {
		name, _ := block.ParseShardName(encoded)
		if _, known := ended[name.Lease]; !known {
			ended[name.Lease] = name.Lease <= h.Applied && !rows.Get(numberKey(tableLeases, name.Lease), &pb.Lease{})
		}
		verdict := pb.Verdict_VERDICT_WAIT
		if ended[name.Lease] {
			verdict = pb.Verdict_VERDICT_ERASE
			if row, _ := shards.find(name); row != nil || fallbacks.keeps(name) {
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

// idOf returns the ID, of a pack or a replacement, that a shard is named by.
func idOf(name block.ShardName) *blockpb.PackId {
	return &blockpb.PackId{Lease: name.Lease, Writer: name.Writer, Number: name.Serial / block.MaxSends}
}

// shardFinder reads the rows once for neighbouring shards of one ID.
type shardFinder struct {
	rows *tables.Reader
	id   *blockpb.PackId
	// own is the row of the pack with that ID, and host that of the pack which repair gave shards of that ID.
	own, host *pb.Pack
}

func (f *shardFinder) find(name block.ShardName) (*pb.Pack, *blockpb.Shard) {
	if id := idOf(name); f.id == nil || !samePack(id, f.id) {
		f.id, f.own, f.host = id, &pb.Pack{}, nil
		f.rows.Get(packKey(id), f.own)
	}
	if place := placeOf(f.own.Pack, name); place >= 0 {
		return f.own, f.own.Pack.Shards[place]
	}
	if f.host == nil {
		f.host = &pb.Pack{}
		if host := (&blockpb.PackId{}); f.rows.Get(idKey(tableReplacements, f.id), host) {
			f.host = readPack(f.rows, host)
		}
	}
	if place := placeOf(f.host.Pack, name); place >= 0 {
		return f.host, f.host.Pack.Shards[place]
	}
	return nil, nil
}

// PacksUnder yields the packs that were written under a lease, and have rows.
func PacksUnder(rows *tables.Reader, lease uint64) iter.Seq[*blockpb.Pack] {
	return func(yield func(*blockpb.Pack) bool) {
		packs := rows.ScanPrefix(numberKey(tablePacks, lease))
		defer packs.Close()
		for ; packs.Valid(); packs.Next() {
			row := &pb.Pack{}
			if packs.Read(row); !yield(row.Pack) {
				return
			}
		}
	}
}
