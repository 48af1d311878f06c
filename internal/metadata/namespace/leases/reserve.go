package leases

import (
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// Reserve opens or renews an upload's lease, with a budget for its bytes. payerFor gives the lease of the job that a ref's bytes count for.
func (s Step) Reserve(r *pb.Reserve, payerFor func(ref string) uint64) *pb.Result {
	lease := s.leases.Open[r.GetLease()]
	switch {
	case r.GetLease() != 0 && (lease == nil || lease.Transaction != nil):
		return apply.Failed(errs.New(errs.Unavailable, "the upload's lease has ended; nothing was applied"))
	case lease == nil && len(s.leases.Open) >= s.leases.mostOpen(s.Header.Level):
		return apply.Failed(errTooManyLeases(s.Header.Level))
	case lease == nil:
		lease = &pb.Lease{Id: s.Index, LifeMs: r.GetLifeMs(), Upkeep: r.GetUpkeep(), Own: r.GetOwn(), ForTransaction: payerFor(r.GetTransaction())}
		lease.Holder = r.GetHolder()
	}
	budgetBytes, freeBytes, err := s.grant(lease, r)
	if err != nil {
		return apply.Failed(err)
	}
	// What is only announced does not go beyond the cap. Nothing will refuse this upload more, so it takes its room as its bytes come.
	if lease.Id == s.Index && lease.Uncapped && s.Header.Settings.GetQuotaBytes() == 0 && s.Header.Level >= level.Two {
		budgetBytes = min(budgetBytes, smallPublishBytes)
	}
	giveBack := lease.BudgetBytes > r.GetNeedBytes() && s.spareIsWanted(lease)
	lease.BudgetBytes = budgetBytes
	s.leases.Renew(lease, s.Header.LoggedMs)
	return &pb.Result{Lease: lease.CloneVT(), Header: s.headerForLease(lease), FreeBytes: freeBytes, GiveBack: giveBack}
}

// headerForLease has what a lease's holder needs to know.
func (s Step) headerForLease(lease *pb.Lease) *pb.Header {
	if s.Header.Level == level.Zero {
		return s.Header.CloneVT()
	}
	h := &pb.Header{Settings: s.Header.Settings.CloneVT(), RawBytes: s.Header.RawBytes}
	if s.Header.Level >= level.Two {
		h.RawBytes += s.othersUploadBytes(lease)
	}
	return h
}

// othersUploadBytes is about what the large uploads that are under way take on the disks, but for that of a lease.
func (s Step) othersUploadBytes(lease *pb.Lease) (bytes uint64) {
	for _, room := range [...]staging{s.leases.jobs, s.leases.uncapped} {
		bytes += schema.Less(room.bytes, room.transactionBytes+room.sharedBytes)
	}
	if lease.Own && !lease.Upkeep {
		bytes = schema.Less(bytes, StagedBytes(lease))
	}
	scheme := block.SchemeFor(s.Header.Settings, "", block.MaxBytes)
	return bytes / uint64(max(1, scheme.GetData())) * uint64(block.Width(scheme))
}
