package namespace

import (
	"cmp"
	"encoding/hex"
	"maps"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A block that the source has lost is lost in the mirror too. It gets a pack whose shards were never written, and are all marked
// as missing. So it is read, listed, counted and healed as any lost block is. Only an import may name it in spite of that.

// neverStored knows such a pack by its number, since a writer counts from 1.
func neverStored(h *pb.Header, id *blockpb.PackId) bool {
	return h.Mirror != nil && id.GetNumber() == 0
}

// lostAtSource takes a block's row, which may be nil.
func lostAtSource(h *pb.Header, row *pb.Block, b *blockpb.Block) bool {
	return row != nil && neverStored(h, row.Pack) && row.Size == b.Size
}

// importLost leaves a block that the mirror has as it is, and only holds it.
func (s step) importLost(lost *varvepb.ImportLost) *pb.Result {
	blocks, malformed := lostBlocks(lost, s.Header.Settings)
	lease, err := s.use(lost.GetTransaction())
	if err = cmp.Or(malformed, err); err != nil {
		return apply.Failed(err)
	}
	shards := s.missingCopies()
	if len(shards) == 0 {
		return apply.Failed(errs.New(errs.Unavailable, "the mirror knows of no store yet; nothing was applied"))
	}
	for i, b := range blocks {
		if s.blocks.get(s.Rows, b.Sha256) == nil {
			// This entry opens no lease, so no shard has a name with its index.
			pack := &blockpb.Pack{
				Id: &blockpb.PackId{Lease: s.Index, Writer: uint64(i)}, Scheme: &block.Scheme{Data: 1, Parity: uint32(len(shards) - 1)},
				Size: b.Size, Shards: shards, Blocks: []*blockpb.Block{b},
			}
			s.point(b, pack, 0)
			s.addPack(pack, b.Size, false)
			s.Header.FaultyPacks++
		}
		if key := schema.NumberTextKey(schema.Holds, lease.Id, b.Sha256); !schema.Marked(s.Rows, key) {
			s.Batch.Put(key, &pb.Mark{})
			s.changeBlock(b.Sha256).References++
		}
	}
	return apply.Succeeded(s.Header.Head)
}

func lostBlocks(lost *varvepb.ImportLost, settings *varvepb.Settings) (blocks []*blockpb.Block, _ error) {
	for i, public := range lost.GetBlocks() {
		hash, err := hex.DecodeString(public.GetSha256())
		b := &blockpb.Block{Sha256: hash, Size: uint32(public.GetSize())}
		if err != nil || malformed(b) || public.Size > uint64(settings.GetBlockSize()) || i == MaxPieceChanges {
			return nil, errs.New(errs.Invalid, "a lost block is malformed, or there are over %d", MaxPieceChanges)
		}
		blocks = append(blocks, b)
	}
	return blocks, nil
}

// missingCopies returns as many as the settings ask, if there are stores enough, so that the pack is not also taken for a weak one.
func (s step) missingCopies() (shards []*blockpb.Shard) {
	copies := 1 + int(s.policy().MostParity())
	for _, node := range slices.Sorted(maps.Keys(s.stores.byNode)) {
		if store := s.stores.byNode[node]; staying(store) && !store.Down && len(shards) < copies {
			shards = append(shards, &blockpb.Shard{Node: node, Incarnation: store.Incarnation, Send: uint32(len(shards)), Faulty: true})
		}
	}
	return shards
}
