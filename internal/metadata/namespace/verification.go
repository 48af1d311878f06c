package namespace

import (
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A commit that waits in the log may outlast its gateway and its client, and what the stores said before it began to wait
// grows old. So the log makes up to two verify requests, which its leader takes to the stores and answers with a Verification (rule 3).
//
// The first is for a commit that is unread: are its packs there, and the bytes that it brings sound? That may take hours, so it comes before the commit's turn,
// and holds up nobody. The second follows the turn and the check: are they still there?

const shortVerifyMs = 1000

// VerifyRequest is what a waiting commit needs to hear from the stores.
type VerifyRequest struct {
	Lease, AskedIndex uint64
	Transaction       string
	// Unread is set for the first question. Ours then says that the commit may also put back files of its base.
	Unread, Ours bool
	// Restores, in the second, says that it may have come to put back or copy more files since the first, as others overwrote them.
	Restores bool
	// LateSince, unless 0, says that its source has changed, and asks only about the intents written since that entry.
	LateSince uint64
}

// VerifyRequests returns those that are open.
func VerifyRequests(rows *tables.Reader) (open []VerifyRequest) {
	h := &pb.Header{}
	rows.Get(schema.TableKey(schema.Header), h)
	var ahead []*pb.Transaction
	for _, id := range h.Committing {
		lease := &pb.Lease{}
		rows.Get(schema.NumberKey(schema.Leases, id), lease)
		if slices.ContainsFunc(ahead, func(first *pb.Transaction) bool { return requests.Repeats(lease.Transaction, first) }) {
			continue
		}
		ahead = append(ahead, lease.Transaction)
		switch t, l := lease.Transaction, h.StagedCommit; {
		case t.GetUnreadIndex() != 0 && len(t.Jobs) == 0:
			open = append(open, VerifyRequest{Lease: id, AskedIndex: t.UnreadIndex, Transaction: t.Ref, Unread: true, Ours: t.OnConflict == "ours"})
		case l.GetLease() == id && awaitsVerification(l):
			open = append(open, VerifyRequest{Lease: id, AskedIndex: l.AskedIndex, Transaction: t.GetRef(), Restores: t.GetRestores() || t.GetWatchesCopies(), LateSince: l.LateSince})
		}
	}
	return open
}

func awaitsVerification(l *pb.StagedCommit) bool {
	return l.GetAskedIndex() != 0 && l.VerifiedIndex == 0
}

func (m *Machine) unread(lease uint64) bool {
	return m.leases.Open[lease].GetTransaction().GetUnreadIndex() != 0
}

func (m *Machine) readyForCheck(lease uint64) bool {
	return len(m.leases.Open[lease].GetTransaction().GetJobs()) == 0 && !m.unread(lease) && !m.follows(lease)
}

// commitCanAdvance reports whether some waiting commit needs more than the stores' word.
func (m *Machine) commitCanAdvance() bool {
	if l := m.header.StagedCommit; l != nil {
		return !awaitsVerification(l)
	}
	return slices.ContainsFunc(m.header.Committing, func(lease uint64) bool { return !m.unread(lease) && m.goesOn(lease) })
}

// prejudgeUnread spares the reading for a commit that is decided without it, as a repeat is once its first attempt has a version.
// It spares an implicit transaction its jobs too, since they add nothing to its fingerprint.
func (s step) prejudgeUnread() {
	for _, id := range slices.Clone(s.Header.Committing) {
		lease := s.leases.Open[id]
		if t := lease.Transaction; s.unread(id) && len(t.Jobs) == 0 || requests.Repeatable(t) && len(t.Jobs) > 0 {
			s.prejudgeTransaction(lease, t.Commit)
		}
	}
}

// verified reports whether a commit that has been checked may be published, and else makes the second verify request. An answer
// need not be followed at once by the last entry, so it holds only as long as the leader that brought it.
func (s step) verified(l *pb.StagedCommit, t *pb.Transaction) bool {
	answered := l.VerifiedIndex != 0 && cmp.Or(l.WholeIndex, l.VerifiedIndex) > s.Header.OtherClockIndex
	if !t.AskAgain || answered && !l.SourceChanged {
		return true
	}
	if !awaitsVerification(l) {
		if answered {
			s.lengthenHold(l)
		}
		gains := t.WatchesCopies && s.narrowVerifyRequest(l, answered)
		if answered && !gains {
			l.HoldingIndex = s.Index
			if s.Header.Level >= level.Two {
				l.AskedMs = s.Header.LoggedMs
			}
		}
		l.AskedIndex, l.VerifiedIndex, l.SourceChanged = s.Index, 0, false
	}
	return false
}

// narrowVerifyRequest leaves out of the next request what has been answered. It reports whether the verifications are long and getting
// shorter, so that it is too early to hold up writers for one.
func (s step) narrowVerifyRequest(l *pb.StagedCommit, answered bool) (gains bool) {
	tookMs := s.Header.LoggedMs - l.AskedMs
	l.AskedMs = s.Header.LoggedMs
	if !answered {
		l.WholeIndex, l.LateSince, l.TookMs = 0, 0, 0
		return false
	}
	gains = tookMs > shortVerifyMs && (l.LateSince == 0 || tookMs < l.TookMs/2)
	l.WholeIndex, l.LateSince, l.TookMs = cmp.Or(l.WholeIndex, l.VerifiedIndex), l.AskedIndex, tookMs
	return gains
}

func (s step) takeVerification(v *pb.Verification) *pb.Result {
	lease, l := s.leases.Open[v.GetLease()], s.Header.StagedCommit
	t := lease.GetTransaction()
	first := s.unread(v.GetLease()) && t.UnreadIndex == v.AskedIndex
	second := t.GetCommit() != nil && awaitsVerification(l) && l.Lease == v.Lease && l.AskedIndex == v.AskedIndex
	switch {
	case !first && !second:
		return &pb.Result{}
	case v.Unconfirmed != nil:
		s.refuseUnconfirmed(lease, t.Commit, v.Unconfirmed)
	case first:
		t.UnreadIndex = 0
		s.leases.Renew(lease, s.Header.LoggedMs)
	default:
		l.VerifiedIndex = s.Index
	}
	s.advanceStagedCommit()
	return &pb.Result{}
}
