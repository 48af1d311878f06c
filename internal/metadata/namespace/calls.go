package namespace

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// An S3 client has no request IDs, but may name each call. Such a name has no birth, and comes with nearly every write, so
// it can be neither an outcome nor an idempotency key. Those that have succeeded are kept by the span of logged time in which
// they did, through that span and the next.
const callSpanMs = 3600_000

// maxAttemptBytes has a byte for each change of a piece, and holds an object's sums.
const maxAttemptBytes = MaxPieceChanges + 1024

// callKey takes in the changes too, so that a name that is used again for others does not lose them.
func callKey(span uint64, name, fingerprint []byte) []byte {
	return numberTextKey(tableCalls, span, digestOf(slices.Concat(fingerprint, name))[:NonceBytes])
}

// call is a write that has a name. The fingerprint is of its changes.
type call struct {
	name, fingerprint []byte
	attempt           *pb.Attempt
}

func newCall(name, fingerprint []byte, attempt *pb.Attempt) call {
	if len(attempt.GetReply()) > 0 {
		fingerprint = nil
	}
	return call{name, fingerprint, attempt}
}

// find returns the row of an attempt that has succeeded, and that this one repeats, or nil.
func (c call) find(rows *tables.Reader, h *pb.Header) *pb.Key {
	if len(c.name) == 0 {
		return nil
	}
	now := h.LoggedMs / callSpanMs
	for span := max(now, 1) - 1; span <= now; span++ {
		done := &pb.Key{}
		if rows.Get(callKey(span, c.name, c.fingerprint), done) && mayRepeat(c.attempt, done.Attempt) {
			return done
		}
	}
	return nil
}

func mayRepeat(attempt, earlier *pb.Attempt) bool {
	return !attempt.GetFirst() || !earlier.GetFirst() || attempt.ResentAs != "" && attempt.ResentAs == earlier.ResentAs
}

// replayCall answers a write whose call has already succeeded, and is nil for any other.
func (s step) replayCall(c call) *pb.Result {
	if done := c.find(s.rows, s.header); done != nil {
		return replayed(done.Version)
	}
	return nil
}

// recordCall follows a write that was applied. In a transaction it has no version.
func (s step) recordCall(c call, version uint64) {
	if len(c.name) > 0 {
		s.batch.Put(callKey(s.header.LoggedMs/callSpanMs, c.name, c.fingerprint), &pb.Key{Version: version, Attempt: c.attempt})
	}
}

// forgetCalls follows a step of logged time.
func (s step) forgetCalls(beforeMs uint64) {
	if from, to := max(beforeMs/callSpanMs, 1)-1, max(s.header.LoggedMs/callSpanMs, 1)-1; from < to {
		s.batch.DeleteRange(numberKey(tableCalls, from), numberKey(tableCalls, to))
	}
}
