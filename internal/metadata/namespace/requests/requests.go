package requests

import (
	"bytes"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// NonceBytes is the length of the random part of a request's ID.
	NonceBytes = 16

	// An outcome is kept for at least this long after its request's birth.
	OutcomeLifeMs = 3 * 60_000
	// The floor rises in steps, since each leaves a range tombstone.
	FloorStepMs = 30_000
	// A birth further ahead than this would keep its outcome beyond the bound.
	FarFutureMs = 60_000
	// Logged time stands still in an outage, and a client's reckoning of it does not. So Settle cancels an ID up to a week ahead.
	settledFutureMs = 7 * 24 * 3600_000
)

// ForgetOld follows logged time, which was beforeMs when the entry began. It raises the floor, below which no outcome is kept.
func (s *Step) ForgetOld(beforeMs uint64) {
	h := s.Header
	s.forgetCalls(beforeMs)
	s.outcomes.passTime(h.LoggedMs)
	if h.LoggedMs >= h.FloorMs+OutcomeLifeMs+FloorStepMs {
		floorMs := h.LoggedMs - OutcomeLifeMs
		s.Batch.DeleteRange(schema.NumberKey(schema.Outcomes, h.FloorMs/BirthSpanMs), schema.NumberKey(schema.Outcomes, floorMs/BirthSpanMs))
		h.FloorMs = floorMs
	}
}

// Recorded returns a request's outcome, or nil.
func (s *Step) Recorded(id *varvepb.RequestId) *pb.Result {
	if id.BirthMs >= s.Header.FloorMs {
		return s.findOutcome(id)
	}
	if result := (&pb.Result{}); s.Rows.Get(schema.SlowOutcomeKey(id), result) {
		return result
	}
	return nil
}

// Record makes a result the answer to every later attempt of its request.
func (s *Step) Record(id *varvepb.RequestId, result *pb.Result) {
	if result.Error != nil {
		result.Error.Settled = true
	}
	if id.BirthMs >= s.Header.FloorMs {
		s.addOutcome(id, result)
	}
}

// RecordLate is for a request that had to wait. If the floor has passed it, or soon will, its outcome is
// kept for good: its client has had no time to hear it, and such commits are few.
func (s *Step) RecordLate(id *varvepb.RequestId, result *pb.Result) {
	s.Record(id, result)
	if id.BirthMs+OutcomeLifeMs/2 < s.Header.LoggedMs {
		s.Batch.Put(schema.SlowOutcomeKey(id), result)
	}
}

// SameRequest compares two IDs.
func SameRequest(a, b *varvepb.RequestId) bool {
	return a.BirthMs == b.BirthMs && bytes.Equal(a.Nonce, b.Nonce)
}

// Check refuses an ID whose outcome could not be kept for as long as it must be.
func (s *Step) Check(command *pb.Command) error {
	var err *errs.Error
	switch id := command.Request; {
	case len(id.Nonce) != NonceBytes:
		return errs.New(errs.Invalid, "a request ID needs a nonce of %d bytes", NonceBytes)
	case s.Header.SealIndex != 0:
		return apply.ErrSealed()
	case id.BirthMs < s.Header.FloorMs:
		err = errs.New(errs.Unknown, "the request ID is so old that its outcome, if it had one, is forgotten")
	case command.GetSettle() != nil && s.Header.Level >= level.Two && id.BirthMs <= s.Header.LoggedMs+settledFutureMs:
		return nil
	case id.BirthMs > s.Header.LoggedMs+FarFutureMs:
		err = errs.New(errs.Invalid, "the request ID is from the future: the namespace's logged time is %d ms", s.Header.LoggedMs)
	default:
		return nil
	}
	err.StaleRequest = true
	return err
}
