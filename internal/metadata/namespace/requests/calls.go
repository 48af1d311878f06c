package requests

import (
	"encoding/binary"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// An S3 client has no request IDs, but may name each call. Such a name has no birth, and comes with nearly every write, so
// it can be neither an outcome nor an idempotency key. Those that have succeeded are kept by the span of logged time in which
// they did, through that span and the next.
const CallSpanMs = 3600_000

// MaxAttemptBytes has a byte for each change of a piece, and holds an object's sums.
const MaxAttemptBytes = schema.MaxPieceChanges + 1024

// callKey takes in the changes too, so that a name that is used again for others does not lose them.
func callKey(span uint64, name, fingerprint []byte) []byte {
	return schema.NumberTextKey(schema.Calls, span, DigestOf(slices.Concat(fingerprint, name))[:NonceBytes])
}

// call is a write that has a name. The fingerprint is of its changes.
type call struct {
	Name, fingerprint []byte
	Attempt           *pb.Attempt
}

// NewCall leaves the fingerprint out if the attempt brings its own reply.
func NewCall(name, fingerprint []byte, attempt *pb.Attempt) call {
	if len(attempt.GetReply()) > 0 {
		fingerprint = nil
	}
	return call{name, fingerprint, attempt}
}

// find returns the row of an attempt that has succeeded, and that this one repeats, or nil.
func (c call) find(rows *tables.Reader, h *pb.Header) *pb.Key {
	if len(c.Name) == 0 {
		return nil
	}
	now := h.LoggedMs / CallSpanMs
	for span := max(now, 1) - 1; span <= now; span++ {
		done := &pb.Key{}
		if rows.Get(callKey(span, c.Name, c.fingerprint), done) && mayRepeat(c.Attempt, done.Attempt, h.Level) {
			return done
		}
	}
	return nil
}

// mayRepeat takes an earlier date too, since a sibling's later attempt may have replaced the row that had it.
func mayRepeat(attempt, earlier *pb.Attempt, atLevel uint32) bool {
	return !attempt.GetFirst() || !earlier.GetFirst() ||
		attempt.ResentAs != "" && (attempt.ResentAs == earlier.ResentAs || atLevel >= level.Two && attempt.ResentAs < earlier.ResentAs)
}

// ReplayCall answers a write whose call has already succeeded, or that has been fenced. It is nil for any other.
func (s *Step) ReplayCall(c call) *pb.Result {
	if done := c.find(s.Rows, s.Header); done != nil {
		s.noteRetry(c.Attempt.GetTurn())
		return Replayed(done.Version)
	}
	return s.RefuseFenced(c.Attempt.GetTurn())
}

// RecordCall follows a write that was applied. In a transaction it has no version.
func (s *Step) RecordCall(c call, version uint64) {
	if turn := c.Attempt.GetTurn(); turn != nil {
		row := s.readTurns(turn)
		row.Applied = true
		s.writeTurns(turn, row)
		c.Attempt = c.Attempt.CloneVT()
		c.Attempt.Turn = nil
	}
	if len(c.Name) > 0 {
		s.Batch.Put(callKey(s.Header.LoggedMs/CallSpanMs, c.Name, c.fingerprint), &pb.Key{Version: version, Attempt: c.Attempt})
	}
}

// A call that is answered without a commit has no such row, and an attempt that its client gave up on may still be on its way.
// So that answer waits for a fence. It shuts out the attempts up to the one answered, and no later one, since the answer may be lost.

// Fence has the outcome "replayed" if it comes too late.
func (s *Step) Fence(turn *pb.Turn) *pb.Result {
	row := s.readTurns(turn)
	row.Fenced = max(row.Fenced, turn.GetNumber())
	s.writeTurns(turn, row)
	if row.Applied {
		return Replayed(0)
	}
	return apply.Succeeded(0)
}

// RefuseFenced is nil if the attempt may go on, as one without a turn may.
func (s *Step) RefuseFenced(turn *pb.Turn) *pb.Result {
	if turn == nil || s.readTurns(turn).Fenced < turn.Number {
		return nil
	}
	return apply.Failed(errFenced())
}

func errFenced() error {
	return errs.New(errs.Unavailable, "this attempt at the call, or a later one, has been answered already; nothing was applied")
}

func (s *Step) readTurns(turn *pb.Turn) *pb.Key {
	row, now := &pb.Key{}, s.Header.LoggedMs/CallSpanMs
	if !s.Rows.Get(turnsKey(now, turn), row) && now > 0 {
		s.Rows.Get(turnsKey(now-1, turn), row)
	}
	return row
}

func (s *Step) writeTurns(turn *pb.Turn, row *pb.Key) {
	s.Batch.Put(turnsKey(s.Header.LoggedMs/CallSpanMs, turn), row)
	s.noteRetry(turn)
}

func turnsKey(span uint64, turn *pb.Turn) []byte {
	return callKey(span, turn.GetName(), []byte("turns"))
}

// At level 0 the calls that were retried also have rows that lie together, which a seal lists. Nothing reads the list any more.
const (
	halfBytes    = NonceBytes / 2
	retriedBytes = halfBytes + 4
	maxRetried   = 512
)

func retriedPrefix(span uint64) []byte {
	return schema.NumberTextKey(schema.Calls, span, make([]byte, halfBytes))
}

func halfOf(turn *pb.Turn) []byte { return DigestOf(turn.GetName())[:halfBytes] }

func (s *Step) noteRetry(turn *pb.Turn) {
	if s.Header.Level == level.Zero && turn.GetNumber() > 1 {
		key, row := append(retriedPrefix(s.Header.LoggedMs/CallSpanMs), halfOf(turn)...), &pb.Key{}
		s.Rows.Get(key, row)
		s.Batch.Put(key, &pb.Key{Fenced: max(row.Fenced, turn.Number)})
	}
}

// ListRetried begins with the present span.
func (s *Step) ListRetried() (list []byte) {
	now := s.Header.LoggedMs / CallSpanMs
	for back := range min(now, 1) + 1 {
		rows := s.Rows.ScanPrefix(retriedPrefix(now - back))
		for ; rows.Valid() && len(list) < maxRetried*retriedBytes; rows.Next() {
			row := &pb.Key{}
			rows.Read(row)
			list = binary.BigEndian.AppendUint32(append(list, rows.Key()[len(rows.Key())-halfBytes:]...), row.Fenced)
		}
		rows.Close()
	}
	return list
}

// forgetCalls follows a step of logged time.
func (s *Step) forgetCalls(beforeMs uint64) {
	if from, to := max(beforeMs/CallSpanMs, 1)-1, max(s.Header.LoggedMs/CallSpanMs, 1)-1; from < to {
		s.Batch.DeleteRange(schema.NumberKey(schema.Calls, from), schema.NumberKey(schema.Calls, to))
	}
}
