package s3

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A write whose reply was lost is sent again. It must neither be applied again, over whatever came between, nor be refused
// because of itself. AWS's SDKs keep an ID through their retries, and of that the door makes a call, which the log applies once.

// invocation is that ID, or "".
func (r *request) invocation() string {
	if r.sharesIDs() && r.uploadID() != "" {
		return "" // A part does no harm by coming again, and an upload is completed once.
	}
	return r.Header.Get("Amz-Sdk-Invocation-Id")
}

// sharesIDs reports whether another process may make the same call under the same ID. The SDKs for C++, which pyarrow uses,
// and for Rust draw theirs from a generator that a forked process inherits.
func (r *request) sharesIDs() bool {
	agent := r.UserAgent()
	return strings.Contains(agent, "aws-sdk-cpp/") || strings.Contains(agent, "aws-sdk-rust/")
}

// attemptNumber is "" if the request does not say.
func (r *request) attemptNumber() string {
	for field := range strings.SplitSeq(r.Header.Get("Amz-Sdk-Request"), ";") {
		if number, ok := strings.CutPrefix(strings.TrimSpace(field), "attempt="); ok {
			return number
		}
	}
	return ""
}

// attempt is nil unless the log needs more than the call's name.
func (r *request) attempt() *pb.Attempt {
	first := r.sharesIDs() && (r.attemptNumber() == "1" || r.attemptNumber() == "")
	if r.invocation() == "" || !first && r.keep == nil {
		return nil
	}
	attempt := &pb.Attempt{First: first}
	if first {
		// If a connection that it had used before ends without a byte, libcurl or a proxy sends the request again, unknown to the SDK.
		attempt.ResentAs = r.Header.Get("X-Amz-Date")
	}
	return attempt
}

// call names the write. Unless it keeps its reply, the log adds the paths and the contents.
func (r *request) call(first *pb.Object) []byte {
	id := r.invocation()
	if id == "" {
		return nil
	} else if r.keep != nil {
		first = nil // A copy's is the source's, which may change.
	}
	call := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q %q %q %q%s", r.caller.Name(), id, r.ref, r.uploadID(),
		r.Header["If-Match"], r.Header["If-None-Match"], first.GetHeaders(), r.asked))
	return call[:]
}

// mayHaveSucceeded reports whether it could be an earlier attempt's own write that makes the request's condition fail.
func (r *request) mayHaveSucceeded(failure error) bool {
	failed := noSuchKey(failure) || translate(failure).StatusCode() == http.StatusPreconditionFailed
	return failed && r.invocation() != "" && (r.attemptNumber() != "1" || r.attempt().GetResentAs() != "")
}

// findEarlier follows a write that keeps its reply. It returns the record of an earlier attempt that has succeeded, or else
// this one's failure, which may be nil.
func (r *request) findEarlier(failure error) (*pb.Key, error) {
	refused := failure != nil &&
		slices.Contains([]int{http.StatusNotFound, http.StatusConflict, http.StatusGone, http.StatusPreconditionFailed, http.StatusNotImplemented}, translate(failure).StatusCode())
	switch {
	case r.attempt() == nil || failure != nil && !refused && r.outcome == nil:
		return nil, failure
	case r.outcome != nil && !r.outcome.Replayed || r.sharesIDs() && !refused:
		return nil, failure
	}
	earlier, err := r.gateway.Reads.FindCall(r.ctx, r.namespace, &pb.FindCall{Call: r.call(nil), Attempt: r.attempt()})
	switch {
	case earlier != nil && r.sharesIDs():
		return nil, errWhoseCall()
	case earlier != nil:
		return earlier, nil
	case r.outcome != nil:
		return nil, errs.New(errs.Unknown, "an earlier attempt has been applied, and its reply cannot be found")
	case err != nil:
		return nil, err
	}
	return nil, failure
}

// checkStanding answers what looks like a repeat, from an SDK that shares its IDs. What has been applied may be this request's
// earlier attempt, or another process's write. To apply it would be wrong in the one case, and to acknowledge it in the other,
// unless it has no condition and would change nothing.
func (r *request) checkStanding(changes []*pb.Change) (version uint64, _ error) {
	deletesOnCondition := func(c *pb.Change) bool { return c.Change.GetDelete() != nil && !c.Change.GetDelete().MissingOk }
	if r.Header["If-Match"] != nil || r.Header["If-None-Match"] != nil || slices.ContainsFunc(changes, deletesOnCondition) {
		return 0, errWhoseCall()
	}
	for _, change := range changes {
		d, err := r.gateway.Reads.Peek(r.ctx, locate(r.bucket, change.Change.Path).address(pb.Detail_DETAIL_OBJECT))
		put, o := change.Change.GetPut(), change.Object
		if put == nil && noSuchKey(err) {
			continue
		}
		if put == nil || err != nil || d.Object().Etag != o.Etag || d.Object().Checksum != o.Checksum || !slices.Equal(d.Object().Headers, o.Headers) ||
			d.File.ContentType != put.ContentType || !maps.Equal(d.File.Metadata, put.Metadata) {
			return 0, errWhoseCall()
		}
		version = d.File.Version
	}
	return version, nil
}

func errWhoseCall() error {
	return errs.New(errs.Unknown, "this write has been applied under this ID, either for an earlier attempt or for a forked process that has the same IDs")
}
