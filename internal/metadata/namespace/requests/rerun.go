package requests

import (
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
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
	r.fingerprint = AddChanges(r.fingerprint, []*pb.Change{change})
}

// Result is the key's version, or the refusal of a commit that differs from the first.
func (r *Rerun) Result(options *varvepb.CommitOptions) *pb.Result {
	published := Contents{Fingerprint: r.fingerprint, doorHeaders: []byte{0}}
	return replayUsed(options.GetIdempotencyKey(), r.Used, published.Compared(options))
}

// FindCall returns the row of an idempotency key or a call that has succeeded, or nil.
func FindCall(rows *tables.Reader, h *pb.Header, asked *pb.FindCall) *pb.Key {
	if asked.GetIdempotencyKey() == "" {
		return call{Name: asked.GetCall(), Attempt: asked.GetAttempt()}.find(rows, h)
	}
	if used := (&pb.Key{}); FindKey(rows, h, asked.IdempotencyKey, used) != nil {
		return used
	}
	return nil
}
