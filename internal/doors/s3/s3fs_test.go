package s3

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

func TestAiobotocoreGetsAPlainOverloadWhileItHasAttemptsLeft(t *testing.T) {
	for attempt, marked := range map[string]bool{"": false, "attempt=1": false, "ttl=x; attempt=4; max=5": false, "ttl=x; attempt=5; max=5": true} {
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/tiles/a", nil)
		r.Header = http.Header{"User-Agent": {"aiobotocore/3.10.0"}, "Amz-Sdk-Request": {attempt}}
		if WriteError(w, r, errs.New(errs.Overloaded, "later")); (w.Header().Get(headerNotAbsent) != "") != marked {
			t.Errorf("%q got %v", attempt, w.Header())
		}
	}
}
