package namespace

import (
	"slices"
	"strings"
	"testing"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// inBatch also applies a later batch, which uses the same memory.
func (b *rig) inBatch(change *pb.Change) (first *pb.Result) {
	for i, each := range []*pb.Change{change, put(strings.Repeat("x", 500))} {
		if result := b.apply(&pb.Command{Op: &pb.Command_Batch{Batch: &pb.Batch{Commands: []*pb.Command{b.request(nil, each)}}}}); i == 0 {
			first = resultsOf(result)[0]
		}
	}
	return first
}

func TestThePathOfAConflictOutlastsItsBatch(t *testing.T) {
	if paths := newRig(t).inBatch(ifVersion(7, put("contested"))).Error.GetPaths(); len(paths) != 1 || paths[0].Path != "contested" {
		t.Errorf("the conflict names %v", paths)
	}
}

func TestAPathThatALargeCommitMustPlanAgainOutlastsItsBatch(t *testing.T) {
	b := newRig(t)
	b.reserve(&pb.Reserve{Lease: b.lease, NeedBytes: 1 << 30})
	for _, folder := range []string{"a/1/", "a/2/", "a/3/", "a/4/"} {
		b.commit(thousandPuts(folder, "first")...)
	}
	for copying := b.implicit(wholeFolder(cp("a/", "b/", false))); b.machine.header.StagedCommit == nil; {
		copying.advance()
	}
	if b.inBatch(put("a/late")); !slices.Equal(b.machine.header.StagedCommit.Stale, []string{"a/late"}) {
		t.Errorf("%q are stale", b.machine.header.StagedCommit.Stale)
	}
}
