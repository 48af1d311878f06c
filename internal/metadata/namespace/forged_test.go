package namespace

import (
	"math"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// No sound node makes these commands, which are what FuzzNamespaceCommands has found or come near to.

func TestPackWhoseShardsNamesDoNotLeadBackToItIsRefused(t *testing.T) {
	b := newRig(t)
	for _, forge := range []func(*blockpb.Pack){
		func(pack *blockpb.Pack) { pack.Shards[0].Send = pack.Shards[1].Send },
		func(pack *blockpb.Pack) { pack.Shards[0].Send = block.MaxSends },
		func(pack *blockpb.Pack) { pack.Id.Number = math.MaxUint64/block.MaxSends + 1 },
	} {
		command := b.request(three(), put("a", "content"))
		forge(command.GetCommit().Packs[0])
		b.wantCode(b.apply(command).Error, errs.Invalid)
	}
}

func TestBlockThatComesAgainWithAnotherSizeIsRefused(t *testing.T) {
	b := newRig(t)
	longer := func(path string) *pb.Change {
		change := put(path, "content")
		change.Blocks[0].Size++
		return change
	}
	b.wantCode(b.commit(put("a", "content"), longer("b")).Error, errs.Invalid)
	b.wantVersion(b.commit(put("a", "content")), 1)
	b.wantCode(b.commit(longer("b")).Error, errs.Invalid)
}

func TestNewsThatNoMapCouldHoldIsPassedOver(t *testing.T) {
	b := newRig(t)
	b.tell(1, 2, false)
	for _, store := range []*pb.Store{{Node: 99}, {Node: 1, Incarnation: 1}, {Node: 1, Incarnation: 2, Absent: true}} {
		store.Epoch = 1000
		b.apply(&pb.Command{Op: &pb.Command_TellStores{TellStores: &pb.TellStores{Stores: []*pb.Store{store}}}})
		if told := b.machine.stores.ByNode[store.Node]; told.GetEpoch() == store.Epoch {
			t.Errorf("the log has taken %v", store)
		}
	}
}

func TestSnapshotThatNoRefCouldNameIsRefused(t *testing.T) {
	b := newRig(t)
	for _, name := range []string{"", "v1", "txn-a", "a/b"} {
		b.wantCode(b.snapshot(name, "").Error, errs.Invalid)
	}
}
