package endtoend

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

func TestManyFilesAreReadWholeAcrossSeveralRequests(t *testing.T) {
	s := scene.New(t, 4, client.Settings{BlockSize: 64 * kib})
	var paths []string
	var puts []client.Change
	sizes := append(slices.Repeat([]int{0, 1, 2000}, 500), slices.Repeat([]int{client.MaxBatchedBytes}, 9)...)
	for i, size := range sizes {
		paths = append(paths, fmt.Sprintf("%s/%d", strings.Repeat("long", 1+i/1000*50), i))
		puts = append(puts, client.Put(paths[i], client.Bytes(scene.Content(paths[i], size))).WithMetadata(map[string]string{"n": fmt.Sprint(i)}))
	}
	version := scene.Publish(t, s.C, "tiles", puts...)
	scene.Snapshot(t, s.C, "tiles", "cited")
	scene.Publish(t, s.C, "tiles", client.Delete("").Recursive())

	cited := scene.Address(t, "tiles@cited")
	contents, err := s.C.ReadFiles(t.Context(), cited, paths)
	if err != nil || len(contents) != len(paths) {
		t.Fatalf("got %d of %d files: %v", len(contents), len(paths), err)
	}
	for i, c := range contents {
		if c.Err != nil || c.Path != paths[i] || c.At != version || c.Metadata["n"] != fmt.Sprint(i) || !bytes.Equal(c.Data, scene.Content(paths[i], sizes[i])) {
			t.Fatalf("%s came as %+v, with %d bytes: %v", paths[i], c.Stat, len(c.Data), c.Err)
		}
	}
	must(t, s.Call("DeleteSnapshot", &varvepb.DeleteSnapshotRequest{Namespace: "tiles", Name: "cited"}, &varvepb.Outcome{}))
	_, err = s.C.ReadFiles(t.Context(), cited, paths)
	scene.WantCode(t, "a removed snapshot", err, client.NotFound)
}

func TestAFileThatCannotBeReadFailsNoOtherOfItsBatch(t *testing.T) {
	s, lost := scene.New(t, 4, client.Settings{}, scene.NoRepair), scene.Content("lost", 5000)
	scene.Put(t, s.C, "tiles/lost", lost)
	for _, holder := range scene.OnlyBlock(t, s.C, "tiles/lost", "3x", 3).Nodes {
		corruptCopy(t, s.Cluster, holder, lost)
	}
	scene.Put(t, s.C, "tiles/large", scene.Content("large", client.MaxBatchedBytes+1))
	scene.Put(t, s.C, "tiles/sound", []byte("sound"))

	var reply varvepb.ReadFilesResponse
	must(t, s.Call("ReadFiles", &varvepb.ReadFilesRequest{Namespace: "tiles", Paths: []string{"lost", "sound", "absent", "large", "a/../sound", "", "lost", "sound"}}, &reply))
	var got []string
	for _, content := range reply.Contents {
		got = append(got, content.Error.GetCode()+string(content.Data))
	}
	if want := []string{client.Damaged, "sound", client.NotFound, client.Invalid, client.Invalid, client.Invalid, client.Damaged, "sound"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}

	for _, test := range []struct {
		request *varvepb.ReadFilesRequest
		code    string
	}{
		{&varvepb.ReadFilesRequest{Namespace: "tiles"}, client.Invalid},
		{&varvepb.ReadFilesRequest{Namespace: "tiles", Paths: slices.Repeat([]string{"sound"}, 1001)}, client.Invalid},
		{&varvepb.ReadFilesRequest{Namespace: "tiles", Paths: slices.Repeat([]string{strings.Repeat("a", 100)}, 1000)}, client.Invalid},
		{&varvepb.ReadFilesRequest{Namespace: "tiles", Ref: "Not a ref", Paths: []string{"sound"}}, client.Invalid},
		{&varvepb.ReadFilesRequest{Namespace: "tiles", Ref: "v99", Paths: []string{"sound"}}, client.NotFound},
		{&varvepb.ReadFilesRequest{Namespace: "other", Paths: []string{"sound"}}, client.NotFound},
	} {
		scene.WantCode(t, fmt.Sprintf("%.80v", test.request), s.Call("ReadFiles", test.request, &reply), test.code)
	}
}

func TestSlowReadersOfOneKeyGetShorterRepliesAndNoRefusals(t *testing.T) {
	s := scene.New(t, 1, client.Settings{})
	scene.Put(t, s.C, "tiles/a", scene.Content("a", 8*kib))
	body := `{"namespace": "tiles", "paths": [` + strings.Repeat(`"a", `, 999) + `"a"]}`
	for i := range 30 {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.Endpoint()+"/v1/ReadFiles", strings.NewReader(body))
		must(t, err)
		unread, err := harness.HTTP().Do(request)
		must(t, err)
		t.Cleanup(func() { _ = unread.Body.Close() })
		if unread.StatusCode != http.StatusOK {
			t.Fatalf("request %d was answered with %s", i, unread.Status)
		}
	}
}
