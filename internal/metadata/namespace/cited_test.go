package namespace

import (
	"testing"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestWhatShowsASnapshotOrASealNamesItsEntryUntilThatIsBackedUp(t *testing.T) {
	b := newRig(t)
	want := func(ref string, made, removed uint64) {
		t.Helper()
		if got := b.locate(ref, "a").Awaited; got.GetMade() != made || got.GetRemoved() != removed {
			t.Errorf("a read at %q waits for %v, want %d and %d", ref, got, made, removed)
		}
	}
	b.commit(put("a", "cited"))
	made := b.snapshot("paper", "").Awaited.GetMade()
	want("paper~1", b.machine.header.Applied, 0)
	want("", 0, 0)
	b.apply(&pb.Command{Op: &pb.Command_NoteBackup{NoteBackup: &pb.NoteBackup{BackedUp: made}}})
	want("paper", 0, 0)
	b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_DeleteSnapshot{DeleteSnapshot: &pb.DeleteSnapshot{Name: "paper"}}})
	want("paper", 0, b.machine.header.Applied)
	if sealed := b.apply(&pb.Command{Op: &pb.Command_Seal{Seal: &pb.Seal{}}}); sealed.Awaited != nil {
		t.Error("the seal cannot reach the root while the backup stalls")
	}
	want("", 0, b.machine.header.SealIndex)
	if refused := b.snapshot("late", ""); refused.Awaited.GetRemoved() != b.machine.header.SealIndex {
		t.Errorf("a write is told %v", refused)
	}
}
