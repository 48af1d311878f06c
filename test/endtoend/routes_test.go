package endtoend

import (
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// The native and the S3 operations have tables of their own. These are all the other routes, and the ways round a door. Each
// is tried on a connection that an admin has just used, and which the lean path has taken over.
func TestNoOtherRouteOpensToAStrangerOrToAnotherLab(t *testing.T) {
	s := scene.New(t, 3, client.Settings{})
	scene.Put(t, s.C, "tiles/kept", []byte("the secret"))
	scene.Snapshot(t, s.C, "tiles", "paper")
	routes := []string{
		"GET /v1/files/tiles/kept", "GET /v1/files/other/../tiles/kept", "GET /v1/../tiles/kept", "GET /tiles/kept", "GET /tiles--paper?list-type=2",
		"GET /metrics?list-type=2", "POST /v1/Init", "GET /_console/cluster", "POST /_console/ns/tiles/pin?name=mine",
	}
	for _, path := range []string{"link", "stream", "greet", "join"} {
		for _, disguise := range []string{"/peer/", "/%70eer/", "/v1/../peer/"} {
			routes = append(routes, "GET "+disguise+path, "POST "+disguise+path, "POST "+disguise+path+"?X-Amz-Signature=0")
		}
	}
	for _, page := range []string{"files", "file?path=kept", "download?path=kept", "log", "diff?from=v0", "snapshots", "cite?at=paper", "manifest?at=paper"} {
		routes = append(routes, "GET /_console/ns/tiles/"+page)
	}
	for _, profile := range []string{"", "heap", "goroutine", "cmdline", "profile?seconds=1", "trace?seconds=1", "symbol"} {
		routes = append(routes, "GET /debug/pprof/"+profile)
	}
	for who, key := range map[string]client.Config{"no key": {}, "another lab's key": newKey(t, s.C, "lab", rightIn("other", client.AdminRight))} {
		for _, endpoint := range []string{s.Endpoint(), strings.Replace(s.Endpoint(), "https", "http", 1)} {
			transport := harness.Keyless()
			defer transport.CloseIdleConnections()
			jar, _ := cookiejar.New(nil)
			admin, caller := &http.Client{Transport: harness.Admin().WithKey(transport)}, &http.Client{Transport: key.WithKey(transport), Jar: jar}
			ask := func(c *http.Client, line, form string) (int, string) {
				method, path, _ := strings.Cut(line, " ")
				request, err := http.NewRequestWithContext(t.Context(), method, endpoint+path, strings.NewReader(form))
				must(t, err)
				request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
				response, err := c.Do(request)
				must(t, err)
				defer response.Body.Close()
				text, err := io.ReadAll(response.Body)
				must(t, err)
				return response.StatusCode, string(text)
			}
			own := routes
			if key.AccessKey == "" {
				own = append(own, "GET /v1/metrics")
			} else if status, _ := ask(caller, "POST /_console/sign-in", url.Values{"access_key": {key.AccessKey}, "secret_key": {key.SecretKey}}.Encode()); status != http.StatusOK {
				t.Fatalf("signing in gives %d", status)
			}
			for _, route := range own {
				ask(admin, "GET /v1/files/tiles/kept", "")
				if status, text := ask(caller, route, ""); status/100 != 4 || status == http.StatusUnprocessableEntity || strings.Contains(text, "the secret") {
					t.Errorf("%s at %s with %s gives %d %.200s", route, endpoint, who, status, text)
				}
			}
			for _, route := range []string{"GET /metrics", "GET /v1/metrics", "GET /_console/"} {
				if _, text := ask(caller, route, ""); strings.Contains(text, "tiles") {
					t.Errorf("%s with %s names the namespace", route, who)
				}
			}
		}
	}
}
