package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestThePartsOfACompletedUploadStayStagedInItsTransaction(t *testing.T) {
	b := newRig(t)
	into := b.beginWith(&pb.Begin{LifeMs: 60_000})
	_, completion := b.uploadOfOnePart(into)
	b.wantCode(b.writeInto(into, completion()).Error, "")
	if b.endLease(b.lease, nil); b.describe().StagedBytes != uint64(len("one")) {
		t.Fatalf("%d bytes are staged", b.describe().StagedBytes)
	}
	if b.wantCode(b.endWithAbort(into), ""); b.describe().StagedBytes != 0 {
		t.Fatalf("%d bytes are staged after the abort", b.describe().StagedBytes)
	}
}

func TestThePartsOfAnUploadDrawOnWhatItsTransactionHasReservedAndOnNoMore(t *testing.T) {
	const mib = 1 << 20
	for _, limit := range []func(*rig){func(b *rig) { b.setQuota(100 * mib) }, func(b *rig) { b.setCap(100*mib, nil) }} {
		b := newRig(t)
		limit(b)
		b.endLease(b.lease, nil)
		b.lease = b.openLease()
		into := b.beginWith(&pb.Begin{LifeMs: 60_000, ReserveBytes: 90 * mib})
		upload, completion := b.uploadOfOnePart(into)
		b.endLease(b.lease, nil)
		for range 2 {
			b.wantCode(b.reserveFor("", upload, 40*mib).Error, "")
		}
		if third := b.reserveFor("", upload, 40*mib); third.Error == nil {
			t.Fatal("120 MiB of parts have found room")
		}
		if b.wantCode(b.writeInto(into, completion()).Error, ""); b.describe().StagedBytes != 90*mib {
			t.Fatalf("%d bytes are staged", b.describe().StagedBytes)
		}
		b.must(b.machine.leases.CheckTotals())
	}
}

func TestWhatIsOnlyAnnouncedStaysUnderTheDefaultCap(t *testing.T) {
	b := newRig(t)
	var last *pb.Result
	for range 100 {
		last = b.reserveFor("", "", 300<<20)
		b.wantCode(last.Error, "")
	}
	if staged := b.describe().StagedBytes; staged > leases.DefaultStagedBytes {
		t.Fatalf("%d bytes are staged", staged)
	}
	b.wantCode(b.reserve(&pb.Reserve{Lease: last.Lease.Id, NeedBytes: 300 << 20}).Error, "")
	b.setQuota(20 << 30)
	b.wantCode(b.reserveFor("", "", 3<<30).Error, "")
	b.wantCode(b.reserveFor("", "", 3<<30).Error, errs.Full)
}

func TestAnUploadIsToldWhatTheOthersTakeOnTheDisks(t *testing.T) {
	b := newRig(t)
	for others := range uint64(3) {
		if got := b.reserveFor("", "", 60<<20).Header.RawBytes; got != others*90<<20 {
			t.Fatalf("beside %d others, it is told of %d bytes", others, got)
		}
	}
}
