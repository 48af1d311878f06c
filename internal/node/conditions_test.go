package node_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
)

// door is one node with the namespace tiles, and no keys.
type door struct {
	*site
	node *process
	c    *client.Client
}

type answer struct {
	status int
	header http.Header
	body   string
}

func newDoor(t *testing.T) door {
	s := newSite(t)
	d := door{site: s, node: s.found("a")[0]}
	d.c = s.client(d.node)
	_, err := d.c.CreateNamespace(t.Context(), "tiles", client.CreateOptions{})
	must(t, err)
	return d
}

// ask takes a line such as "GET /path", and the headers' names and values in turn.
func (d door) ask(line, body string, headers ...string) answer {
	d.t.Helper()
	method, path, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(d.t.Context(), method, "http://"+d.node.Advertise+path, strings.NewReader(body))
	must(d.t, err)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Add(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := d.transport().RoundTrip(request)
	must(d.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(d.t, err)
	return answer{response.StatusCode, response.Header, string(text)}
}

func (d door) want(status int, line, body string, headers ...string) answer {
	d.t.Helper()
	a := d.ask(line, body, headers...)
	if a.status != status {
		d.t.Errorf("%s with %q gives %d %.200s, want %d", line, headers, a.status, a.body, status)
	}
	return a
}

func (d door) wantHead(head uint64) {
	d.t.Helper()
	ns, err := d.c.GetNamespace(d.t.Context(), "tiles")
	if must(d.t, err); ns.Head != head {
		d.t.Errorf("the head is %d, want %d", ns.Head, head)
	}
}

const longAgo = "Mon, 01 Jan 2001 00:00:00 GMT"

func TestAResumedDownloadNeverMixesVersionsOnAnyDoor(t *testing.T) {
	d := newDoor(t)
	for _, get := range []string{"GET /v1/files/tiles/a", "GET /tiles/a", "GET /_console/ns/tiles/download?path=a"} {
		d.want(200, "PUT /v1/files/tiles/a", "old-old-")
		first := d.want(206, get, "", "Range", "bytes=0-3")
		etag := first.header.Get("Etag")
		if caching := first.header.Get("Cache-Control"); caching != "no-cache" && caching != "no-store" {
			t.Errorf("%s may be served from a cache: Cache-Control is %q", get, caching)
		}
		d.want(206, get, "", "Range", "bytes=4-", "If-Range", etag)
		d.want(206, get, "", "Range", "bytes=4-", "If-Match", `"other", `+etag)
		d.want(304, get, "", "If-None-Match", `"other", W/`+etag)
		d.want(200, "PUT /v1/files/tiles/a", "NEW-NEW-")
		d.want(200, get, "", "If-None-Match", etag)
		for _, condition := range [][]string{
			{"If-Range", etag}, {"If-Range", longAgo}, {"If-Match", etag}, {"If-Match", `""`}, {"If-Unmodified-Since", longAgo}, {"If-Unmodified-Since", "yesterday"},
		} {
			if a := d.ask(get, "", append(condition, "Range", "bytes=4-")...); a.status/100 == 2 && (a.status != 200 || a.body != "NEW-NEW-") {
				t.Errorf("%s with %q gives %d %q", get, condition, a.status, a.body)
			}
		}
	}
	d.want(400, "GET /v1/files/tiles/a?if_version=1", "")
}

func TestTheNativeDoorRefusesConditionsThatItWouldDrop(t *testing.T) {
	d := newDoor(t)
	const commit = `{"namespace": "tiles", "changes": [{"path": "a", "put": {}}]}`
	for _, header := range [][]string{
		{"If-Unmodified-Since", longAgo}, {"If-Modified-Since", longAgo}, {"If-Match", `"other"`}, {"If-Match", ""}, {"If-None-Match", "*"},
		{"If-Range", `"other"`}, {"Content-Encoding", "gzip"}, {"Content-Encoding", "identity", "Content-Encoding", "gzip"},
		{"Idempotency-Key", "a", "Idempotency-Key", "b"},
	} {
		d.want(400, "PUT /v1/files/tiles/a", "mine", header...)
		d.want(400, "POST /v1/Commit", commit, header...)
		if a := d.want(400, "POST /v1/publish/tiles", "", header...); !strings.Contains(a.body, header[0]) {
			t.Errorf("a publish with %q is told %s", header, a.body)
		}
	}
	d.want(400, "POST /v1/Commit", commit, "Idempotency-Key", "job-1")
	d.want(400, "POST /v1/Commit?if_head=999", commit)
	d.want(400, "PUT /v1/files/tiles/a?if_version=0&if_version=7", "mine")
	d.want(400, "POST /_console/ns/tiles/pin?name=paper", "", "If-Match", `"other"`)
	d.wantHead(0)
}

func TestTheS3DoorObeysOrRefusesEveryCondition(t *testing.T) {
	d := newDoor(t)
	etag := d.want(200, "PUT /tiles/a", "theirs").header.Get("Etag")
	d.want(400, "PUT /tiles/a", "mine", "If-Match", "")
	d.want(412, "PUT /tiles/a", "mine", "If-Match", `""`)
	d.want(400, "PUT /tiles/a", "mine", "If-None-Match", `"other"`, "If-None-Match", etag)
	d.want(412, "PUT /tiles/a", "mine", "If-None-Match", "W/"+etag)
	d.want(501, "PUT /tiles/a", "mine", "X-Amz-If-Match-Size", "1")
	d.want(501, "PUT /tiles/a", "mine", "Idempotency-Key", "job-1")
	d.want(501, "PUT /tiles/a", "mine", "X-Amz-Copy-Source-If-Match", `"other"`)
	d.want(501, "PUT /tiles/b", "", "X-Amz-Copy-Source", "tiles/a", "X-Amz-Copy-Source-Range", "bytes=0-1")
	d.want(412, "PUT /tiles/b", "", "X-Amz-Copy-Source", "tiles/a", "X-Amz-Copy-Source-If-None-Match", `"other", `+etag)
	d.want(412, "PUT /tiles/b", "", "X-Amz-Copy-Source", "tiles/a", "X-Amz-Copy-Source-If-Unmodified-Since", "Mon Jan  1 00:00:00 2001")
	d.want(400, "PUT /tiles/b", "", "X-Amz-Copy-Source", "tiles/a", "X-Amz-Copy-Source-If-Unmodified-Since", "yesterday")
	d.want(501, "POST /tiles/a?uploads", "", "If-None-Match", "*")
	d.want(501, "GET /tiles/a?partNumber=1", "", "If-Range", `"other"`)
	d.want(501, "GET /tiles/a?attributes", "", "X-Amz-Object-Attributes", "ETag", "If-Match", `"other"`)
	d.want(501, "POST /tiles?delete", "<Delete><Object><Key>a</Key></Object></Delete>", "If-Match", `"other"`)
	d.want(501, "DELETE /tiles/a", "", "If-Modified-Since", longAgo)
	d.want(400, "DELETE /tiles/a", "", "If-Match", "")
	d.wantHead(1)
}
