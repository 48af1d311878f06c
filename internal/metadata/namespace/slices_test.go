package namespace

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/upkeep/audit"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// slicingRig keeps no history, and has one pack of copies with the files a to d, whose names are their contents.
type slicingRig struct {
	*rig
	copies *blockpb.Pack
}

func newSlicingRig(t *testing.T, atLevel uint32) slicingRig {
	b := rigAt(t, openTables(t), 7, &varvepb.Settings{KeepVersions: new(uint64(1))}, atLevel)
	b.commit(put("a", "a"), put("b", "b"), put("c", "c"), put("d", "d"))
	return slicingRig{b, b.packOf("a")}
}

// recode brings a stripe with some files of the copies.
func (b slicingRig) recode(files ...string) *blockpb.Pack {
	stripe := b.pack(put("", files...).Blocks, nine()...)
	swap := &pb.Swap{Packs: []*blockpb.Pack{stripe}, From: slices.Repeat([]*blockpb.PackId{b.copies.Id}, len(files))}
	b.wantCode(b.apply(&pb.Command{Op: &pb.Command_Swap{Swap: swap}}).Error, "")
	b.audit()
	return stripe
}

func (b slicingRig) erase(file string) {
	b.commit(del(file))
	b.apply(advancing())
	b.audit()
}

func (b slicingRig) audit() {
	b.t.Helper()
	rows := b.db.View(b.group)
	defer rows.Close()
	if faults := audit.Recount(context.Background(), rows); len(faults) > 0 {
		b.t.Fatalf("the audit finds %q", faults)
	}
}

func (b slicingRig) table(table byte) map[string][]byte {
	rows := b.db.View(b.group)
	defer rows.Close()
	all := rawRows(rows)
	maps.DeleteFunc(all, func(key string, _ []byte) bool { return key[0] != table })
	return all
}

func (b slicingRig) wantAt(file string, pack *blockpb.Pack, offset uint32) {
	b.t.Helper()
	if got := b.locate("", file).Located.Places[0]; !alike(got.Pack, blocks.WithoutBlocks(pack)) || got.Offset != offset {
		b.t.Fatalf("%s lies at %v, want offset %d of %v", file, got, offset, pack.Id)
	}
}

func (b slicingRig) previousCopies(brief bool) []*pb.PreviousCopies_Found {
	return b.ask(&pb.Query{Op: &pb.Query_Survey{Survey: &pb.Survey{PreviousCopies: []byte{}, Brief: brief, MostBytes: 1 << 20}}}).PreviousCopies.Found
}

func (b slicingRig) release(found *pb.PreviousCopies_Found) {
	b.wantCode(b.apply(&pb.Command{Op: &pb.Command_ReleaseCopies{ReleaseCopies: &pb.ReleaseCopies{Keys: [][]byte{found.Key}}}}).Error, "")
	b.audit()
}

func (b slicingRig) wantCopiesJudged(want pb.Verdict) {
	b.t.Helper()
	got := b.ask(&pb.Query{Op: &pb.Query_Judge{Judge: &pb.Judge{Names: shardNames(b.copies)}}}).Verdicts
	if !slices.Equal(got, slices.Repeat([]pb.Verdict{want}, 3)) {
		b.t.Fatalf("the copies are judged %v, want %v", got, want)
	}
}

func TestRecodingChangesNoBlocksRowAndItsSlicesGoWithTheirLastBlock(t *testing.T) {
	b := newSlicingRig(t, level.One)
	before := b.table(schema.Blocks)
	second := b.recode("c", "d")
	b.wantAt("b", b.copies, 1)
	first := b.recode("a", "b")
	if !maps.EqualFunc(before, b.table(schema.Blocks), bytes.Equal) {
		t.Fatal("the rows of blocks have changed")
	}
	b.commit(cp("d", "copy", false))
	b.wantAt("b", first, 1)
	b.wantAt("c", second, 0)
	for _, found := range b.previousCopies(true) {
		b.release(found)
	}
	for _, file := range []string{"a", "b", "c", "d"} {
		b.erase(file)
		b.wantAt("copy", second, 1)
	}
	if b.erase("copy"); len(b.table(schema.Packs)) > 0 {
		t.Fatalf("rows of packs remain: %q", b.table(schema.Packs))
	}
}

// The blocks are of one size, so sums alone would not tell the living from the dead.
func TestASwapTakesNoBlockThatHasDiedOrMovedSinceItWasRead(t *testing.T) {
	for _, read := range [][]string{{"a", "b", "c", "d"}, {"a", "b", "c"}, {"a", "c", "d"}, {"a", "b"}, {"a", "a", "c"}} {
		for _, dies := range []bool{true, false} {
			b := newSlicingRig(t, level.One)
			if dies {
				b.erase("b")
			}
			b.commit(put("again", "b"))
			upload, stripe := b.packOf("again"), b.recode(read...)
			b.recode(read...)
			b.wantAt("again", upload, 0)
			for offset, file := range map[uint32]string{0: "a", 2: "c", 3: "d"} {
				if i := slices.Index(read, file); i >= 0 {
					b.wantAt(file, stripe, uint32(i))
				} else {
					b.wantAt(file, b.copies, offset)
				}
			}
		}
	}
}

func TestAnUploadOfEqualBytesTakesOverFromASlice(t *testing.T) {
	b := newSlicingRig(t, level.One)
	stripe, upload := b.recode("a", "b", "c", "d"), b.request(nine(), put("again", "c"))
	b.apply(upload)
	b.audit()
	b.wantAt("c", upload.GetCommit().Packs[0], 0)
	if was := b.previousCopies(false)[1].Places[0]; !alike(was.Pack, blocks.WithoutBlocks(stripe)) || was.Offset != 2 {
		t.Fatalf("its previous copy is %v", was)
	}
}

func TestCopiesStayUntilEachEntryThatTookFromThemHasReleasedThemWhateverItsLevel(t *testing.T) {
	for _, firstLevel := range []uint32{level.Zero, level.One} {
		for first := range 2 {
			for _, brief := range []bool{true, false} {
				b := newSlicingRig(t, firstLevel)
				b.recode("a", "b")
				b.level = level.One
				b.recode("c", "d")
				b.endLease(b.lease, nil)
				found := b.previousCopies(brief)
				for range 2 {
					b.release(found[first])
					b.wantCopiesJudged(pb.Verdict_VERDICT_KEEP)
				}
				b.release(found[1-first])
				b.wantCopiesJudged(pb.Verdict_VERDICT_ERASE)
				if dropped := b.machine.TakeGarbage().Dropped; len(dropped) != 3 {
					t.Fatalf("the garbage is %v", dropped)
				}
			}
		}
	}
}

func TestBlocksThatAreSortedByKindAreStillSlicedEachOnce(t *testing.T) {
	b := newSlicingRig(t, level.One)
	before := b.table(schema.Blocks)
	stripe := b.recode("b", "d", "a", "c")
	for offset, file := range []string{"b", "d", "a", "c"} {
		b.wantAt(file, stripe, uint32(offset))
	}
	if !maps.EqualFunc(before, b.table(schema.Blocks), bytes.Equal) {
		t.Error("the rows of the blocks have changed")
	}
	b = newSlicingRig(t, level.One)
	stripe = b.recode("b", "a", "b")
	b.wantAt("b", stripe, 0)
	b.wantAt("c", b.copies, 2)
}

func TestASurveySaysWhichBlocksCameInThePlaceOfOthers(t *testing.T) {
	b := newSlicingRig(t, level.One)
	b.recode("a", "b", "c", "d")
	b.commit(put("a", "again"), put("e", "new"))
	places := b.ask(&pb.Query{Op: &pb.Query_Survey{Survey: &pb.Survey{Recodable: &pb.Recodable{BeforeMs: schema.Never}, MostBytes: 1 << 20}}}).Places
	if len(places) != 2 || !places[0].Block.Overwrites || places[1].Block.Overwrites {
		t.Errorf("the survey has %v", places)
	}
}
