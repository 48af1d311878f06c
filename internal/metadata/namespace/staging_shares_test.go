package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// largeRoom is what the default cap has for large uploads.
const largeRoom = leases.DefaultStagedBytes - leases.DefaultStagedBytes/leases.KeptShare

func (b *rig) sizedBegin(holder string, bytes uint64) *pb.Command {
	return &pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: &pb.Begin{Holder: holder, LifeMs: 3600_000, ReserveBytes: bytes}}}
}

func sharedReserve(lease, spareBytes uint64) *pb.Command {
	return &pb.Command{Op: &pb.Command_Reserve{Reserve: &pb.Reserve{Lease: lease, LifeMs: 3600_000, SpareBytes: spareBytes}}}
}

func TestALoneJobLeavesRoomToOthers(t *testing.T) {
	b := newRig(t)
	b.wantCode(b.apply(b.sizedBegin("greedy", largeRoom)).Error, "")
	b.wantVersion(b.commit(put("a", "x")), 1)
	b.nowMs += 2 * leases.IdleAfterMs
	b.wantCode(b.apply(b.sizedBegin("greedy", largeRoom/64)).Error, "")
	b.wantCode(b.apply(b.sizedBegin("modest", largeRoom/64)).Error, "")
}

func TestSpareIsGivenBackForALargeUploadAndReturnsLater(t *testing.T) {
	const spare = leases.DefaultStagedBytes / 64
	b := newRig(t)
	b.setCap(leases.DefaultStagedBytes, new(true))
	var shared []uint64
	for range 8 {
		shared = append(shared, b.apply(sharedReserve(0, spare)).Lease.Id)
	}
	// Its refusal for room that a transaction has is no reason to take spare away.
	other := b.apply(b.sizedBegin("other", 1<<20)).Outcome.Transaction
	b.wantCode(b.apply(b.sizedBegin("large", largeRoom)).Error, errs.Overloaded)
	if b.apply(sharedReserve(shared[0], spare)).GiveBack {
		t.Fatal("spare is wanted for an upload that could not use it")
	}
	b.wantCode(b.apply(&pb.Command{Op: &pb.Command_Abort{Abort: &pb.Abort{Transaction: other}}}).Error, "")
	b.wantCode(b.apply(b.sizedBegin("large", largeRoom)).Error, errs.Overloaded)
	b.restart()
	for _, id := range shared {
		if b.apply(sharedReserve(id, spare)).GiveBack {
			b.apply(&pb.Command{Op: &pb.Command_EndLease{EndLease: &pb.EndLease{Lease: id}}})
			b.wantCode(b.apply(sharedReserve(0, spare)).Error, "")
		}
	}
	large := b.apply(b.sizedBegin("large", largeRoom))
	b.wantCode(large.Error, "")
	b.wantCode(b.apply(&pb.Command{Op: &pb.Command_Abort{Abort: &pb.Abort{Transaction: large.Outcome.Transaction}}}).Error, "")
	b.nowMs += leases.LittleSpareForMs
	if got := b.apply(sharedReserve(0, spare)).Lease.BudgetBytes; got != spare {
		t.Errorf("a shared lease gets %d bytes long afterwards", got)
	}
}

func TestOlderEntriesGetTheStagingRoomThatTheyDid(t *testing.T) {
	b := newRigAt(t, level.Zero)
	old := func(command *pb.Command) *pb.Result { return b.applyBy(apply.Format3, command) }
	b.wantCode(old(sharedReserve(0, 1<<20)).Error, "")
	b.wantCode(old(b.sizedBegin("greedy", largeRoom)).Error, errs.Overloaded)
	b.wantCode(old(b.sizedBegin("greedy", largeRoom/2)).Error, "")
	b.wantCode(old(b.sizedBegin("greedy", largeRoom/2-2<<20)).Error, "")
	if b.machine.header.LittleSpareUntilMs != 0 {
		t.Error("an older entry has left a mark in the header")
	}
}
