package blocks

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// SharedBytes counts those of a commit's distinct blocks that lie in its batch's packs. It is what packs of its own would have held.
func (s *Step) SharedBytes(commit *pb.Commit, shared []*blockpb.Pack) (bytes uint64) {
	var counted []block.Hash
	for _, change := range commit.Changes {
		for _, b := range change.Blocks {
			row := s.known.Get(s.Rows, b.Sha256)
			if row == nil || slices.Contains(counted, block.Hash(b.Sha256)) {
				continue
			}
			if slices.ContainsFunc(shared, func(pack *blockpb.Pack) bool { return SamePack(pack.Id, row.Pack) }) {
				counted, bytes = append(counted, block.Hash(b.Sha256)), bytes+uint64(b.Size)
			}
		}
	}
	return bytes
}
