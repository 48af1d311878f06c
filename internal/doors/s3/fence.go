package s3

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// An SDK's caller sees only the last attempt's answer, and takes it for the call's. An earlier attempt may have been applied, or may
// still wait in a paused gateway. So an answer that does not come from a commit is given only once the log has shut out the other
// attempts, and has found that none was applied. Where that cannot be done, a retry is told "perhaps".

// requestName is the same in all attempts at a call, and nil if they have no ID.
func (r *request) requestName() []byte {
	id := r.Header.Get("Amz-Sdk-Invocation-Id")
	if id == "" {
		return nil
	}
	asked := r.Header.Clone()
	maps.DeleteFunc(asked, func(name string, _ []string) bool {
		return !strings.HasPrefix(name, "If-") && !strings.HasPrefix(name, amzPrefix+"If-") && !strings.HasPrefix(name, headerCopySource)
	})
	name := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q %q %q %q", r.caller.Name(), id, r.Method, r.bucket, r.key, r.query, asked))
	return name[:]
}

// turnNumber is 0 unless the request has an ID, and says which attempt it is.
func (r *request) turnNumber() uint32 {
	number, err := strconv.ParseUint(r.attemptNumber(), 10, 32)
	if err != nil || r.Header.Get("Amz-Sdk-Invocation-Id") == "" {
		return 0
	}
	return uint32(number)
}

func (r *request) isRetry() bool { return r.turnNumber() > 1 }

// turn is nil if the request has no number.
func (r *request) turn() *pb.Turn {
	if r.turnNumber() == 0 {
		return nil
	}
	return &pb.Turn{Name: r.requestName(), Number: r.turnNumber()}
}

// refuseCall returns what the caller may be told of this attempt's failure.
func (r *request) refuseCall(failure error) error {
	named := translate(failure)
	// These go by what was found, so that a proxy's copy of a first attempt might fare otherwise.
	passing := slices.Contains([]int{http.StatusNotFound, http.StatusConflict, http.StatusGone, http.StatusPreconditionFailed, http.StatusNotImplemented}, named.StatusCode())
	why := named.BaseError().Code + ": " + named.BaseError().Description
	switch {
	case r.final || r.Method == http.MethodGet || r.Method == http.MethodHead || named.BaseError().Code == "InternalError":
		return failure
	case !r.isRetry() && (!r.mayFence || !passing):
		return failure
	case !r.mayFence || errs.Is(failure, errs.Unavailable):
		return errOtherAttempt(why)
	}
	if err := r.fence(why); err != nil {
		return err
	}
	return failure
}

// fence returns nil if the call may be given an answer that has applied nothing.
func (r *request) fence(answer string) error {
	if r.turnNumber() == 0 || r.sharesIDs() && !r.isRetry() {
		return nil // Its like is a forked process's own write.
	}
	applied, err := r.gateway.Commits.Fence(r.ctx, r.namespace, r.turn())
	if applied || err != nil && (r.isRetry() || !errs.Is(err, errs.NotFound)) {
		return errOtherAttempt(answer)
	}
	r.final = true
	return nil
}

func errOtherAttempt(answer string) error {
	return errs.New(errs.Unknown, "this attempt applied nothing (%s), but another at the same call may have been applied, or may yet be", answer)
}
