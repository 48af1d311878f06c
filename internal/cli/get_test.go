package cli

import (
	"crypto/sha256"
	"encoding/hex"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func serve(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func untouchable(t *testing.T) string {
	return serve(t, func(_ http.ResponseWriter, r *http.Request) { t.Errorf("%s was requested", r.URL) })
}

// hostileGateway lists these paths whatever it is asked, which no real one can be made to do. Each file
// holds "right", but one with "bad" in its path is served as "wrong".
func hostileGateway(t *testing.T, paths ...string) string {
	sum := sha256.Sum256([]byte("right"))
	blocks := []*varvepb.Block{{Sha256: hex.EncodeToString(sum[:]), Size: 5}}
	listing := &varvepb.ListResponse{At: 3}
	for _, path := range paths {
		listing.Files = append(listing.Files, &varvepb.File{Path: path, Size: 5, Blocks: blocks})
	}
	stat := &varvepb.StatResponse{At: 3, File: &varvepb.File{Size: 5}, Blocks: blocks}
	served := func(path string) string {
		if strings.Contains(path, "bad") {
			return "wrong"
		}
		return "right"
	}
	return serve(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", varvepb.ContentType)
		switch r.URL.Path {
		case "/v1/GetNamespace": // An empty reply is a namespace in which nothing expires.
		case "/v1/List":
			body, _ := listing.MarshalVT()
			_, _ = w.Write(body)
		case "/v1/Stat":
			body, _ := stat.MarshalVT()
			_, _ = w.Write(body)
		case "/v1/ReadFiles":
			asked, reply := &varvepb.ReadFilesRequest{}, &varvepb.ReadFilesResponse{At: 3}
			body, _ := io.ReadAll(r.Body)
			_ = asked.UnmarshalVT(body)
			for _, path := range asked.Paths {
				reply.Contents = append(reply.Contents, &varvepb.Content{File: &varvepb.File{Path: path, Size: 5, Blocks: blocks}, Data: []byte(served(path))})
			}
			body, _ = reply.MarshalVT()
			_, _ = w.Write(body)
		default:
			w.Header().Set(varvepb.HeaderAt, "3")
			w.Header().Set(varvepb.HeaderVersion, "3")
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader(served(r.URL.Path)))
		}
	})
}

// contents returns "path=content" for every file under dir, without following links.
func contents(t *testing.T, dir string) (files []string) {
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(filepath.Join(dir, path))
		files = append(files, path+"="+string(data))
		return err
	}))
	return files
}

func TestGetNeverWritesOutsideItsFolder(t *testing.T) {
	for _, test := range []struct {
		path   string
		status int
		want   []string
	}{
		{"p/a/b", 0, []string{"target/a/b=right"}},
		{"p/file-link", 0, []string{"target/file-link=right"}},
		{"p/../outside/victim", 2, nil},
		{"p/a/../../outside/new", 2, nil},
		{"p//outside/new", 2, nil},
		{"/outside/new", 2, nil},
		{"elsewhere/new", 2, nil},
		{"p/folder-link/victim", 2, nil},
		{"p/folder-link/deeper/new", 2, nil},
		{"p/absolute-link/victim", 2, nil},
	} {
		dir := t.TempDir()
		outside, target := filepath.Join(dir, "outside"), filepath.Join(dir, "target")
		must(t, os.Mkdir(outside, 0o700))
		must(t, os.Mkdir(target, 0o700))
		must(t, os.WriteFile(filepath.Join(outside, "victim"), []byte("untouched"), 0o600))
		must(t, os.Symlink("../outside", filepath.Join(target, "folder-link")))
		must(t, os.Symlink(outside, filepath.Join(target, "absolute-link")))
		must(t, os.Symlink("../outside/victim", filepath.Join(target, "file-link")))

		status, _ := run(t, "get", "-r", "varve://tiles/p/", target, "--endpoint", hostileGateway(t, test.path))
		beside, err := os.ReadDir(outside)
		must(t, err)
		if got := contents(t, dir); status != test.status || len(beside) != 1 || !slices.Equal(got, append([]string{"outside/victim=untouched"}, test.want...)) {
			t.Errorf("%q gave exit %d, and left %q", test.path, status, got)
		}
	}
}

func TestWrongBytesReachNoFileAndEveryFileThatFailsIsNamed(t *testing.T) {
	dir, endpoint := t.TempDir(), hostileGateway(t, "bad-new", "bad-old", "good")
	must(t, os.WriteFile(filepath.Join(dir, "bad-old"), []byte("old"), 0o600))
	for _, args := range [][]string{{"get", "-r", "varve://tiles", dir}, {"verify", "varve://tiles"}} {
		status, output := run(t, append(args, "--json", "--endpoint", endpoint)...)
		if paths := errorIn(t, output).Paths; status != 8 || len(paths) != 2 || paths[0].Path != "bad-new" || paths[1].Path != "bad-old" {
			t.Errorf("%s gave exit %d, and named %v", args[0], status, paths)
		}
	}
	if status, _ := run(t, "get", "varve://tiles/bad-old", dir, "--endpoint", endpoint); status != 8 {
		t.Errorf("get gave exit %d", status)
	}
	if got := contents(t, dir); !slices.Equal(got, []string{"bad-old=old", "good=right"}) {
		t.Errorf("the folder holds %q", got)
	}
	if status, output := run(t, "cat", "varve://tiles/bad-old", "--endpoint", endpoint); status != 8 || output != "" {
		t.Errorf("cat gave exit %d and %q", status, output)
	}
}

func TestAListingOfAnEmptyNamespaceIsAnEmptyList(t *testing.T) {
	if status, output := run(t, "ls", "varve://tiles", "--json", "--endpoint", hostileGateway(t)); status != 0 || output != "[]\n" {
		t.Errorf("ls gave exit %d and %q", status, output)
	}
}

func TestAnAuditWithFaultsIsPrintedAndExitsWith8(t *testing.T) {
	endpoint := serve(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", varvepb.ContentType)
		body, _ := (&varvepb.AuditResponse{Faults: []string{"a shard is missing"}, FaultCount: 1}).MarshalVT()
		if r.URL.Path == "/v1/ListNamespaces" {
			body, _ = (&varvepb.ListNamespacesResponse{Namespaces: []*varvepb.Namespace{{Name: "tiles"}}}).MarshalVT()
		}
		_, _ = w.Write(body)
	})
	for _, which := range []string{"tiles", "--all"} {
		if status, output := run(t, "audit", which, "--endpoint", endpoint); status != 8 || !strings.Contains(output, "a shard is missing") {
			t.Errorf("audit %s gave exit %d and %q", which, status, output)
		}
	}
}

// An earlier download may have made a link where this version has a folder.
func TestNothingIsDownloadedThroughALinkThatStaysInTheFolder(t *testing.T) {
	endpoint := hostileGateway(t, "latest/deep/a", "other")
	for _, test := range []struct {
		command []string
		status  int
		want    []string
	}{
		{[]string{"get", "-r"}, 2, []string{"june/deep/a=june", "other=right"}},
		{[]string{"sync"}, 2, []string{"june/deep/a=june", "other=right"}},
		{[]string{"sync", "--delete", "--dry-run"}, 0, []string{"june/deep/a=june"}},
		{[]string{"sync", "--delete"}, 0, []string{"latest/deep/a=right", "other=right"}},
	} {
		dir := folderOf(t, map[string]string{"june/deep/a": "june"})
		must(t, os.Symlink("june", filepath.Join(dir, "latest")))
		status, output := run(t, append(test.command, "varve://tiles", dir, "--endpoint", endpoint)...)
		if got := contents(t, dir); status != test.status || !slices.Equal(got, test.want) {
			t.Errorf("%v gave exit %d, and left %q: %s", test.command, status, got, output)
		}
	}
}
