package node_test

import "testing"

func TestNoWebPageOfAnotherSiteChangesAnythingOnANodeWithoutKeys(t *testing.T) {
	d := newDoor(t)
	d.want(200, "PUT /v1/files/tiles/a", "kept")
	for _, page := range [][]string{
		{"Origin", "http://elsewhere.example", "Sec-Fetch-Site", "cross-site"},
		{"Origin", "http://n1:8080", "Sec-Fetch-Site", "same-site"},
		{"Origin", "http://elsewhere.example"},
		{"Origin", "null"},
		// This one has pointed its own name at the node.
		{"Origin", "http://elsewhere.example:1", "Host", "elsewhere.example:1"},
	} {
		page = append(page, "Content-Type", "text/plain")
		d.want(403, "POST /tiles?delete", "<Delete><Object><Key>a</Key></Object></Delete>", page...)
		d.want(403, "POST /_console/ns/tiles/pin?name=paper", "", page...)
		for _, path := range []string{"/v1/publish/tiles", "/v1/Init", "/v1/RecoverRoot", "/peer/join", "/peer/greet", "/peer/stream"} {
			d.want(403, "POST "+path, "", page...)
		}
		d.want(403, "POST /v1/DeleteNamespace", `{"name": "tiles"}`, page...)
	}
	d.wantHead(1)
	for _, get := range []string{"GET /v1/files/tiles/a", "GET /tiles/a", "GET /_console/ns/tiles/download?path=a", "GET /debug/pprof/"} {
		d.want(403, get, "", "Host", "elsewhere.example:1")
		for _, host := range []string{"n1:1", "localhost:1", "127.0.0.1", "[::1]:1"} {
			d.want(200, get, "", "Host", host)
		}
	}
	d.want(200, "GET /healthz", "", "Host", "elsewhere.example:1")
	d.want(200, "POST /v1/Stat", `{"namespace": "tiles", "path": "a"}`, "Origin", "http://n1:1", "Sec-Fetch-Site", "same-origin")
}
