package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestMain(m *testing.M) { os.Exit(harness.Main(m)) }

// shell runs commands against a real cluster that has the namespace "tiles", with blocks of 64 KiB.
type shell struct {
	t        *testing.T
	endpoint string
	config   string
	client   *client.Client
}

func newShell(t *testing.T, settings ...string) shell {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Nodes: 1})
	s := shell{t, cluster.Endpoints()[0], cluster.ConfigFile(), cluster.Client()}
	s.want(0, append([]string{"ns", "create", "tiles", "--block-size", "64KiB"}, settings...)...)
	return s
}

func (s shell) want(status int, args ...string) string {
	s.t.Helper()
	got, output := run(s.t, append(args, "--config", s.config, "--endpoint", s.endpoint)...)
	if got != status {
		s.t.Fatalf("%q exited with %d, want %d", args, got, status)
	}
	return output
}

func result[T any](s shell, args ...string) (value T) {
	s.t.Helper()
	must(s.t, json.Unmarshal([]byte(s.want(0, append(args, "--json")...)), &value))
	return value
}

// meddled returns a shell whose every request waits for `meddle`, which is told its route.
func (s shell) meddled(meddle func(route string)) shell {
	gateway, err := url.Parse(s.endpoint)
	must(s.t, err)
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	proxy.Transport = harness.Keyless()
	s.endpoint = serve(s.t, func(w http.ResponseWriter, r *http.Request) {
		route, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/v1/"), "/")
		meddle(route)
		proxy.ServeHTTP(w, r)
	})
	return s
}

// put commits beside the shell, and may be called from any goroutine.
func (s shell) put(path, content string) uint64 {
	outcome, err := s.client.Publish(s.t.Context(), "tiles", []client.Change{client.Put(path, client.Bytes([]byte(content)))}, client.PublishOptions{})
	if err != nil {
		s.t.Error(err)
	}
	return outcome.Version
}

// holds checks all that lies under an address, as "path=content" parted by spaces.
func (s shell) holds(address, want string) {
	s.t.Helper()
	dir := s.t.TempDir()
	s.want(0, "get", "-r", address, dir)
	if got := strings.Join(contents(s.t, dir), " "); got != want {
		s.t.Errorf("%s holds %q, want %q", address, got, want)
	}
}

func folderOf(t *testing.T, files map[string]string) string {
	dir := t.TempDir()
	for path, content := range files {
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, path)), 0o700))
		must(t, os.WriteFile(filepath.Join(dir, path), []byte(content), 0o600))
	}
	return dir
}

// blocksOf returns a whole block for each letter.
func blocksOf(letters string) string {
	var content strings.Builder
	for _, letter := range letters {
		content.WriteString(strings.Repeat(string(letter), 64<<10))
	}
	return content.String()
}
