package namespace

import (
	"bytes"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	// NonceBytes is the length of the random part of a request's ID.
	NonceBytes = 16

	// An outcome is kept for at least this long after its request's birth.
	outcomeLifeMs = 3 * 60_000
	// The floor rises in steps, since each leaves a range tombstone.
	floorStepMs = 30_000
	// A birth further ahead than this would keep its outcome beyond the bound.
	farFutureMs = 60_000
	// Logged time stands still in an outage, and a client's reckoning of it does not. So Settle cancels an ID up to a week ahead.
	settledFutureMs = 7 * 24 * 3600_000
)

// passTime moves logged time, which never goes back (rule 7), and the floor behind it.
//
// A replica sets its clock by each entry of another's. A stamp made before it had seen the last of those may be
// far ahead of them, and would make what they had just renewed seem old; so it moves nothing.
func (s step) passTime(entry *pb.Entry) {
	h := s.Header
	if entry.Clock != h.Clock {
		h.Clock, h.OtherClockIndex = entry.Clock, h.Applied
	}
	if entry.SeenIndex >= h.OtherClockIndex {
		beforeMs := h.LoggedMs
		h.LoggedMs = max(h.LoggedMs, entry.LoggedMs)
		s.forgetCalls(beforeMs)
	}
	s.outcomes.passTime(h.LoggedMs)
	if h.LoggedMs >= h.FloorMs+outcomeLifeMs+floorStepMs {
		floorMs := h.LoggedMs - outcomeLifeMs
		s.Batch.DeleteRange(schema.NumberKey(schema.Outcomes, h.FloorMs/birthSpanMs), schema.NumberKey(schema.Outcomes, floorMs/birthSpanMs))
		h.FloorMs = floorMs
	}
	if h.LoggedMs >= h.FatesMarkedMs+fateLifeMs {
		h.FatesOld, h.FatesMarked, h.FatesMarkedMs = h.FatesMarked, h.TransactionsBegun, h.LoggedMs
	}
}

// once gives every attempt of a request the same answer (rule 9). Failures are recorded too: else a
// late copy of a request that was told "conflict" could still win.
func (s step) once(command *pb.Command) *pb.Result {
	id := command.Request
	if result := s.recorded(id); result != nil {
		return result
	}
	if s.waitsToCommit(id) {
		return apply.Failed(errStillChecking())
	}
	if s.waitsForJob(id) {
		return apply.Failed(errStillWriting())
	}
	if err := s.checkRequest(command); err != nil {
		return apply.Failed(err)
	}
	result := s.markShown(command, s.serve(command))
	// These judge the attempt and not the request, which may be sent again in another form or later.
	if len(result.Refusals) == 0 && !result.TooLarge && !result.Overtaken && !result.Error.GetInProgress() && !result.Error.GetSendBytes() {
		s.record(id, result)
	}
	return result
}

// recorded returns a request's outcome, or nil.
func (s step) recorded(id *varvepb.RequestId) *pb.Result {
	if id.BirthMs >= s.Header.FloorMs {
		return s.findOutcome(id)
	}
	if result := (&pb.Result{}); s.Rows.Get(schema.SlowOutcomeKey(id), result) {
		return result
	}
	return nil
}

func (s step) record(id *varvepb.RequestId, result *pb.Result) {
	if result.Error != nil {
		result.Error.Settled = true
	}
	if id.BirthMs >= s.Header.FloorMs {
		s.addOutcome(id, result)
	}
}

// recordLate is for a request that had to wait. If the floor has passed it, or soon will, its outcome is
// kept for good: its client has had no time to hear it, and such commits are few.
func (s step) recordLate(id *varvepb.RequestId, result *pb.Result) {
	s.record(id, result)
	if id.BirthMs+outcomeLifeMs/2 < s.Header.LoggedMs {
		s.Batch.Put(schema.SlowOutcomeKey(id), result)
	}
}

func (s step) waitsToCommit(id *varvepb.RequestId) bool {
	return slices.ContainsFunc(s.Header.Committing, func(lease uint64) bool {
		return sameRequest(s.leases.Open[lease].Transaction.Commit.RequestId, id)
	})
}

func (s step) waitsForJob(id *varvepb.RequestId) bool {
	return slices.ContainsFunc(s.Header.Working, func(lease uint64) bool {
		waiter := waiterOf(s.leases.Open[lease].Transaction)
		return waiter != nil && sameRequest(waiter.Request, id)
	})
}

func sameRequest(a, b *varvepb.RequestId) bool {
	return a.BirthMs == b.BirthMs && bytes.Equal(a.Nonce, b.Nonce)
}

func errStillChecking() *errs.Error {
	err := errs.New(errs.Unknown, "the commit is large, and is still being checked; ask again")
	err.InProgress = true
	return err
}

func (s step) checkRequest(command *pb.Command) error {
	var err *errs.Error
	switch id := command.Request; {
	case len(id.Nonce) != NonceBytes:
		return errs.New(errs.Invalid, "a request ID needs a nonce of %d bytes", NonceBytes)
	case s.Header.SealIndex != 0:
		return errSealed()
	case id.BirthMs < s.Header.FloorMs:
		err = errs.New(errs.Unknown, "the request ID is so old that its outcome, if it had one, is forgotten")
	case command.GetSettle() != nil && s.Header.Level >= level.Two && id.BirthMs <= s.Header.LoggedMs+settledFutureMs:
		return nil
	case id.BirthMs > s.Header.LoggedMs+farFutureMs:
		err = errs.New(errs.Invalid, "the request ID is from the future: the namespace's logged time is %d ms", s.Header.LoggedMs)
	default:
		return nil
	}
	err.StaleRequest = true
	return err
}

// replay answers a commit whose idempotency key has already succeeded, and is nil for any other.
func (s step) replay(key string, c contents) *pb.Result {
	if key == "" {
		return nil
	}
	used := &pb.Key{}
	if findKey(s.Rows, s.Header, key, used) == nil {
		return nil
	}
	return replayUsed(key, used, c)
}

func replayUsed(key string, used *pb.Key, c contents) *pb.Result {
	if !c.match(used) {
		return apply.Failed(errs.New(errs.Invalid, "the idempotency key %q made version %d, with other paths or contents; use a new key", key, used.Version))
	}
	return replayed(used.Version)
}

func replayed(version uint64) *pb.Result {
	return &pb.Result{Outcome: &varvepb.Outcome{Version: version, Replayed: true}}
}

// useKey records that a key has made the head.
func (s step) useKey(key string, c contents) {
	if key == "" {
		return
	}
	row := c.key(s.Header.Head)
	if s.Header.Level >= level.Two {
		row.Changes = c.changes
	}
	s.keepKey(key, row)
}

func (s step) keepKey(key string, row *pb.Key) {
	s.Batch.Put(schema.TextKey(schema.Keys, key), row)
	s.Batch.Put(schema.NumberTextKey(schema.KeyAges, s.Header.LoggedMs, key), &pb.Mark{})
	if s.Header.OldestKeyMs == 0 {
		s.Header.OldestKeyMs = s.Header.LoggedMs + 1
	}
}

func keysDueMs(h *pb.Header) uint64 {
	if h.OldestKeyMs == 0 || h.Settings.GetKeepKeysForMs() == 0 {
		return schema.Never
	}
	return schema.Later(h.OldestKeyMs, h.Settings.GetKeepKeysForMs())
}

// forgetKeys drops the idempotency keys that are older than their owner wants them kept.
func (s step) forgetKeys(b apply.Budget) {
	h := s.Header
	if keysDueMs(h) > h.LoggedMs {
		return
	}
	ages := s.Rows.Scan(schema.NumberKey(schema.KeyAges, h.OldestKeyMs-1), tables.After(schema.TableKey(schema.KeyAges)))
	defer ages.Close()
	for ; ages.Valid(); ages.Next() {
		if h.OldestKeyMs = schema.NumberOf(ages.Key()) + 1; keysDueMs(h) > h.LoggedMs {
			return
		}
		s.Batch.Delete(schema.TextKey(schema.Keys, ages.Key()[schema.NumberedBytes:]))
		s.Batch.Delete(ages.Key())
		if b.Spent() {
			return
		}
	}
	h.OldestKeyMs = 0
}
