package namespace

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func (b *rig) setQuota(bytes uint64) {
	b.wantCode(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: &varvepb.Settings{QuotaBytes: &bytes}}}).Error, "")
}

// wantQuotaLeft checks that an upload of so many bytes is let in, and none that is larger.
func (b *rig) wantQuotaLeft(bytes uint64) {
	b.wantCode(b.reserve(&pb.Reserve{Own: true, NeedBytes: bytes + 1}).Error, errs.Full)
	fits := b.reserve(&pb.Reserve{Own: true, NeedBytes: bytes})
	b.wantCode(fits.Error, "")
	b.endLease(fits.Lease.Id, nil)
}

func TestAQuotaCountsEachStoredAndStagedByteOnce(t *testing.T) {
	b := newRig(t)
	b.wantVersion(b.commit(put("a", strings.Repeat("a", 100))), 1)
	ref := b.apply(b.sizedBegin("", 1000)).Outcome.Transaction
	b.wantCode(b.writeInto(ref, put("b", strings.Repeat("b", 300))).Error, "")
	b.setQuota(100_000)
	b.wantQuotaLeft(98_900)
	spare := b.apply(sharedReserve(0, 1<<30)).Lease.BudgetBytes
	if spare == 0 || spare > 1000 {
		t.Errorf("a gateway got %d bytes of spare", spare)
	}
	b.restart()
	b.wantQuotaLeft(98_900 - spare)

	t.Log("Past the quota, a transaction keeps what it has reserved, and upkeep goes on.")
	b.setQuota(1)
	b.wantQuotaLeft(0)
	b.wantCode(b.reserve(&pb.Reserve{Own: true, Transaction: ref, NeedBytes: 701}).Error, errs.Full)
	b.wantCode(b.reserve(&pb.Reserve{Own: true, Transaction: ref, NeedBytes: 700}).Error, "")
	b.wantCode(b.reserve(&pb.Reserve{Upkeep: true, NeedBytes: 1 << 20}).Error, "")
}

func TestAQuotaHoldsOverWhatLevel0Wrote(t *testing.T) {
	b := newRigAt(t, level.Zero)
	b.setQuota(1) // That level ignores it.
	b.wantVersion(b.commit(put("a", strings.Repeat("a", 100))), 1)
	b.level = level.One
	b.setQuota(1000)
	b.wantQuotaLeft(900)
}
