package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestSettleCancelsARequestThatWasBornInALongOutage(t *testing.T) {
	b := newRig(t)
	late := b.request(nil, put("a"))
	late.Request.BirthMs += 10 * requests.FarFutureMs
	if err := b.apply(&pb.Command{Request: late.Request, Op: &pb.Command_Settle{Settle: &pb.Settle{}}}).Error; !err.GetSettled() {
		t.Fatalf("Settle gives %v", err)
	}
	b.wantVersion(b.apply(b.request(nil, put("a"))), 1)
	b.restart()
	b.nowMs = late.Request.BirthMs
	b.wantCode(b.apply(late).Error, errs.Unavailable)
}
