package blocks

import (
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Bounds on one entry.
const (
	MaxReplacements = 1000
	MaxReported     = 1000
)

// Repair replaces single shards, where a swap would move every block. Packs keep their IDs, so no block's row changes.
func (s *Step) Repair(repair *pb.Repair) *pb.Result {
	if len(repair.GetReplacements()) > MaxReplacements {
		return apply.Failed(errs.New(errs.Invalid, "one entry holds at most %d replacements", MaxReplacements))
	}
	result := &pb.Result{RefusedReplacements: make([]string, len(repair.GetReplacements()))}
	for i, replacement := range repair.GetReplacements() {
		if err := s.replace(replacement); err != nil {
			result.RefusedReplacements[i] = err.Error()
		}
	}
	return result
}

// replace is the gate and the compare-and-swap of rule 6. A late copy of it finds nothing to replace.
func (s *Step) replace(replacement *pb.Replacement) error {
	if !wellFormedReplacement(replacement) {
		return errors.New("the replacement is malformed")
	}
	row := &pb.Pack{}
	s.Rows.Get(schema.PackKey(replacement.Pack), row)
	if row.Pack == nil {
		return errors.New("the pack is gone")
	}
	pack, id := row.Pack, replacement.New[0].Replacement
	before, after := pack.Shards, slices.Clone(pack.Shards)
	places := make([]int, len(replacement.Old))
	for i, old := range replacement.Old {
		places[i] = PlaceOf(pack, block.NameOf(0, pack, old))
		if places[i] < 0 || after[places[i]] != before[places[i]] {
			return errors.New("a shard has been replaced already")
		}
		after[places[i]] = replacement.New[i]
	}
	overtaken := replacement.SeenShards != 0 && replacement.SeenShards != ShardsDigest(pack)
	if overtaken && s.Header.Level >= level.Three {
		return errors.New("another shard has been replaced or reported meanwhile")
	}
	bytes := uint64(block.ShardBytes(pack.Scheme, int(pack.Size)) * len(places))
	if err := s.checkLease(id, bytes); err != nil {
		return err
	}
	if s.Rows.Get(schema.IDKey(schema.Replacements, id), &blockpb.PackId{}) {
		return errors.New("a replacement's name has been used before")
	}
	others := slices.DeleteFunc(slices.Clone(after), func(shard *blockpb.Shard) bool { return slices.Contains(replacement.New, shard) })
	for _, shard := range replacement.New {
		if err := s.stores.checkReceipt(shard, others, block.ZoneLimit(pack.Scheme, s.stores.ByZone)); err != nil {
			return err
		}
		others = append(others, shard)
	}

	s.leases.Spend(id.Lease, bytes, s.Header.LoggedMs)
	if slices.ContainsFunc(before, faulty) && !slices.ContainsFunc(after, faulty) {
		s.Header.FaultyPacks--
	}
	s.removeFromLayout(pack)
	pack.Shards = after
	s.addToLayout(pack)
	s.Batch.Put(schema.PackKey(pack.Id), row)
	s.Batch.Put(schema.IDKey(schema.Replacements, id), pack.Id)
	dropped := slices.DeleteFunc(before, func(shard *blockpb.Shard) bool { return slices.Contains(after, shard) })
	s.unname(flatten(nil, pack.Id, dropped), flatten(nil, pack.Id, after))
	s.resumeStagedCommit(pack.Id)
	return nil
}

// ShardsDigest changes whenever one of a pack's shards is replaced or reported. It is never 0.
func ShardsDigest(pack *blockpb.Pack) uint64 {
	var sound []byte
	for _, shard := range pack.Shards {
		if !shard.Faulty {
			sound = block.NameOf(0, pack, shard).Append(sound)
		}
	}
	return max(1, xxh3.Hash(sound))
}

func wellFormedReplacement(replacement *pb.Replacement) bool {
	if replacement.GetPack() == nil || len(replacement.New) == 0 || len(replacement.New) != len(replacement.Old) || len(replacement.New) > block.MaxWidth {
		return false
	}
	for _, shard := range replacement.New {
		if shard.GetReplacement() == nil || !SamePack(shard.Replacement, replacement.New[0].Replacement) || shard.Faulty {
			return false
		}
	}
	return wellNamed(replacement.New[0].Replacement, replacement.New)
}

func faulty(shard *blockpb.Shard) bool { return shard.Faulty }

// PlaceOf returns which of a pack's shards has a name, whatever namespace that says, or -1.
func PlaceOf(pack *blockpb.Pack, name block.ShardName) int {
	return slices.IndexFunc(pack.GetShards(), func(shard *blockpb.Shard) bool { return block.NameOf(name.Namespace, pack, shard) == name })
}

// Report marks shards as faulty. The word of anyone will do, since a false one only costs a repair.
func (s *Step) Report(names []byte) *pb.Result {
	if len(names)%block.ShardNameBytes != 0 || len(names) > MaxReported*block.ShardNameBytes {
		return apply.Failed(errs.New(errs.Invalid, "a report holds at most %d whole names", MaxReported))
	}
	for encoded := range slices.Chunk(names, block.ShardNameBytes) {
		name, _ := block.ParseShardName(encoded)
		row, shard := findShard(s.Rows, name)
		if row.GetPack() == nil || s.stores.lost(shard) {
			continue
		}
		if !slices.ContainsFunc(row.Pack.Shards, faulty) {
			s.Header.FaultyPacks++
		}
		s.removeFromLayout(row.Pack)
		shard.Faulty = true
		s.addToLayout(row.Pack)
		s.Batch.Put(schema.PackKey(row.Pack.Id), row)
		s.RecheckStagedCommit()
	}
	return &pb.Result{}
}

// Mended takes a planner's word only if no news has come since. The gate lets no pack in that is in need already.
func (s *Step) Mended(mended *pb.Mended) *pb.Result {
	if mended.GetTroubleIndex() == s.Header.TroubleIndex {
		s.Header.MendedIndex = s.Header.TroubleIndex
	}
	return &pb.Result{}
}

// Checked takes the word that stores which had crashed have been compared with the rows.
func (s *Step) Checked(checked *pb.Checked) *pb.Result {
	for _, inventory := range checked.GetStores() {
		if store := s.stores.ByNode[inventory.GetNode()]; store != nil && inventory.Final && store.CrashIndex == inventory.CrashIndex {
			store.CrashIndex = 0
			s.putStore(store)
		}
	}
	s.stores.count()
	return &pb.Result{}
}
