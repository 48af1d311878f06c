package blocks

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Young stripes are small, so that they are quick to write and cheap to compact. But each shard costs a hard disk a seek whenever it is
// scrubbed or rebuilt. So those that have lived long are merged. Packs' IDs begin with their leases, which are log indexes, so their table
// is in the order of age, and no queue is kept (journal 417).

const (
	// A merged stripe is full with so many bytes, or with so many blocks, whose entry applies in some milliseconds.
	mergedBytes, mergedBlocks = 16 << 20, 8192
	// A page passes over so many rows at most, which takes about a millisecond.
	smallStripesPageWork = 4096
)

// fullMergeBytes leaves room for one more small stripe, within the largest pack and within upkeep's share of the room for staging.
func fullMergeBytes(settings *varvepb.Settings) uint64 {
	return min(mergedBytes, uint64(cmp.Or(settings.GetBlockSize(), block.MaxBytes))/2, settings.GetMaxStagedBytes()/8)
}

// FillsMerge reports whether some whole stripes are enough for a merged one. That is then not small, so no block is merged twice.
func FillsMerge(settings *varvepb.Settings, blocks int, bytes uint64) bool {
	return blocks >= mergedBlocks || bytes >= fullMergeBytes(settings)
}

func (s *surveyor) smallStripes(settings *varvepb.Settings) *pb.SmallStripesFound {
	found, stripe := &pb.SmallStripesFound{Settings: settings}, settings.GetStripe()
	from, end := schema.PackKey(s.SmallStripes.From), schema.PackKey(&blockpb.PackId{Lease: s.SmallStripes.BeforeLease})
	if stripe.GetData() <= 1 || slices.Compare(from, end) >= 0 {
		return found
	}
	s.takesWhole = true
	belowBytes := fullMergeBytes(settings) / 2
	packs := s.rows.Scan(from, end)
	defer packs.Close()
	var row flatPack
	for first := true; packs.Valid(); packs.Next() {
		name := nameInKey(packs.Key())
		if !first && (len(s.places) >= maxSurveyed || s.rows.Work() > smallStripesPageWork) {
			found.Next = name.Into(&blockpb.PackId{})
			break
		}
		first = false
		row.parse(s.rows, name, packs.Value())
		ofTheScheme := row.living() && row.data == stripe.Data && row.parity == stripe.Parity
		if ofTheScheme && uint64(row.size) < belowBytes && !row.facts().NeverStored {
			s.addSmallStripe(s.known.findPack(s.rows, name), settings)
		}
	}
	return found
}

// addSmallStripe leaves a large block its own pack.
func (s *surveyor) addSmallStripe(row *packRow, settings *varvepb.Settings) {
	listed := s.blocks(row)
	isLarge := func(b *blockpb.Block) bool { return block.IsLarge(settings, int(b.Size)) }
	if len(listed) < mergedBlocks/2 && !slices.ContainsFunc(listed, isLarge) {
		s.add(row, 0, math.MaxUint64)
	}
}
