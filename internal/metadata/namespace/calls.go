package namespace

import (
	"slices"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// An S3 client has no request IDs, but may name each call. Such a name has no birth, and comes with nearly every write, so
// it can be neither an outcome nor an idempotency key. Those that have succeeded are kept by the span of logged time in which
// they did, through that span and the next.
const callSpanMs = 3600_000

// callKey takes in the changes too, so that a name that is used again for others does not lose them.
func callKey(span uint64, call, fingerprint []byte) []byte {
	return numberTextKey(tableCalls, span, digestOf(slices.Concat(fingerprint, call))[:NonceBytes])
}

// replayCall answers a write whose call has already succeeded, and is nil for any other.
func (s step) replayCall(call, fingerprint []byte) *pb.Result {
	if len(call) == 0 {
		return nil
	}
	now := s.header.LoggedMs / callSpanMs
	for span := max(now, 1) - 1; span <= now; span++ {
		if done := (&pb.Key{}); s.rows.Get(callKey(span, call, fingerprint), done) {
			return replayed(done.Version)
		}
	}
	return nil
}

// recordCall follows a write that was applied. In a transaction it has no version.
func (s step) recordCall(call, fingerprint []byte, version uint64) {
	if len(call) > 0 {
		s.batch.Put(callKey(s.header.LoggedMs/callSpanMs, call, fingerprint), &pb.Key{Version: version})
	}
}

// forgetCalls follows a step of logged time.
func (s step) forgetCalls(beforeMs uint64) {
	if from, to := max(beforeMs/callSpanMs, 1)-1, max(s.header.LoggedMs/callSpanMs, 1)-1; from < to {
		s.batch.DeleteRange(numberKey(tableCalls, from), numberKey(tableCalls, to))
	}
}
