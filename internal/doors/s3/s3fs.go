package s3

import (
	"net/http"
	"strings"

	"github.com/versity/versitygw/s3err"
)

// s3fs makes an OSError of every error of S3's, and Zarr 2 takes any OSError for a chunk that was never written, and reads zeros.
// No status or code helps. But aiobotocore, which s3fs stands on, raises another kind of error for a header that is not UTF-8.
// HTTP allows such bytes, so the reply keeps its status and its document, and passes any proxy.
const (
	headerNotAbsent = "Varve-Not-Absent"
	notUTF8         = "\xa7"
)

// keepFromPassingForAbsent marks the failure to read an object that a running job could read a moment ago.
func keepFromPassingForAbsent(w http.ResponseWriter, r *http.Request, failure s3err.S3Error) {
	_, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	status, code := failure.StatusCode(), failure.BaseError().Code
	reads := key != "" && (r.Method == http.MethodGet || r.Method == http.MethodHead)
	// By default aiobotocore does not retry that kind, so a failure that may pass is marked only at its last attempt.
	last := ofAttempt(r, "max=") != "" && ofAttempt(r, "max=") == ofAttempt(r, "attempt=")
	if reads && strings.Contains(r.UserAgent(), "aiobotocore/") &&
		(status == http.StatusGone || status >= http.StatusInternalServerError && last || code == "InvalidAccessKeyId") {
		w.Header().Set(headerNotAbsent, notUTF8+" "+code)
	}
}
