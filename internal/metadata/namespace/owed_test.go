package namespace

import (
	"testing"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Files that die cost more than new ones, and a commit that is given up must keep nothing.
func TestWhatIsOwedCoversFilesThatDieAndEndsWithTheCommit(t *testing.T) {
	deletion := &pb.Change{Change: &varvepb.Change{Path: "d/", Recursive: true, Op: &varvepb.Change_Delete{Delete: &varvepb.Delete{}}}}
	for _, change := range []*pb.Change{deletion, folderCopy("e/", true)} {
		overLargeFolder(t, lastFile, func(b *rig, _ string) {
			refused := b.stageOneImplicitly(folderCopy("f/", false))
			for b.apply(refused); b.machine.OwedBytes() == 0; {
				b.apply(advancing())
			}
			if b.outcomeAsRoomEnds(advancing()); b.machine.header.Head != 1 || b.machine.OwedBytes() != 0 {
				b.t.Fatalf("at version %d, %d bytes are owed", b.machine.header.Head, b.machine.OwedBytes())
			}
			for b.apply(b.stageOneImplicitly(change.CloneVT())); b.machine.header.Head == 1; {
				b.apply(advancing())
			}
			owed, before := b.machine.OwedBytes(), b.foldedBytes()
			b.outcomeAsRoomEnds(advancing())
			if written := b.foldedBytes() - before; written == 0 || written > owed || b.machine.OwedBytes() != 0 {
				b.t.Fatalf("%d bytes were owed, %d were written, and %d are owed still", owed, written, b.machine.OwedBytes())
			}
		})
	}
}
