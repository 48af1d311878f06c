package node

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/trust"
)

func TestPlainHTTPIsTakenOnlyFromLoopbackOrByTheFlag(t *testing.T) {
	for _, c := range []struct {
		from, path    string
		flag, allowed bool
	}{
		{"127.0.0.1:1", "/v1/Status", false, true},
		{"[::1]:1", "/v1/Status", false, true},
		{"10.0.0.7:1", "/v1/Status", false, false},
		{"10.0.0.7:1", "/tiles/a", false, false},
		{"10.0.0.7:1", "/metrics", false, true},
		{"10.0.0.7:1", "/readyz", false, true},
		{"10.0.0.7:1", "/v1/metrics", false, false},
		{"10.0.0.7:1", "/debug/pprof/heap", false, false},
		{"10.0.0.7:1", "/metrics?list-type=2", false, false},
		{"10.0.0.7:1", "/v1/Status", true, true},
		{"10.0.0.7:1", "/peer/link", true, false},
	} {
		request, reached := httptest.NewRequest(http.MethodGet, c.path, nil), false
		request.RemoteAddr = c.from
		behind := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { reached = true })
		Security{PlainHTTP: c.flag, port: new(trust.Port)}.screen(behind).ServeHTTP(httptest.NewRecorder(), request)
		if reached != c.allowed {
			t.Errorf("%+v: it got through: %v", c, reached)
		}
	}
}
