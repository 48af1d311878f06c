package endtoend

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/scene"
)

func pagesStayAtOneVersion(t *testing.T, s shell) {
	c := s.cluster.Client()
	var want []string
	// More than the longest page, so that the command line must turn pages too.
	for commit := range 2 {
		var changes []client.Change
		for i := range 5100 {
			want = append(want, fmt.Sprintf("%02d/%d-%d", i%50, commit, i))
			changes = append(changes, client.Put(want[len(want)-1], client.Bytes(nil)))
		}
		scene.Publish(t, c, s.namespace, changes...)
	}
	slices.Sort(want)

	var got []string
	for page, err := range c.Pages(t.Context(), scene.Address(t, s.namespace), client.ListOptions{Recursive: true, Limit: 700}) {
		must(t, err)
		if page.At != 2 || len(page.Files) > 700 {
			t.Fatalf("a page of %d files is at version %d", len(page.Files), page.At)
		}
		for _, file := range page.Files {
			got = append(got, file.Path)
		}
		// Between pages, a file that is still to come goes, and a new one appears ahead.
		scene.Publish(t, c, s.namespace, client.Delete(want[min(len(got), len(want)-1)]).MissingOK(), client.Put(fmt.Sprint("zz/", len(got)), client.Bytes(nil)))
	}
	if !slices.Equal(got, want) {
		t.Errorf("the pages hold %d paths, which are not the %d of version 2 in order", len(got), len(want))
	}

	var listed []client.File
	s.run("ls", "-r", "~@v2").JSON(t, &listed)
	if !slices.EqualFunc(listed, want, func(f client.File, path string) bool { return f.Path == path }) {
		t.Errorf("ls gives %d paths, which are not the %d of version 2 in order", len(listed), len(want))
	}
	folders := 0
	for file, err := range c.Files(t.Context(), scene.Address(t, s.namespace+"@v2"), client.ListOptions{Limit: 7}) {
		if must(t, err); file.Path != fmt.Sprintf("%02d/", folders) {
			t.Fatalf("folder %d is %q", folders, file.Path)
		}
		folders++
	}
	if folders != 50 {
		t.Errorf("%d folders are listed, not 50", folders)
	}
}

func wantReply(t *testing.T, r scene.Reply, status int, body string, headers ...string) {
	t.Helper()
	if r.Err != nil || r.Status != status || string(r.Body) != body {
		t.Errorf("want %d %q, got %d %q, %v", status, body, r.Status, r.Body, r.Err)
	}
	for i := 0; i < len(headers); i += 2 {
		if got := r.Header.Get(headers[i]); got != headers[i+1] {
			t.Errorf("%s is %q, not %q", headers[i], got, headers[i+1])
		}
	}
}

func wantJSONReply(t *testing.T, r scene.Reply, status int, want object) {
	t.Helper()
	var got object
	if err := json.Unmarshal(r.Body, &got); err != nil || r.Status != status {
		t.Errorf("want %d and JSON, got %d %q, %v", status, r.Status, r.Body, r.Err)
	}
	wantFields(t, got, want)
}

func curlIsEnough(t *testing.T, s shell) {
	api, text := s.cluster.Node("n2").Endpoint+"/v1/", "0123456789"
	file := api + "files/" + s.namespace + "/a%20b/%C3%BC.txt"
	upload := func() scene.Reply {
		return scene.Send(t, http.MethodPut, file+"?if_absent=true", []byte(text), "Content-Type", "text/plain", varvepb.HeaderMetadata, "band=4&note=a+b",
			varvepb.HeaderSHA256, fmt.Sprintf("%x", sha256.Sum256([]byte(text))), varvepb.HeaderIdempotencyKey, "job")
	}
	// Protobuf's JSON quotes 64-bit numbers.
	wantJSONReply(t, upload(), http.StatusOK, object{"version": "1", "replayed": false})
	wantJSONReply(t, upload(), http.StatusOK, object{"version": "1", "replayed": true})
	wantJSONReply(t, scene.Send(t, http.MethodPut, file+"?if_version=7", nil), http.StatusConflict, object{"error": nil})
	s.wantText(text, "~/a b/ü.txt")

	body := `{"namespace": "` + s.namespace + `", "changes": [{"path": "inline", "put": {"content": "aGk="}}]}`
	wantJSONReply(t, scene.Send(t, http.MethodPost, api+"Commit", []byte(body)), http.StatusOK, object{"version": "2"})
	s.wantText("hi", "~/inline")

	described := []string{"Content-Type", "text/plain", varvepb.HeaderMetadata, "band=4&note=a+b", varvepb.HeaderAt, "2", varvepb.HeaderVersion, "1"}
	wantReply(t, scene.Send(t, http.MethodGet, file, nil), http.StatusOK, text, described...)
	wantReply(t, scene.Send(t, http.MethodHead, file, nil), http.StatusOK, "", append(described, "Content-Length", "10")...)
	wantReply(t, scene.Send(t, http.MethodGet, file, nil, "Range", "bytes=2-4"), http.StatusPartialContent, "234", "Content-Range", "bytes 2-4/10")
	wantReply(t, scene.Send(t, http.MethodGet, file, nil, "Range", "bytes=-3"), http.StatusPartialContent, "789", "Content-Range", "bytes 7-9/10")
	wantJSONReply(t, scene.Send(t, http.MethodGet, file, nil, "Range", "bytes=10-"), http.StatusRequestedRangeNotSatisfiable, object{"error": nil})
	wantReply(t, scene.Send(t, http.MethodGet, strings.Replace(file, s.namespace+"/a", s.namespace+"@v1/a", 1), nil), http.StatusOK, text, varvepb.HeaderAt, "1")
	wantJSONReply(t, scene.Send(t, http.MethodGet, api+"files/"+s.namespace+"@v1/inline", nil), http.StatusNotFound, object{"error": nil})

	if r := scene.Send(t, http.MethodPost, api+"publish/"+s.namespace, scene.PublishBody{}.File("x", []byte("1")).File("y", nil).Commit()); r.Failure() != nil {
		t.Errorf("a publish that was built by hand: %v", r.Failure())
	}
	s.wantListing([]string{"a b/", "inline 2 2", "x 1 3", "y 0 3"}, "~")
}
