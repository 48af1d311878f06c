package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestASnapshotCanBeMadeAgainOnlyForItsOwnVersion(t *testing.T) {
	b := newRigAt(t, level.Zero)
	b.wantVersion(b.commit(put("a")), 1)
	b.wantVersion(b.snapshot("paper", ""), 1)
	b.wantCode(b.snapshot("paper", "").Error, errs.Conflict)
	b.level = level.One
	b.wantReplay(b.snapshot("paper", ""), 1)
	b.wantVersion(b.commit(put("b")), 2)
	for _, same := range []string{"v1", "~1", "paper"} {
		b.wantReplay(b.snapshot("paper", same), 1)
	}
	for _, other := range []string{"", "v0", "v3"} {
		b.wantCode(b.snapshot("paper", other).Error, errs.Conflict)
	}
	b.wantVersion(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_DeleteSnapshot{DeleteSnapshot: &pb.DeleteSnapshot{Name: "paper"}}}), 1)
	b.wantCode(b.snapshot("paper", "v1").Error, errs.Conflict)
	if left := b.describe().Snapshots; left != 0 {
		t.Errorf("%d snapshots are left", left)
	}
}
