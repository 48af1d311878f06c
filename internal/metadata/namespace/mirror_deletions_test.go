package namespace

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func (b mirrorRig) skipTo(source *rig, version uint64) {
	b.t.Helper()
	staging := b.open()
	for request := (&varvepb.FeedRequest{After: b.machine.header.Head, SkipTo: fmt.Sprint("v", version)}); ; {
		part := source.feed(request)[0]
		b.wantCode(b.part(staging, part, part.From, part.Next).Error, "")
		if request.From = part.Next; part.Next == "" {
			break
		}
	}
	b.publish(staging)
	b.finishLargeWork()
}

// skipAll brings the snapshot "paper" and the head of a source that keeps nothing else.
func (b mirrorRig) skipAll(source *rig) {
	paper := source.locate("paper", "old/a").Located.GetAt()
	b.skipTo(source, paper)
	b.step(&varvepb.ImportRequest{Step: &varvepb.ImportRequest_Snapshots{Snapshots: &varvepb.ImportSnapshots{Snapshots: []*varvepb.Snapshot{{Name: "paper", Version: paper}}}}})
	b.skipTo(source, source.machine.header.Head)
}

func (b *rig) deletionPages(upTo uint64) (pages []*varvepb.Deletions) {
	for request := (&varvepb.FeedRequest{DeletionsUpTo: upTo}); len(pages) == 0 || request.DeletionsFrom != nil; {
		page := b.ask(&pb.Query{Op: &pb.Query_Feed{Feed: request}}).Feed.Deletions
		pages, request.DeletionsFrom = append(pages, page), page.Next
	}
	return pages
}

func (b mirrorRig) takeDeletions(page *varvepb.Deletions) *errs.Error {
	return b.step(&varvepb.ImportRequest{Step: &varvepb.ImportRequest_Deletions{Deletions: page}}).Error
}

func (b mirrorRig) finish() {
	b.t.Helper()
	b.wantCode(b.finishAt(b.machine.header.Head).Error, "")
	b.expireAll()
}

func TestAMirrorMergesAndLogsAsItsSourceDoesThoughVersionsHaveExpired(t *testing.T) {
	paths := []string{"a", "b", "d/a", "d/b", "d/e/a", "old/c", "old/b"}
	for seed := range uint64(30) {
		random, source, b := rand.New(rand.NewPCG(seed, 0)), newRig(t), newMirrorRig(t)
		source.cite()
		for range 12 {
			if path := paths[random.IntN(len(paths))]; source.commit(del(path)).Error != nil {
				source.commit(put(path))
			}
		}
		source.expireAll()
		b.skipAll(source)
		for _, page := range source.deletionPages(b.machine.header.Oldest) {
			b.wantCode(b.takeDeletions(page), "")
		}
		b.wantRecount(t)
		b.finish()
		for _, path := range append(paths, "d/", "old/") {
			log := &pb.Query{Op: &pb.Query_Log{Log: &pb.Log{Path: path}}}
			if got, want := b.ask(log).Log, source.ask(log).Log; !proto.Equal(got, want) {
				t.Fatalf("seed %d: the log of %s is %v, want %v", seed, path, got, want)
			}
		}
		for _, path := range paths {
			got, want := b.mergeBranch(b.branchAt("paper", put(path)), ""), source.mergeBranch(source.branchAt("paper", put(path)), "")
			if got.GetCode() != want.GetCode() {
				t.Fatalf("seed %d: a merge of %s gives %v, want %v", seed, path, got, want)
			}
		}
	}
}

func TestAMirrorThatLacksAnyPageOfDeletionsDoubtsWhatItCannotKnow(t *testing.T) {
	source, b := newRig(t), newMirrorRig(t)
	source.cite()
	var puts []*pb.Change
	for i := range 2 * schema.MaxPieceChanges {
		puts = append(puts, put(fmt.Sprint("d/", i)))
	}
	source.commit(puts[:schema.MaxPieceChanges]...)
	source.commit(puts[schema.MaxPieceChanges:]...)
	source.commit(put("last"))
	for some := range slices.Chunk(puts, 100) {
		for _, change := range some {
			change.Change.Op = del("").Change.Op
		}
		source.wantCode(source.commit(some...).Error, "")
	}
	source.comeAndGo()
	b.skipAll(source)
	pages := source.deletionPages(b.machine.header.Oldest)
	b.wantCode(b.takeDeletions(pages[len(pages)-1]), errs.Conflict)
	b.wantCode(b.takeDeletions(source.deletionPages(b.machine.header.Oldest - 1)[0]), errs.Conflict)
	b.wantCode(b.takeDeletions(&varvepb.Deletions{Listed: []*varvepb.Deletion{{Path: "a\x00"}}}), errs.Invalid)
	b.wantCode(b.takeDeletions(pages[0]), "")
	b.finish()
	b.wantLost(b.mergeBranch(b.branchAt("paper", put("d/0")), ""), cameFirst, "d/0")
	b.wantLost(b.mergeBranch(b.branchAt("paper", put("d/999")), ""), inDoubt, "d/999")
}

func TestAMirrorDoubtsWhatItsSourceDoes(t *testing.T) {
	for _, last := range []string{"jobs/3/a", "other/a"} {
		source, b := newRig(t), newMirrorRig(t)
		source.machine.maxTombstones = 50
		source.cite()
		source.comeAndGo(append(slices.Repeat([]string{"lock"}, 50), "tmp/a", "jobs/1/a", last)...)
		b.skipAll(source)
		for _, page := range source.deletionPages(b.machine.header.Oldest) {
			b.wantCode(b.takeDeletions(page), "")
		}
		b.finish()
		doubted := []string{"jobs/2/a", "tmp/b"}
		if last == "other/a" {
			doubted = []string{"jobs/2/a", "new", "tmp/b"}
		}
		b.wantLost(b.mergeBranch(b.branchAt("paper", put("jobs/2/a"), put("new"), put("tmp/b")), ""), inDoubt, doubted...)
	}
}
