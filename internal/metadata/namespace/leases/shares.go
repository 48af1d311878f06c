package leases

import (
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// This file shares out the staging room among keys (docs/operating.md#staged-bytes).

// A key with several jobs leaves KeyShare of the room that the others have left it. A job is a transaction, or an upload outside of one.
const KeyShare = 16

// holding is some of what a key has staged or reserved: in all, and in other jobs than the one that asks.
type holding struct{ bytes, otherJobsBytes uint64 }

// outgrows reports whether more bytes, out of the room that is free, would take it beyond its share. A lone job has no share, since
// the cap is also the size of the largest job. And a key may always have a little, for its small writes.
func (h holding) outgrows(bytes, room, whole uint64) bool {
	return h.otherJobsBytes > 0 && h.bytes+bytes > max((KeyShare-1)*schema.Less(room, bytes), halfKept(whole))
}

// checkShare is for an upload's own lease that has room for `extra` more bytes. Were it refused, its next try would need `again`.
func (s Step) checkShare(now staging, lease *pb.Lease, extra, again uint64) error {
	if s.LoggedBefore(apply.Format4) || lease.Holder == "" || extra == 0 {
		return nil
	}
	whole := s.Header.Settings.GetMaxStagedBytes()
	limit := whole - whole/KeptShare
	all, inTransactions, youngest := s.leases.holdings(lease)
	switch {
	case !all.outgrows(extra, schema.Less(limit, now.bytes), whole):
		return nil
	case now.isYoungest(lease.ForTransaction) && inTransactions.outgrows(again, schema.Less(limit, now.transactionBytes+now.sharedBytes), whole),
		youngest && inTransactions.outgrows(again, schema.Less(limit, inTransactions.bytes+now.sharedBytes), whole):
		// As at the cap, they could wait for each other for ever. So could the key's own, if no other key's ending would help.
		return errs.New(errs.Full, "the key's transactions hold %d of the %d bytes that the namespace stages, the rest is for other keys, and this is the youngest: "+
			"commit or abort it, and give its size when it begins again", inTransactions.bytes, limit)
	}
	err := errs.New(errs.Overloaded, "the upload needs %d bytes, and its key has %d of the namespace's %d staged already; the rest is for other keys", again, all.bytes, limit)
	err.RetryAfterMs = stagingRetryMs
	return err
}

// holdings sums up what the key of a lease holds, and what of that only the end of a transaction will free.
// It also reports whether the lease is for the youngest of the key's transactions that have written bytes.
func (t *totals) holdings(asking *pb.Lease) (all, inTransactions holding, youngest bool) {
	h, job := t.ofHolder(asking.Holder), jobOf(asking)
	all = holding{h.bytes, h.jobBytes - h.byJob[job]}
	inTransactions = holding{h.transactionBytes, h.transactionJobBytes - h.transactionsByJob[job]}
	return all, inTransactions, asking.ForTransaction != 0 && asking.ForTransaction == h.written.Last()
}
