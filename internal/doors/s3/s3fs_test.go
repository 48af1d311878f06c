package s3

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/versity/versitygw/s3err"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// An SDK may give up at any attempt, when its budget of retries has gone.
func TestEveryFailureToReadWhatZarrWouldFillInIsMarked(t *testing.T) {
	marks := func(agent, key string, err error) bool {
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/tiles/"+key, nil)
		r.Header = http.Header{"User-Agent": {agent}, "Amz-Sdk-Request": {"attempt=1; max=3"}}
		WriteError(w, r, err)
		return w.Header().Get(headerNotAbsent) != ""
	}
	const agent = "aiobotocore/3.10.0"
	for _, err := range []error{errs.New(errs.Overloaded, "later"), errs.New(errs.Denied, "no"), errs.New(errs.NotFound, "no namespace"), errGone("merged")} {
		for key, want := range map[string]bool{"0": true, "cube/0.12": true, "cube/c/1/2": true, "cube/.zattrs": true, "a": false, "0/scan1.2": false, "": false} {
			if marks(agent, key, err) != want || marks("Boto3/1.43", key, err) {
				t.Errorf("%q, with %v", key, err)
			}
		}
	}
	for _, code := range []s3err.ErrorCode{s3err.ErrNoSuchKey, s3err.ErrNotModified, s3err.ErrPreconditionFailed} {
		if err := s3err.GetAPIError(code); marks(agent, "cube/0", err) {
			t.Errorf("%v is marked", err)
		}
	}
}
