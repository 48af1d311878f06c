package namespace

import (
	"fmt"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// transactionsPerEra fits era.Last of them in a ref.
	transactionsPerEra = 1 << 30
	// quarantineMs leaves the time to find a disk that was thought lost. It is a week.
	quarantineMs = 7 * 24 * 3600_000
)

// beginEra is the first entry after the loss of a majority (rule 11). The lost log may have gone on from this very state, so every
// number that it could have given is stepped over, and nothing that it could have erased is counted on.
//
// It makes a version with no changes, whose number is the entry's index. So the head never goes back, and a condition on an older one fails.
func (s step) beginEra(told *varvepb.Recovery) *pb.Result {
	h := s.Header
	if !era.Begins(s.Index) || s.Index <= h.Head && h.Mirror == nil {
		return apply.Failed(errs.New(errs.Invalid, "entry %d cannot begin an era", s.Index))
	}
	gap := &pb.Gap{
		Recovery: &varvepb.Recovery{
			LastVersion: h.Head, LastVersionUnixMs: tree.ReadVersion(s.Rows, h.Head).GetUnixMs(), ResumedVersion: s.Index + h.EraOffset, UnixMs: s.UnixMs,
			Complete: told.GetComplete(), MissingEntries: told.GetMissingEntries(),
		},
		// No leader's clock has stamped this entry, so the last one before it is another clock's.
		LastTransaction: h.TransactionsBegun, FirstLease: h.OtherClockIndex + 1,
	}
	if !told.GetComplete() {
		gap.QuarantinedUntilMs = schema.Later(h.LoggedMs, quarantineMs)
	}
	passed := era.Of(s.Index) - era.Of(h.OtherClockIndex)
	gap.ResumedTransaction = h.TransactionsBegun + uint64(passed)*transactionsPerEra
	s.endAllButBranches(gap)
	s.blocks.DoubtStores()
	h.Gaps, h.TransactionsBegun = append(schema.PassedGaps(h), gap), gap.ResumedTransaction
	if h.Mirror != nil {
		return s.resumeMirror(gap)
	}
	message := fmt.Sprintf("recovered from version %d", gap.Recovery.LastVersion)
	s.tree.AddVersion(&pb.Version{UnixMs: s.UnixMs, Message: message, ChangesBefore: h.Changes}, false)
	return apply.Succeeded(h.Head)
}

// endAllButBranches ends the leases, whose shards the lost log may have had erased, and the transactions, which may lack writes
// that their clients were told of and so would commit in part. A branch stays, but no longer waits to merge: the lost log may have refused that.
func (s step) endAllButBranches(gap *pb.Gap) {
	for _, id := range s.leases.IDs() {
		switch lease := s.leases.Open[id]; {
		case lease == nil:
		case lease.Transaction.GetBranch():
			if lease.Transaction.Commit != nil && s.Header.Level >= level.Two {
				s.stopWaiting(lease, apply.Failed(errs.New(errs.Unavailable, "the namespace was recovered while the merge waited; nothing was applied")))
			}
		case lease.Transaction == nil:
			gap.FirstLease = min(gap.FirstLease, id)
			s.endLease(&pb.EndLease{Lease: id})
		default:
			if lease.Transaction.Kind == pb.Transaction_KIND_LONG {
				gap.Recovery.EndedTransactions++
			}
			s.discard(lease, errs.New(errs.Unavailable, "the namespace was recovered while it was open, and has nothing of what it wrote"))
		}
	}
}

func errLostTransaction(ref string) error {
	return errs.New(errs.NotFound, "%s began in the part of the log that was lost before the namespace was recovered, which has nothing of what it wrote", ref)
}
