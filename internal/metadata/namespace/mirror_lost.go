package namespace

import (
	"cmp"
	"encoding/hex"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A block that the source has lost is lost in the mirror too. It gets a pack whose shards were never written, and are all marked
// as missing. So it is read, listed, counted and healed as any lost block is. Only an import may name it in spite of that.

// importLost leaves a block that the mirror has as it is, and only holds it.
func (s step) importLost(lost *varvepb.ImportLost) *pb.Result {
	lostBlocks, invalid := parseLost(lost, s.Header.Settings)
	lease, err := s.use(lost.GetTransaction())
	err = cmp.Or(invalid, err)
	if err != nil {
		return apply.Failed(err)
	}
	shards := s.blocks.MissingCopies()
	if len(shards) == 0 {
		return apply.Failed(errs.New(errs.Unavailable, "the mirror knows of no store yet; nothing was applied"))
	}
	for i, b := range lostBlocks {
		s.blocks.AddLost(b, uint64(i), shards)
		if key := schema.NumberTextKey(schema.Holds, lease.Id, b.Sha256); !schema.Marked(s.Rows, key) {
			s.Batch.Put(key, &pb.Mark{})
			s.blocks.ReferenceBlock(b.Sha256)
		}
	}
	return apply.Succeeded(s.Header.Head)
}

func parseLost(lost *varvepb.ImportLost, settings *varvepb.Settings) (parsed []*blockpb.Block, _ error) {
	for i, public := range lost.GetBlocks() {
		hash, err := hex.DecodeString(public.GetSha256())
		b := &blockpb.Block{Sha256: hash, Size: uint32(public.GetSize())}
		if err != nil || blocks.Malformed(b) || public.Size > uint64(settings.GetBlockSize()) || i == schema.MaxPieceChanges {
			return nil, errs.New(errs.Invalid, "a lost block is malformed, or there are over %d", schema.MaxPieceChanges)
		}
		parsed = append(parsed, b)
	}
	return parsed, nil
}
