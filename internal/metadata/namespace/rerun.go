package namespace

import (
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Rerun answers, as the log would, a commit whose idempotency key is known to have succeeded. What a key has done never changes,
// so that takes no entry, and no room for the commit's bytes.
type Rerun struct {
	Used        *pb.Key
	fingerprint []byte
}

// Add counts a change in. A put has its blocks.
func (r *Rerun) Add(change *pb.Change) {
	r.fingerprint = addChanges(r.fingerprint, []*pb.Change{change})
}

// Result is the key's version, or the refusal of a commit that differs from the first.
func (r *Rerun) Result(options *varvepb.CommitOptions) *pb.Result {
	published := contents{fingerprint: r.fingerprint, doorHeaders: []byte{0}}
	return replayUsed(options.GetIdempotencyKey(), r.Used, published.compared(options))
}

// findCall returns the row of an idempotency key or a call that has succeeded, or nil.
func (q query) findCall(asked *pb.FindCall) *pb.Key {
	if asked.GetIdempotencyKey() == "" {
		return call{name: asked.GetCall(), attempt: asked.GetAttempt()}.find(q.rows, q.header)
	}
	if used := (&pb.Key{}); findKey(q.rows, q.header, asked.IdempotencyKey, used) != nil {
		return used
	}
	return nil
}
