package requests

import (
	"bytes"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A large commit that is sent again under its idempotency key, or its call's name, comes as an implicit transaction of its own. Were
// they all worked on in turn, each repeat would slow the first, and so bring on the next. So a repeat does nothing while an earlier
// attempt waits. It is then answered by that one's version, or else takes its place.
//
// Without either, a repeat is a commit of its own, and must be carried out. But it too waits for those ahead.

// Repeatable is false for the commits of format 2.10, which never ask again, and whose entries must apply as they did.
func Repeatable(t *pb.Transaction) bool {
	return t.GetAskAgain() && t.Kind == pb.Transaction_KIND_IMPLICIT && (t.WaitsForTwins || t.Commit.GetIdempotencyKey() != "" || len(t.Call) > 0)
}

// Repeats reports whether two waiting commits are attempts at the same.
func Repeats(t, first *pb.Transaction) bool {
	return Repeatable(t) && Repeatable(first) && t.Commit.GetIdempotencyKey() == first.Commit.GetIdempotencyKey() &&
		bytes.Equal(t.Call, first.Call) && bytes.Equal(t.Fingerprint, first.Fingerprint)
}
