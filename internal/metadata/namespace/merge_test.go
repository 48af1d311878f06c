package namespace

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func (b slicingRig) smallStripes(beforeLease uint64) []*blockpb.Place {
	return b.ask(&pb.Query{Op: &pb.Query_Survey{Survey: &pb.Survey{SmallStripes: &pb.SmallStripes{BeforeLease: beforeLease}}}}).Places
}

// merge takes blocks from where a survey has seen them to one pack.
func (b slicingRig) merge(places []*blockpb.Place, nodes ...uint32) *blockpb.Pack {
	swap := &pb.Swap{Merges: true}
	var moved []*blockpb.Block
	for _, place := range places {
		moved, swap.From = append(moved, place.Block), append(swap.From, place.Pack.Id)
	}
	swap.Packs = []*blockpb.Pack{b.pack(moved, nodes...)}
	swap.Packs[0].Scheme.Data = uint32(len(nodes)) - swap.Packs[0].Scheme.Parity
	b.wantCode(b.apply(&pb.Command{Op: &pb.Command_Swap{Swap: swap}}).Error, "")
	b.audit()
	return swap.Packs[0]
}

func (b slicingRig) releaseAll() {
	for _, found := range b.previousCopies(true) {
		b.release(found)
	}
}

// newMergingRig has a and b in one stripe, and c and d in another, by the slices of their copies. The row of e names its stripe itself.
func newMergingRig(t *testing.T, atLevel uint32) slicingRig {
	b := newSlicingRig(t, atLevel)
	b.recode("a", "b")
	b.recode("c", "d")
	b.apply(b.request(nine(), put("e", "e")))
	b.releaseAll()
	return b
}

func TestMergingTouchesNoBlocksRowAndItsSlicesGoWithTheLastBlock(t *testing.T) {
	b := newMergingRig(t, level.Three)
	if young := b.smallStripes(b.lease); len(young) > 0 {
		t.Fatalf("%d blocks of a lease that is too young are to be merged", len(young))
	}
	before := b.table(schema.Blocks)
	merged := b.merge(b.smallStripes(b.lease+1), nine()...)
	if !maps.EqualFunc(before, b.table(schema.Blocks), bytes.Equal) {
		t.Error("the rows of blocks have changed")
	}
	if copies := b.previousCopies(false); len(copies) != 3 {
		t.Fatalf("%d stripes stay as previous copies", len(copies))
	}
	b.releaseAll()
	files := []string{"a", "b", "c", "d", "e"}
	for gone, file := range files {
		for offset := gone; offset < len(files); offset++ {
			b.wantAt(files[offset], merged, uint32(offset))
		}
		b.erase(file)
	}
	if left := b.table(schema.Packs); len(left) > 0 {
		t.Errorf("%d packs still have rows", len(left))
	}
}

func TestAMergeLeavesTheBlocksThatHaveDiedOrMovedSinceItsSurvey(t *testing.T) {
	b := newMergingRig(t, level.Three)
	surveyed := b.smallStripes(b.lease + 1)
	b.erase("a")
	b.apply(b.request(nine(), put("again", "c")))
	uploaded := b.packOf("again")
	merged := b.merge(surveyed, nine()...)
	b.wantAt("c", uploaded, 0)
	for file, offset := range map[string]uint32{"b": 1, "d": 3, "e": 4} {
		b.wantAt(file, merged, offset)
	}
	// An upload of equal bytes takes a merged block out of every slice on its way.
	b.apply(b.request(nine(), put("once more", "e")))
	b.wantAt("e", b.packOf("once more"), 0)
	b.audit()
}

func TestOnlyAMergeOfOneSchemeAtLevelThreeSlicesAStripe(t *testing.T) {
	for name, c := range map[string]struct {
		level uint32
		nodes []uint32
	}{"at level 2": {level.Two, nine()}, "into a narrower stripe": {level.Three, nine()[:8]}} {
		b := newMergingRig(t, c.level)
		before := b.table(schema.Blocks)
		merged := b.merge(slices.Concat(b.locate("", "a").Located.Places, b.locate("", "b").Located.Places), c.nodes...)
		b.wantAt("b", merged, 1)
		if maps.EqualFunc(before, b.table(schema.Blocks), bytes.Equal) {
			t.Errorf("%s, blocks have moved by slices", name)
		}
	}
}
