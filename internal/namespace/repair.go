package namespace

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tidewater-imaging/varve/internal/block"
	"github.com/tidewater-imaging/varve/internal/errs"
	"github.com/tidewater-imaging/varve/internal/tables"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Bounds on one entry.
const (
	MaxGrafts   = 1000
	MaxReported = 1000
)

// repair replaces single shards, where a swap would move every block. Packs keep their IDs, so no block's row changes.
func (s step) repair(repair *pb.Repair) *pb.Result {
	if len(repair.GetGrafts()) > MaxGrafts {
		return failed(errs.New(errs.Invalid, "one entry holds at most %d grafts", MaxGrafts))
	}
	result := &pb.Result{RefusedGrafts: make([]string, len(repair.GetGrafts()))}
	for i, graft := range repair.GetGrafts() {
		if err := s.graft(graft); err != nil {
			result.RefusedGrafts[i] = err.Error()
		}
	}
	return result
}

// graft is the gate and the compare-and-swap of rule 6. A late copy of it finds nothing to replace.
func (s step) graft(graft *pb.Graft) error {
	if !wellFormedGraft(graft) {
		return errors.New("the graft is malformed")
	}
	row := &pb.Pack{}
	if !s.rows.Get(packKey(graft.Pack), row) {
		return errors.New("the pack is gone")
	}
	pack, id := row.Pack, graft.New[0].Graft
	before, after := pack.Shards, slices.Clone(pack.Shards)
	places := make([]int, len(graft.Old))
	for i, old := range graft.Old {
		if places[i] = placeOf(pack, block.NameOf(0, pack, old)); places[i] < 0 || after[places[i]] != before[places[i]] {
			return errors.New("a shard has been replaced already")
		}
		after[places[i]] = graft.New[i]
	}
	bytes := uint64(block.ShardBytes(pack.Scheme, int(pack.Size)) * len(places))
	if err := s.checkLease(id, bytes); err != nil {
		return err
	}
	if s.rows.Get(idKey(tableGrafts, id), &blockpb.PackId{}) {
		return errors.New("a graft's name has been used before")
	}
	others := slices.DeleteFunc(slices.Clone(after), func(shard *blockpb.Shard) bool { return slices.Contains(graft.New, shard) })
	for _, shard := range graft.New {
		if err := s.stores.checkReceipt(shard, others, block.ZoneLimit(pack.Scheme, s.stores.byZone)); err != nil {
			return err
		}
		others = append(others, shard)
	}

	s.spend(id.Lease, bytes)
	pack.Shards = after
	s.batch.Put(packKey(pack.Id), row)
	s.batch.Put(idKey(tableGrafts, id), pack.Id)
	s.unname(pack.Id, slices.DeleteFunc(before, func(shard *blockpb.Shard) bool { return slices.Contains(after, shard) }), after)
	s.resumeLanding(pack.Id)
	return nil
}

func wellFormedGraft(graft *pb.Graft) bool {
	if graft.GetPack() == nil || len(graft.New) == 0 || len(graft.New) != len(graft.Old) || len(graft.New) > block.MaxWidth {
		return false
	}
	for _, shard := range graft.New {
		if shard.GetGraft() == nil || !samePack(shard.Graft, graft.New[0].Graft) || shard.Faulty {
			return false
		}
	}
	return wellNamed(graft.New[0].Graft, graft.New)
}

// unname follows a pack's row ceasing to name some shards, while it keeps others.
func (s step) unname(id *blockpb.PackId, dropped, kept []*blockpb.Shard) {
	if slices.ContainsFunc(dropped, faulty) && !slices.ContainsFunc(kept, faulty) {
		s.batch.Delete(idKey(tableFaulty, id))
		s.header.FaultyPacks--
	}
	garbage := &blockpb.Pack{Id: id}
	for _, shard := range dropped {
		sibling := func(other *blockpb.Shard) bool { return other.Graft != nil && samePack(other.Graft, shard.Graft) }
		if shard.Graft != nil && !slices.ContainsFunc(kept, sibling) {
			s.batch.Delete(idKey(tableGrafts, shard.Graft))
		}
		if s.leases.open[cmp.Or(shard.Graft, id).Lease] == nil {
			garbage.Shards = append(garbage.Shards, shard)
		}
	}
	if len(garbage.Shards) > 0 {
		s.garbage = append(s.garbage, garbage)
	}
}

func faulty(shard *blockpb.Shard) bool { return shard.Faulty }

// placeOf returns which of a pack's shards has a name, whatever namespace that says, or -1.
func placeOf(pack *blockpb.Pack, name block.ShardName) int {
	return slices.IndexFunc(pack.GetShards(), func(shard *blockpb.Shard) bool { return block.NameOf(name.Namespace, pack, shard) == name })
}

// findShard returns the row that names a shard, and the shard within it, or nil.
func findShard(rows *tables.Reader, name block.ShardName) (*pb.Pack, *blockpb.Shard) {
	id := &blockpb.PackId{Lease: name.Lease, Writer: name.Writer, Number: name.Serial / block.MaxSends}
	row, host := &pb.Pack{}, &blockpb.PackId{}
	if rows.Get(packKey(id), row); placeOf(row.Pack, name) < 0 && rows.Get(idKey(tableGrafts, id), host) {
		row = readPack(rows, host)
	}
	if place := placeOf(row.Pack, name); place >= 0 {
		return row, row.Pack.Shards[place]
	}
	return nil, nil
}

// report marks shards as faulty. The word of anyone will do, since a false one only costs a repair.
func (s step) report(names []byte) *pb.Result {
	if len(names)%block.ShardNameBytes != 0 || len(names) > MaxReported*block.ShardNameBytes {
		return failed(errs.New(errs.Invalid, "a report holds at most %d whole names", MaxReported))
	}
	for encoded := range slices.Chunk(names, block.ShardNameBytes) {
		name, _ := block.ParseShardName(encoded)
		row, shard := findShard(s.rows, name)
		if row == nil || s.stores.lost(shard) {
			continue
		}
		if !slices.ContainsFunc(row.Pack.Shards, faulty) {
			s.batch.Put(idKey(tableFaulty, row.Pack.Id), &pb.Mark{})
			s.header.FaultyPacks++
		}
		shard.Faulty = true
		s.batch.Put(packKey(row.Pack.Id), row)
		s.recheckLanding()
	}
	return &pb.Result{}
}

// mended takes a planner's word only if no news has come since. The gate lets no pack in that is in need already.
func (s step) mended(mended *pb.Mended) *pb.Result {
	if mended.GetTroubleIndex() == s.header.TroubleIndex {
		s.header.MendedIndex = s.header.TroubleIndex
	}
	return &pb.Result{}
}

func (s step) checked(checked *pb.Checked) *pb.Result {
	for _, roster := range checked.GetStores() {
		if store := s.stores.byNode[roster.GetNode()]; store != nil && roster.Final && store.CrashIndex == roster.CrashIndex {
			store.CrashIndex = 0
			s.putStore(store)
		}
	}
	s.stores.count()
	return &pb.Result{}
}
