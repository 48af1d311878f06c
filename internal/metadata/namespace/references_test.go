package namespace

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace/blocks"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestPagesOfReferencesMissNoPackWithinAFileOrBetweenChanges(t *testing.T) {
	b := newRig(t)
	const perFile = blocks.MaxPagePacks*2/3 + 1
	paths := []string{"a/1", "a/2", "a/3", "b"}
	ref := b.apply(&pb.Command{Op: &pb.Command_Begin{Begin: &pb.Begin{LifeMs: 3600_000}}}).Outcome.Transaction
	for _, path := range paths {
		commit := &pb.Commit{Changes: []*pb.Change{put(path)}, Transaction: ref}
		for i := range perFile {
			blocks := put("", fmt.Sprint(path, " ", i)).Blocks
			commit.Changes[0].Blocks, commit.Packs = append(commit.Changes[0].Blocks, blocks...), append(commit.Packs, b.pack(blocks, three()...))
		}
		b.wantVersion(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Commit{Commit: commit}}), 0)
	}
	folder := cp("a/", "c/", false)
	folder.Change.Recursive = true
	for _, asked := range []*pb.ListReferences{
		{Of: pb.ListReferences_OF_ALL},
		{Transaction: ref, Of: pb.ListReferences_OF_INTENTS},
		{Transaction: ref, Changes: []*pb.Change{cp("b", "d", false), cp("absent", "e", false), folder}},
	} {
		var packs []*blockpb.Pack
		for page := (&pb.References{More: true}); page.More; {
			page = b.ask(&pb.Query{Op: &pb.Query_ListReferences{ListReferences: asked}}).References
			asked.Changes, asked.From, asked.FromBlock, asked.FromPack = asked.Changes[page.ChangesDone:], page.From, page.FromBlock, page.FromPack
			if packs = append(packs, page.Packs...); len(page.Packs) > blocks.MaxPagePacks {
				t.Fatalf("a page has %d packs", len(page.Packs))
			}
		}
		distinct := map[blocks.PackName]bool{}
		for _, pack := range packs {
			distinct[blocks.NameOf(pack.Id)] = true
		}
		if want := perFile * len(paths); len(packs) != want || len(distinct) != want {
			t.Errorf("%v: %d packs are listed, %d of them distinct, want %d", asked.Of, len(packs), len(distinct), want)
		}
	}
}
