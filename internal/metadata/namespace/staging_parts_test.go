package namespace

import (
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/leases"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// openUpload leaves a multipart upload with one part, which counts as so many bytes.
func (b *rig) openUpload(holder, into string, bytes uint64) string {
	ref := b.beginWith(&pb.Begin{LifeMs: 60_000, Holder: holder, Upload: &pb.Upload{Path: "big", Transaction: into}})
	if bytes > 0 {
		b.wantVersion(b.writeInto(ref, asObject(put("00001", ref))), 0)
		for _, lease := range b.machine.leases.Open {
			if lease.Transaction.GetRef() == ref {
				lease.BudgetBytes = bytes
				b.machine.leases.Renew(lease, lease.RenewedMs)
			}
		}
	}
	b.must(b.machine.leases.CheckTotals())
	return ref
}

func TestAJobThatDiesWithAnOpenUploadFallsIdle(t *testing.T) {
	b := newRig(t)
	b.openUpload("lab", b.apply(b.sizedBegin("lab", checkpointBytes)).Outcome.Transaction, 1<<20)
	b.nowMs += leases.IdleAfterMs + 1
	b.wantCode(b.apply(b.sizedBegin("lab", checkpointBytes)).Error, errs.Overloaded)
	b.restart()
	b.wantCode(b.apply(b.sizedBegin("lab", checkpointBytes)).Error, errs.Overloaded)
}

func TestASlowPartKeepsItsWholeJobActive(t *testing.T) {
	for _, size := range []uint64{0, checkpointBytes} {
		b := newRig(t)
		into := b.apply(b.sizedBegin("lab", size)).Outcome.Transaction
		part := b.reserveFor("lab", b.openUpload("lab", into, 0), 5<<30)
		b.openUpload("lab", into, checkpointBytes)
		b.nowMs += leases.IdleAfterMs + 1
		b.wantCode(b.reserveFor("lab", "", checkpointBytes).Error, "")
		b.endLease(part.Lease.Id, nil)
		b.wantCode(b.reserveFor("lab", "", checkpointBytes).Error, errs.Overloaded)
	}
}

func TestAPartAtTheCapIsAsOldAsItsTransaction(t *testing.T) {
	const mib = 1 << 20
	for _, key := range []string{"", "lab"} {
		b := newRig(t)
		b.setCap(64*mib, nil)
		b.endLease(b.lease, nil)
		b.lease = b.openLease()
		older, younger := b.apply(b.sizedBegin(key, 0)).Outcome.Transaction, b.apply(b.sizedBegin(key, 0)).Outcome.Transaction
		ofYounger, ofOlder := b.openUpload(key, younger, 24*mib), b.openUpload(key, older, 30*mib)
		b.endLease(b.lease, nil)
		need := uint64(8 * mib)
		if key != "" {
			need = 5 * mib // It fits the cap, but not the key's share.
		}
		for _, ref := range []string{ofOlder, b.openUpload(key, older, 0), older} {
			b.wantCode(b.reserveFor(key, ref, need).Error, errs.Overloaded)
		}
		for _, ref := range []string{ofYounger, b.openUpload(key, younger, 0), younger} {
			b.wantCode(b.reserveFor(key, ref, need).Error, errs.Full)
		}
		for _, ref := range []string{ofYounger, younger} {
			b.wantCode(b.endWithAbort(ref), "")
		}
		b.wantCode(b.reserveFor(key, ofOlder, need).Error, "")
		b.wantCode(b.endWithAbort(older), "")
		b.must(b.machine.leases.CheckTotals())
	}
}
