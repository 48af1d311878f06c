package namespace

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestSeveralKeysLeaveAHoldToAnother(t *testing.T) {
	b := newRigAt(t, level.Two)
	hold := func(holder string) *errs.Error {
		begin := &pb.Begin{Kind: pb.Transaction_KIND_READ_ONLY, Holder: holder, LifeMs: 3600_000}
		return b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: begin}}).Error
	}
	for key := range 5 {
		for hold(fmt.Sprint("greedy", key)) == nil {
			if len(b.machine.leases.Open) > leases.PlacesBelowLevelThree {
				t.Fatal("holds have no bound")
			}
		}
	}
	b.wantCode(hold("modest"), "")
	b.wantVersion(b.commit(put("a", "x")), 1)
}

func TestThePlacesThatAreKeptForKeysHaveABoundAndLeavePublishesTheirs(t *testing.T) {
	t.Parallel()
	b := newRigAt(t, level.Two)
	for key := 0; ; key++ {
		taken := 0
		for ; b.apply(b.sizedBegin(fmt.Sprint(key), 0)).Error == nil; taken++ {
			if len(b.machine.leases.Open) > 2*leases.PlacesBelowLevelThree {
				t.Fatal("transactions have no bound")
			}
		}
		if taken < leases.KeptForEachKey {
			if key < 4000 {
				t.Errorf("key %d got %d transactions", key, taken)
			}
			break
		}
	}
	for range leases.LeasesKept {
		b.wantCode(b.apply(sharedReserve(0, 0)).Error, "")
	}
	b.wantCode(b.apply(sharedReserve(0, 0)).Error, errs.Overloaded)
}
