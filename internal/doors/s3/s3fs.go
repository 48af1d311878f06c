package s3

import (
	"net/http"
	"regexp"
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

// zarrKey matches the names whose absence is no error to Zarr: those of chunks, and of what describes them.
var zarrKey = regexp.MustCompile(`(^|/)(c?\d+(\.\d+)*|\.z(attrs|array|group|metadata))$`)

// keepFromPassingForAbsent leaves other names alone, since programs catch errors by their kind, and aiobotocore does not retry this one.
// s3fs does.
func keepFromPassingForAbsent(w http.ResponseWriter, r *http.Request, failure s3err.S3Error) {
	_, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	status, code := failure.StatusCode(), failure.BaseError().Code
	reads := r.Method == http.MethodGet || r.Method == http.MethodHead
	failed := status == http.StatusForbidden || status == http.StatusGone || status >= http.StatusInternalServerError || code == "NoSuchBucket"
	if reads && failed && strings.Contains(r.UserAgent(), "aiobotocore/") && zarrKey.MatchString(key) {
		w.Header().Set(headerNotAbsent, notUTF8+" "+code)
	}
}
