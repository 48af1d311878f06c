package namespace

import (
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

const (
	// Collection's pieces are an eighth of the usual, so that commits wait a millisecond or two for one.
	collectionHalvings = 3
	// Collection that is due may wait for an eighth of the period of retention, within these bounds, or for so many commits.
	leastWaitMs, mostWaitMs = 500, 2000
	commitsPerCollection    = 32
)

// collect does a piece of each kind of collection.
func (s step) collect() {
	h, wasBehind, halvings := s.Header, s.Header.Behind, s.Halvings
	s.Halvings = max(halvings, collectionHalvings)
	s.tree.Expire()
	s.tree.DoCleanups()
	s.requests.ForgetKeys(s.Budget())
	s.forgetTransactionOutcomes(s.Budget())
	s.Halvings = halvings
	h.Behind = collectionDueMs(h) <= h.LoggedMs
	if !h.Behind {
		h.Debt = 0
	}
	if !wasBehind || !h.Behind {
		h.CollectedMs, h.CollectedHead = h.LoggedMs, h.Head
	}
}

// catchUp is collection's share of an Advance. Each of those costs a round of the log, which on a slow cluster takes far longer
// than a small piece does. So collection that has long been behind gets as much as other large work.
func (s step) catchUp() {
	h, b := s.Header, s.Budget()
	for range 1 << collectionHalvings {
		s.collect()
		if !h.Behind || h.LoggedMs < schema.Later(h.CollectedMs, mostWaitMs) || b.Spent() {
			return
		}
	}
}

// payDebt has collection ride in the entries that are sent anyway, now and then. It also keeps it up with any rate of
// commits: while it is behind, each entry owes it twice the work that it did itself.
func (s step) payDebt(work int) {
	h, piece := s.Header, uint64(max(1, s.PieceWork>>collectionHalvings))
	switch {
	case h.SealIndex != 0:
	case h.Behind:
		h.Debt = min(h.Debt+2*uint64(work), uint64(2*piecesPerEntry*s.PieceWork))
		for h.Debt >= piece {
			h.Debt -= piece
			s.collect()
		}
	case h.Head < h.CollectedHead+commitsPerCollection && h.LoggedMs < schema.Later(h.CollectedMs, collectionWaitMs(h)/2):
	case collectionDueMs(h) <= h.LoggedMs:
		s.collect()
	}
}

func collectionWaitMs(h *pb.Header) uint64 {
	return min(max(h.Settings.GetKeepForMs()/8, leastWaitMs), mostWaitMs)
}

// collectionTimes returns from when collection has work, and from when that needs an entry of its own.
func collectionTimes(h *pb.Header) (dueMs, advanceMs uint64) {
	dueMs = max(collectionDueMs(h), h.CollectedMs)
	if h.Behind {
		return dueMs, dueMs
	}
	return dueMs, min(schema.Later(dueMs, collectionWaitMs(h)), schema.QuarantineEndsMs(h))
}

// collectionDueMs returns the logged time from which Advance has something to collect.
func collectionDueMs(h *pb.Header) uint64 {
	if h.TransactionOutcomesForgotten < h.TransactionOutcomesOld {
		return 0
	}
	return min(tree.ExpiryDueMs(h), requests.KeysDueMs(h))
}

// advance gives each kind of large work one piece, so that none starves another.
func (s step) advance() *pb.Result {
	s.work()
	s.advanceStagedCommit()
	s.catchUp()
	return &pb.Result{More: s.Header.Behind}
}
