package namespace

import (
	"testing"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestCommitsThatKeepComingNeedNoAdvanceToExpireVersions(t *testing.T) {
	b := newRig(t)
	b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: &varvepb.Settings{KeepVersions: new(uint64(1))}}})
	for i := range 200 {
		b.nowMs += []uint64{0, 100}[i/100]
		b.commit(put("a", string(rune('a'+i))))
		if p, h := b.machine.Progress(), b.machine.header; p.AdvanceMs <= b.nowMs || h.Oldest+commitsPerCollection < h.Head {
			t.Fatalf("at %d ms an Advance is due at %d, and versions %d to %d are kept", b.nowMs, p.AdvanceMs, h.Oldest, h.Head)
		}
	}
}

func TestOneLeaseEndsAndTheNextOpensBesideACommitThatFails(t *testing.T) {
	b := newRig(t)
	old, renewed := b.openLease(), b.openLease()
	command := b.request(three(), ifVersion(9, put("a", "a")))
	command.AlsoReserve = &pb.Reserve{LifeMs: 1000}
	command.AlsoEnd = []*pb.EndLease{{Lease: old}, {Lease: renewed, RenewalsSeen: new(uint64(0))}}
	result, open := b.apply(command), b.machine.leases.Open
	if result.Error == nil || result.Reserved.GetLease().GetId() != b.index || open[b.index] == nil || open[old] != nil || open[renewed] == nil {
		t.Fatalf("got %v, and the leases are %v", result, open)
	}
	begin := &pb.Command{Op: &pb.Command_Begin{Begin: &pb.Begin{LifeMs: 1000}}, AlsoReserve: command.AlsoReserve}
	if result := b.apply(begin); result.Reserved != nil || open[b.index].GetTransaction() == nil {
		t.Fatalf("a lease has taken the place of a transaction: %v", result)
	}
}
