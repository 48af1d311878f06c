package cli

import (
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestAFolderOfABranchIsReadAsItWasListedOrNotAtAll(t *testing.T) {
	s := newShell(t)
	s.want(0, "branch", "create", "varve://tiles", "work")
	size := 8
	write := func(paths ...string) {
		var changes []client.Change
		for _, path := range paths {
			changes = append(changes, client.Put(path, client.Bytes(randomContent(size))))
		}
		if _, err := s.client.Transaction("tiles", "work").Publish(t.Context(), changes, client.PublishOptions{}); err != nil {
			t.Error(err)
		}
	}
	write("d/a", "d/z")
	for _, command := range [][]string{
		{"get", "-r", "varve://tiles@work/d/", t.TempDir()},
		{"sync", "varve://tiles@work/d/", t.TempDir()},
		{"cp", "-r", "varve://tiles@work/d/", "varve://tiles/d/"},
	} {
		for _, test := range []struct {
			written []string
			exit    int
		}{{[]string{"d/a", "d/z", "d/new"}, 3}, {[]string{"elsewhere"}, 0}} {
			meanwhile := sync.OnceFunc(func() { write(test.written...) })
			s.meddled(func(route string) {
				if route == "ReadFiles" {
					meanwhile()
				}
			}).want(test.exit, command...)
		}
	}
	// A large file is read by itself.
	size = smallFileBytes + 1
	write("one/a")
	replace := func() error { write("one/a"); return nil }
	s.before("Stat", 1, replace).want(3, "cp", "-r", "varve://tiles@work/one/", "varve://tiles/one/")
	s.before("files", 1, replace).want(3, "get", "-r", "varve://tiles@work/one/", t.TempDir())
	s.want(0, "cp", "-r", "varve://tiles@work/one/", "varve://tiles/one/")
	s.want(0, "get", "-r", "varve://tiles@work/one/", t.TempDir())
}

func TestACopyWhoseSourceHasGoneOwnsUpToItsKey(t *testing.T) {
	s := newShell(t)
	s.put("a", "1")
	s.want(0, "snapshot", "create", "varve://tiles", "staged")
	s.want(0, "branch", "create", "varve://tiles", "work")
	s.want(0, "ns", "create", "other")
	s.want(0, "cp", "varve://tiles/a", "varve://other/a")
	for source, removal := range map[string][]string{
		"tiles@staged": {"snapshot", "rm", "tiles", "staged", "--yes"},
		"tiles@work":   {"branch", "rm", "varve://tiles@work"},
		"other":        {"ns", "rm", "other", "--yes"},
	} {
		command := []string{"cp", "varve://" + source + "/a", "varve://tiles/from-" + source, "--key", source}
		first := result[client.Outcome](s, command...)
		wantFirst := func() {
			if again := result[client.Outcome](s, command...); !again.Replayed || again.Version != first.Version {
				t.Errorf("from %s it made version %d, and then said %+v", source, first.Version, again)
			}
		}
		s.want(2, "cp", command[1], "varve://tiles/elsewhere", "--key", source)
		if source != "tiles@staged" {
			s.want(0, "put", folderOf(t, map[string]string{"a": "2"})+"/a", "varve://"+source+"/a")
			wantFirst()
		}
		s.want(0, removal...)
		wantFirst()
		command[4] += "-unused"
		s.want(4, command...)
	}
}

// refusing returns a shell whose requests are unavailable if `refuses` says so of their route.
func (s shell) refusing(refuses func(route string) bool) shell {
	gateway, err := url.Parse(s.endpoint)
	must(s.t, err)
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	proxy.Transport = harness.Keyless()
	s.endpoint = serve(s.t, func(w http.ResponseWriter, r *http.Request) {
		if refuses(strings.TrimPrefix(r.URL.Path, "/v1/")) {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		proxy.ServeHTTP(w, r)
	})
	return s
}

func TestAnExportNeedsNoListOfSnapshotsAndAFailedOneSparesTheManifest(t *testing.T) {
	s := newShell(t)
	s.put("a", "1")
	s.want(0, "snapshot", "create", "varve://tiles", "paper")
	s.want(0, "branch", "create", "varve://tiles", "work")
	manifest, backup := filepath.Join(t.TempDir(), "manifest"), t.TempDir()
	export := []string{"get", "-r", "varve://tiles@paper", backup, "--manifest", manifest, "--retry-for", "2s"}
	digest := result[exported](s, export...).Digest
	for _, ref := range []string{"work", "v1", "absent"} {
		s.want(4, "get", "-r", "varve://tiles@"+ref, backup, "--manifest", manifest)
	}
	t.Run("the listing fails", func(t *testing.T) {
		s.t = t
		s.refusing(func(route string) bool {
			beside, _ := os.ReadDir(filepath.Dir(manifest))
			text, _ := os.ReadFile(manifest)
			return route == "List" && (len(beside) > 1 || len(text) == 0)
		}).want(5, export...)
		wantOffline(t, 0, "--manifest", manifest, "--digest", digest, backup)
	})
	t.Run("there is no majority to list the snapshots", func(t *testing.T) {
		s.t = t
		s.refusing(func(route string) bool { return route == "ListSnapshots" }).want(0, export[:6]...)
		wantOffline(t, 0, "--manifest", manifest, "--digest", digest, backup)
	})
	t.Run("an empty digest checks nothing", func(t *testing.T) {
		wantOffline(t, 2, "--manifest", manifest, "--digest", "", backup)
		wantOffline(t, 2, "--manifest", manifest, "--digest", "sha256:", backup)
	})
}

func TestAWriteInPartsNoticesThatItsBranchWasMadeAnew(t *testing.T) {
	s, files := newShell(t), map[string]string{}
	for i := range 1001 {
		files[fmt.Sprint(i)] = ""
	}
	dir := folderOf(t, files)
	s.want(0, "branch", "create", "varve://tiles", "work")
	reset := sync.OnceFunc(func() {
		err := s.client.Transaction("tiles", "work").Abort(t.Context())
		if err == nil {
			_, err = s.client.Begin(t.Context(), "tiles", client.BeginOptions{Branch: "work"})
		}
		if err != nil {
			t.Error(err)
		}
	})
	s.meddled(func(route string) {
		if branches, _ := s.client.ListBranches(t.Context(), "tiles"); route == "publish" && len(branches) == 1 && branches[0].Changes > 0 {
			reset()
		}
	}).want(6, "put", "-r", dir, "varve://tiles@work/")
	s.want(0, "put", "-r", dir, "varve://tiles@work/")
}

func TestAFolderOfSmallAndLargeFilesTakesFewRequests(t *testing.T) {
	s := newShell(t)
	s.want(0, "ns", "create", "other")
	files := map[string]string{"5/large": blocksOf("abcde"), "empty": ""}
	for i := range 3000 {
		files[fmt.Sprint(i%10, "/", i)] = strings.Repeat(fmt.Sprint(i), 100)
	}
	source, copied := folderOf(t, files), t.TempDir()
	s.want(0, "put", "-r", source, "varve://tiles/")
	for _, test := range []struct {
		most    int32
		command []string
	}{
		{40, []string{"cp", "-r", "varve://tiles/", "varve://other/"}},
		{25, []string{"verify", "varve://other/"}},
		{25, []string{"get", "-r", "varve://other/", copied}},
		{5, []string{"sync", "varve://other/", copied}},
	} {
		var requests atomic.Int32
		s.meddled(func(string) { requests.Add(1) }).want(0, test.command...)
		if requests.Load() > test.most {
			t.Errorf("%s took %d requests", test.command[0], requests.Load())
		}
	}
	wantContents(t, copied, strings.Join(contents(t, source), " "))
}
