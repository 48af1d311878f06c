package check

import (
	"net/http"
	"testing"
)

func TestAVersionIDMayBeBoundToItsOwnNamespaceOnly(t *testing.T) {
	for id, want := range map[string]uint64{"v3": 3, "v3_77": 3, "v3_78": 0, "v3_177": 0, "v3_": 0, "v3_x": 0, "": 0} {
		if got := (s3Reply{header: http.Header{"X-Amz-Version-Id": {id}}}).version(77); got != want {
			t.Errorf("%q is read as version %d, want %d", id, got, want)
		}
	}
}
