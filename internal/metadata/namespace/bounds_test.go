package namespace

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// longFiles have rows of about 380 KB each, and together nearly twice what an entry may write.
const longFiles, longBlocks = 150, MaxFileBlocks / 10

func putLong(path string, blocks int) *pb.Change {
	change := put(path, "x")
	change.Blocks = slices.Repeat(change.Blocks, blocks)
	return change
}

func putEmpty(path string) *pb.Change { return put(path) }

func forEachLong(change func(path string) *pb.Change) (changes []*pb.Change) {
	for i := range longFiles {
		changes = append(changes, change(fmt.Sprint("long/", i)))
	}
	return changes
}

func newRigWithLongFiles(t *testing.T) *rig {
	t.Parallel()
	b := newRig(t)
	b.wantVersion(b.commit(putLong("source", longBlocks)), 1)
	for _, change := range forEachLong(func(path string) *pb.Change { return cp("source", path, false) }) {
		b.wantCode(b.commit(change).Error, "")
	}
	return b
}

// applyBounded requires an entry to write no more than its bound, and one change.
func (b *rig) applyBounded(command *pb.Command) *pb.Result {
	b.t.Helper()
	batch := b.db.Batch(b.group)
	defer batch.Close()
	b.index++
	result := b.machine.Apply(batch, b.index, b.stamp(command))
	if bytes := len(batch.Writes()); bytes > 40<<20 {
		b.t.Fatalf("one entry wrote %d MiB", bytes>>20)
	}
	b.machine.Finish(batch)
	b.must(batch.Commit())
	return result
}

func (b *rig) beginAs(kind pb.Transaction_Kind) string {
	return b.apply(&pb.Command{Op: &pb.Command_Begin{Begin: &pb.Begin{Kind: kind, LifeMs: 1000}}}).Outcome.Transaction
}

func (b *rig) writeBounded(ref string, changes ...*pb.Change) *pb.Result {
	b.t.Helper()
	return b.applyBounded(&pb.Command{Request: b.newID(), Op: &pb.Command_Commit{Commit: &pb.Commit{Transaction: ref, Changes: changes}}})
}

func (b *rig) advanceBounded() {
	b.t.Helper()
	b.applyBounded(&pb.Command{Op: &pb.Command_Advance{Advance: &pb.Advance{}}})
}

// commitBounded returns as soon as the transaction has its answer, and so before it is folded.
func (b *rig) commitBounded(ref string) *pb.Result {
	b.t.Helper()
	commit := &pb.Command{Request: b.newID(), Op: &pb.Command_CommitTransaction{CommitTransaction: &pb.CommitTransaction{Transaction: ref}}}
	for ; ; b.advanceBounded() {
		if result := b.applyBounded(commit); !result.Error.GetInProgress() {
			return result
		}
	}
}

// publishBounded does what a gateway would: it stages a commit that is too large in an implicit transaction.
func (b *rig) publishBounded(changes ...*pb.Change) *pb.Result {
	b.t.Helper()
	if result := b.writeBounded("", changes...); !result.TooLarge {
		return result
	}
	ref := b.beginAs(pb.Transaction_KIND_IMPLICIT)
	b.wantVersion(b.writeBounded(ref, changes...), 0)
	return b.commitBounded(ref)
}

func (b *rig) wantFiles(files uint64) {
	b.t.Helper()
	if got := b.describe().Files; got != files {
		b.t.Fatalf("there are %d files, want %d", got, files)
	}
}

func TestDeletingManyLongFilesWritesLittleInEachEntry(t *testing.T) {
	b := newRigWithLongFiles(t)
	b.wantVersion(b.publishBounded(forEachLong(del)...), longFiles+2)
	b.wantFiles(1)
}

// Whoever comes to a path first folds the large commit's change to it.
func TestWritingOverALargeCommitThatIsNotFoldedWritesLittleInEachEntry(t *testing.T) {
	for name, write := range map[string]func(*rig, []*pb.Change) *pb.Result{
		"commit": func(b *rig, changes []*pb.Change) *pb.Result { return b.publishBounded(changes...) },
		"transaction": func(b *rig, changes []*pb.Change) *pb.Result {
			ref := b.beginAs(pb.Transaction_KIND_LONG)
			b.wantVersion(b.writeBounded(ref, changes...), 0)
			return b.commitBounded(ref)
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newRigWithLongFiles(t)
			large := b.beginAs(pb.Transaction_KIND_IMPLICIT)
			b.wantVersion(b.writeBounded(large, forEachLong(putEmpty)...), 0)
			b.wantVersion(b.commitBounded(large), longFiles+2)
			b.wantVersion(write(b, forEachLong(putEmpty)), longFiles+3)
			b.wantFiles(1 + longFiles)
		})
	}
}

// A write wins over a deletion of its path, and its intent is then written again.
func TestAnImplicitTransactionThatDeletesWhatItAlsoWritesWritesLittleInEachEntry(t *testing.T) {
	t.Parallel()
	b := newRig(t)
	b.wantVersion(b.commit(append(forEachLong(putEmpty), putLong("source", longBlocks))...), 1)
	ref := b.beginAs(pb.Transaction_KIND_IMPLICIT)
	for _, change := range forEachLong(func(path string) *pb.Change { return cp("source", path, false) }) {
		b.wantVersion(b.writeBounded(ref, change), 0)
	}
	b.wantVersion(b.writeBounded(ref, wholeFolder(del("long/"))), 0)
	b.wantVersion(b.commitBounded(ref), 2)
	b.wantFiles(1 + longFiles)
}

func TestAThousandCopiesOfAFileOfManyBlocksAreOneCommit(t *testing.T) {
	t.Parallel()
	b := newRig(t)
	b.wantVersion(b.commit(putLong("checkpoint", 260)), 1)
	var copies []*pb.Change
	for i := range schema.MaxPieceChanges {
		copies = append(copies, cp("checkpoint", fmt.Sprint("copy", i), false))
	}
	b.wantVersion(b.publishBounded(copies...), 2)
	b.wantFiles(1 + schema.MaxPieceChanges)
}

func TestHundredsOfRestoresAreOneCommit(t *testing.T) {
	t.Parallel()
	const folders = 600
	b := newRig(t)
	var old, added, undo []*pb.Change
	for i := range folders {
		old = append(old, put(fmt.Sprint(i, "/old")))
		undo = append(undo, &pb.Change{Change: &varvepb.Change{
			Path: fmt.Sprint(i, "/"), Recursive: true, Op: &varvepb.Change_Restore{Restore: &varvepb.Restore{FromRef: "v1"}},
		}})
	}
	for i := range 2000 {
		added = append(added, put(fmt.Sprint(i%folders, "/new", i)))
	}
	b.wantVersion(b.commit(old...), 1)
	b.wantVersion(b.commit(added[:1000]...), 2)
	b.wantVersion(b.commit(added[1000:]...), 3)
	b.wantVersion(b.publishBounded(undo...), 4)
	b.wantFiles(folders)
}

func (b *rig) askSendable(query *pb.Query) *pb.Answer {
	b.t.Helper()
	answer := b.ask(query)
	if b.wantCode(answer.Error, ""); answer.SizeVT() > transport.MaxMessageBytes-1024 {
		b.t.Fatalf("a page of %d bytes cannot be sent", answer.SizeVT())
	}
	return answer
}

func TestEveryPageOfAListingFitsInAMessage(t *testing.T) {
	t.Parallel()
	b, folder := newRig(t), strings.Repeat(strings.Repeat("d", 200)+"/", 5)
	for i := range 10 {
		b.wantCode(b.commit(thousandPuts(fmt.Sprint(folder, i, "-"), "x")[:990]...).Error, "")
	}
	b.wantCode(b.commit(putLong("large", MaxFileBlocks)).Error, "")
	files := 0
	for list := (&pb.List{Recursive: true, Blocks: true, Limit: tree.MaxPageFiles}); files == 0 || len(list.From) > 0; {
		page := b.askSendable(&pb.Query{Op: &pb.Query_List{List: list}}).Listing
		files, list.From = files+len(page.Files), page.Next
	}
	if files != 9901 {
		t.Fatalf("%d files were listed", files)
	}
}

func TestOneCommitCannotMultiplyANamespaceWithoutBound(t *testing.T) {
	t.Parallel()
	b := newRig(t)
	b.machine.pieceWork = 10 // The bound follows it.
	b.wantVersion(b.commit(thousandPuts("a/", "x")[:100]...), 1)
	var copies []*pb.Change
	for i := range 500 {
		copies = append(copies, wholeFolder(cp("a/", fmt.Sprint(i, "/"), false)))
	}
	b.wantCode(b.publishBounded(copies...).Error, errs.Invalid)
	b.wantVersion(b.publishBounded(copies[:100]...), 2)
}
