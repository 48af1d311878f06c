package namespace

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestFromLevelOneAPackButNoBlockMayExceedTheBlockSize(t *testing.T) {
	t.Parallel()
	const blockBytes = 32 << 10
	for _, c := range []struct {
		level, blocks, size uint32
		fits                bool
	}{
		{level.Zero, 2, blockBytes / 2, true},
		{level.Zero, 3, blockBytes / 2, false},
		{level.One, 2 * block.LargeBytes / blockBytes, blockBytes / 2, true},
		{level.One, 2*block.LargeBytes/blockBytes + 1, blockBytes / 2, false},
		{level.One, 1, blockBytes + 1, false},
	} {
		s := step{Machine: &Machine{header: &pb.Header{Level: c.level, Settings: &varvepb.Settings{BlockSize: new(uint32(blockBytes))}}}}
		if s.fits(&blockpb.Pack{Size: c.blocks * c.size, Blocks: slices.Repeat([]*blockpb.Block{{Size: c.size}}, int(c.blocks))}) != c.fits {
			t.Errorf("wrong for %+v", c)
		}
	}
}
