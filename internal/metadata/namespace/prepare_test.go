package namespace

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// largeBatch has a commit to one path, among many to others.
func (b *rig) largeBatch(path string) []byte {
	batch := &pb.Batch{Commands: []*pb.Command{b.request(nil, put(path))}}
	for i := range 300 {
		batch.Commands = append(batch.Commands, b.request(nil, ifVersion(0, put(fmt.Sprint("folder/", i)))))
	}
	return b.stamp(&pb.Command{Op: &pb.Command_Batch{Batch: batch}})
}

func TestAnEntryThatWasPreparedAppliesAsAnyOther(t *testing.T) {
	plain, eager := newRig(t), newRig(t)
	for path, want := range map[string]string{"sound": "", "no//path": errs.Invalid} {
		entry := plain.largeBatch(path)
		if eager.machine.Prepare(eager.index+1, entry); eager.machine.prepared == [2]prepared{} {
			t.Fatal("the entry is too small to be prepared")
		}
		got := eager.applyEntry(entry)
		if eager.wantCode(resultsOf(got)[0].Error, want); !alike(got, plain.applyEntry(entry)) || eager.work != plain.work {
			t.Errorf("the batch with %q applies otherwise once it is prepared", path)
		}
	}
}

func TestAnEntryThatWasPreparedAndNeverAppliedDoesNothing(t *testing.T) {
	b := newRig(t)
	b.machine.Prepare(b.index-1, b.largeBatch("never"))
	b.wantVersion(b.commit(put("a")), 1)
	b.wantCode(b.locate("", "never").Error, errs.NotFound)
}
