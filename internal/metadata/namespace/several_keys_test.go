package namespace

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestSeveralKeysLeaveAHoldToAnother(t *testing.T) {
	b := newRig(t)
	hold := func(holder string) *errs.Error {
		begin := &pb.Begin{Kind: pb.Transaction_KIND_READ_ONLY, Holder: holder, LifeMs: 3600_000}
		return b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Begin{Begin: begin}}).Error
	}
	for key := range 5 {
		for hold(fmt.Sprint("greedy", key)) == nil {
			if len(b.machine.leases.open) > maxOpenLeases {
				t.Fatal("holds have no bound")
			}
		}
	}
	knownbug.Expect(t, "several-keys-take-all", hold("modest").GetCode() == errs.Overloaded, "five keys have all the holds, and a sixth is refused its first")
	b.wantVersion(b.commit(put("a", "x")), 1)
}
