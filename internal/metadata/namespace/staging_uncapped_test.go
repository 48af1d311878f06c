package namespace

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const checkpointBytes = 800e9

func (b *rig) setCap(bytes uint64, hard *bool) {
	settings := &varvepb.Settings{MaxStagedBytes: &bytes, HardCap: hard}
	b.wantCode(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: settings}}).Error, "")
}

func (b *rig) reserveFor(holder, transaction string, bytes uint64) *pb.Result {
	return b.reserve(&pb.Reserve{LifeMs: 3600_000, Own: true, Holder: holder, Transaction: transaction, NeedBytes: bytes})
}

func TestAJobThatIsBeingWrittenIsBoundedOnlyByTheQuota(t *testing.T) {
	b := newRig(t)
	b.setQuota(3 * checkpointBytes)
	sized := b.apply(b.sizedBegin("lab", checkpointBytes))
	b.wantCode(sized.Error, "")
	b.wantCode(b.reserveFor("lab", "", checkpointBytes).Error, "")
	growing := b.apply(b.sizedBegin("lab", 0)).Outcome.Transaction
	for range 1000 {
		b.wantCode(b.reserveFor("lab", growing, checkpointBytes/1000).Error, "")
	}
	b.restart()
	b.wantCode(b.reserveFor("lab", growing, 1).Error, errs.Full)
	b.wantCode(b.reserveFor("lab", sized.Outcome.Transaction, checkpointBytes).Error, "")
	if got := b.describe(); got.StagedBytes != 3*checkpointBytes || got.StagedBytes-got.UncappedBytes > leases.DefaultStagedBytes/leases.LargeJobShare {
		t.Errorf("it is described as %v", got)
	}
}

func TestAKeyThatHasAbandonedMuchStaysUnderTheCap(t *testing.T) {
	for _, key := range []string{"lab", ""} {
		b := newRig(t)
		left := b.apply(b.sizedBegin(key, checkpointBytes)).Outcome.Transaction
		b.nowMs += leases.IdleAfterMs + 1
		refusal := b.apply(b.sizedBegin(key, checkpointBytes)).Error
		if b.wantCode(refusal, errs.Overloaded); !strings.Contains(refusal.Message, "txn ls") {
			t.Errorf("it says %v", refusal)
		}
		b.restart()
		b.wantCode(b.reserveFor(key, "", checkpointBytes).Error, errs.Overloaded)
		b.wantCode(b.apply(b.sizedBegin(key, largeRoom/4)).Error, "")
		b.wantCode(b.apply(b.sizedBegin("other", checkpointBytes)).Error, "")

		t.Log("It had only paused, and one long upload now keeps it active.")
		b.wantCode(b.reserveFor(key, left, 2*checkpointBytes).Error, "")
		b.nowMs += 10 * leases.IdleAfterMs
		b.wantCode(b.apply(b.sizedBegin(key, checkpointBytes)).Error, "")
	}
}

func TestJobsThatVanishFillTheCapAndNoMore(t *testing.T) {
	for _, keys := range []int{1, 5} {
		b := newRig(t)
		for i := range 600 {
			b.apply(b.sizedBegin(fmt.Sprint("crasher", i%keys), 64<<20))
			b.nowMs += 700
		}
		if staged := b.describe().StagedBytes; staged > leases.DefaultStagedBytes || staged < largeRoom*7/8 {
			t.Errorf("%d keys have left %d bytes", keys, staged)
		}
		for i := range 100 {
			b.wantCode(b.reserveFor(fmt.Sprint("modest", i), "", 512<<20).Error, "")
		}
	}
}

func TestTheRanksOfOneJobGrowPastTheCapTogether(t *testing.T) {
	b := newRig(t)
	ranks := make([]string, 512)
	for i := range ranks {
		ranks[i] = b.apply(b.sizedBegin("lab", 0)).Outcome.Transaction
	}
	for range 4 {
		for _, ref := range ranks {
			b.wantCode(b.reserveFor("lab", ref, 16<<20).Error, "")
		}
	}
}

func TestACapThatIsHardStopsEveryJob(t *testing.T) {
	b := newRig(t)
	b.wantCode(b.apply(b.sizedBegin("lab", math.MaxUint64)).Error, errs.Full)
	b.setCap(1<<30, nil)
	b.wantCode(b.apply(b.sizedBegin("lab", 1<<30)).Error, errs.Full)
	b.setCap(1<<30, new(false))
	b.wantCode(b.apply(b.sizedBegin("lab", 1<<30)).Error, "")
	b.setCap(leases.DefaultStagedBytes, new(true))
	b.wantCode(b.apply(b.sizedBegin("lab", checkpointBytes)).Error, errs.Full)

	b = newRigAt(t, level.Zero)
	b.wantCode(b.apply(b.sizedBegin("lab", checkpointBytes)).Error, errs.Full)
}
