package endtoend

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// doorRequest is about the namespace NS. Its headers are names and values in turn.
type doorRequest struct {
	status       int
	target, body string
	headers      []string
}

func doorRequests() []doorRequest {
	r := func(status int, target, body string, headers ...string) doorRequest {
		return doorRequest{status, target, body, headers}
	}
	published := string(scene.PublishBody{}.File("published", []byte("in parts")).Commit())
	return []doorRequest{
		r(404, "POST GetNamespace", `{"name": "NS"}`),
		r(200, "POST CreateNamespace", `{"name": "NS", "settings": {"protection": "replicated"}}`),
		r(409, "POST CreateNamespace", `{"name": "NS", "settings": {"protection": "replicated"}}`),
		r(200, "PUT files/NS/a?message=first", "0123456789", "Content-Type", "text/plain", "Varve-Metadata", "lab=12", "Idempotency-Key", "job"),
		r(200, "PUT files/NS/a?message=first", "0123456789", "Content-Type", "text/plain", "Varve-Metadata", "lab=12", "Idempotency-Key", "job"),
		r(400, "PUT files/NS/a", "other bytes", "Idempotency-Key", "job"),
		r(200, "PUT files/NS/empty", ""),
		r(200, "PUT files/NS/gr%C3%B6%C3%9Fe/a%20b%3F+c", "escaped"),
		r(409, "PUT files/NS/a?if_absent", "late"),
		r(400, "PUT files/NS/a?no_such_condition", "x"),
		r(400, "PUT files/NS/a", "x", "Varve-Sha256", strings.Repeat("0", 64)),
		r(400, "PUT files/NS/a", "x", "Content-Encoding", "gzip"),
		r(400, "PUT files/NS/a", "x", "If-Match", "*"),
		r(400, "PUT files/NS@v1/a", "x"),
		r(200, "POST publish/NS", published),
		r(400, "POST publish/NS", published[:len(published)-4]),
		r(200, "GET files/NS/a", ""),
		r(200, "GET files/NS/empty", ""),
		r(200, "GET files/NS/gr%C3%B6%C3%9Fe/a%20b%3F+c", ""),
		r(206, "GET files/NS/a", "", "Range", "bytes=2-4"),
		r(206, "GET files/NS@v1/a", "", "Range", "bytes=-3"),
		r(416, "GET files/NS/a", "", "Range", "bytes=20-"),
		r(200, "GET files/NS/a", "", "Range", "bytes=2-4", "If-Range", `"another"`),
		r(304, "GET files/NS/a", "", "If-None-Match", "*"),
		r(409, "GET files/NS/a", "", "If-Match", `"another"`),
		r(404, "GET files/NS/absent", ""),
		r(404, "GET files/NS@v99/a", ""),
		r(403, "GET files/NS/a", "", "Authorization", "Basic bm86Ym9keQ=="),
		r(200, "POST CreateSnapshot", `{"namespace": "NS", "name": "paper"}`),
		r(200, "POST Commit", `{"namespace": "NS", "changes": [{"path": "b", "copy": {"from": "a", "move": true}}]}`),
		r(404, "POST Commit", `{"namespace": "NS", "changes": [{"path": "a", "delete": {}}]}`),
		r(200, "POST List", `{"namespace": "NS", "recursive": true, "metadata": true}`),
		r(200, "POST ReadFiles", `{"namespace": "NS", "ref": "paper", "paths": ["a", "absent"]}`),
		r(200, "POST Log", `{"namespace": "NS"}`),
		r(200, "POST Diff", `{"namespace": "NS", "from_ref": "paper"}`),
		r(200, "POST ListSnapshots", `{"namespace": "NS"}`),
		r(200, "POST BeginTransaction", `{"namespace": "NS", "branch": "draft"}`),
		r(200, "PUT files/NS@draft/c", "drafted"),
		r(200, "GET files/NS@draft/c", ""),
		r(200, "POST CommitTransaction", `{"namespace": "NS", "transaction": "draft"}`),
		r(409, "POST DeleteNamespace", `{"name": "NS"}`),
		r(400, "POST List", `{"namespace": "NS", "no_such_field": 1}`),
		r(400, "POST List", `{"namespace": `),
		r(400, "POST List", "\xff\xff", "Content-Type", varvepb.ContentType),
		r(400, "GET List", ""),
		r(400, "POST NoSuchMethod", `{}`),
	}
}

// ownToANamespace matches what two namespaces with one history do not share.
var ownToANamespace = regexp.MustCompile(`"(\w*id|\w*_ms|written|replicas|leader|gateways|keepers)":\s*("[^"]*"|\[[^]]*\]),?|=\d{15,}|\s`)

// send returns the reply as text, without what must differ.
func (r doorRequest) send(t *testing.T, via *http.Transport, endpoint, namespace string) string {
	method, path, _ := strings.Cut(strings.ReplaceAll(r.target, "NS", namespace), " ")
	request, err := http.NewRequestWithContext(t.Context(), method, endpoint+"/v1/"+path, strings.NewReader(strings.ReplaceAll(r.body, "NS", namespace)))
	must(t, err)
	request.SetBasicAuth(harness.Admin().AccessKey, harness.Admin().SecretKey)
	for i := 0; i < len(r.headers); i += 2 {
		request.Header.Set(r.headers[i], r.headers[i+1])
	}
	response, err := via.RoundTrip(request)
	must(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if must(t, err); response.StatusCode != r.status {
		t.Errorf("%s %q in %s gives %d, want %d: %s", r.target, r.body, namespace, response.StatusCode, r.status, body)
	}
	if strings.HasPrefix(path, "publish/") && response.StatusCode == http.StatusOK {
		outcome := &varvepb.Outcome{}
		must(t, outcome.UnmarshalVT(body))
		body = fmt.Append(nil, outcome.Version, outcome.Replayed)
	}
	var text strings.Builder
	passing := map[string]bool{"Date": true, "Last-Modified": true, "Content-Length": method != http.MethodGet, varvepb.HeaderBusy: true, varvepb.HeaderGateways: true}
	must(t, response.Header.WriteSubset(&text, passing))
	return ownToANamespace.ReplaceAllString(strings.ReplaceAll(text.String()+string(body), namespace, "NS"), "")
}

// A small request on a connection that has had one is served by package lean, and any other by net/http.
func TestBothHTTPDoorsAnswerAlike(t *testing.T) {
	endpoint := scene.Start(t, 4).Node("n1").Endpoint
	kept, single := harness.Keyless(), harness.Keyless()
	single.DisableKeepAlives = true
	defer kept.CloseIdleConnections()
	for _, r := range doorRequests() {
		doorRequest{status: http.StatusOK, target: "POST ListNamespaces", body: "{}"}.send(t, kept, endpoint, "lean")
		if lean, full := r.send(t, kept, endpoint, "by-lean"), r.send(t, single, endpoint, "by-full"); lean != full {
			t.Errorf("%s %q is answered\n%s\nby the lean door, and by the other\n%s", r.target, r.body, lean, full)
		}
	}
}
