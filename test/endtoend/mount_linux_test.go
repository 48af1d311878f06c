package endtoend

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// mounted is a running `varve mount`.
type mounted struct {
	t       *testing.T
	dir     string
	command *exec.Cmd
}

func needFUSE(t *testing.T) {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		t.Skip("there is no FUSE: ", err)
	}
	must(t, device.Close())
	if _, err := exec.LookPath("fusermount3"); err != nil && os.Geteuid() != 0 {
		t.Skip("a mount needs root or fusermount3")
	}
}

func mount(t *testing.T, config, address string, flags ...string) *mounted {
	m := &mounted{t: t, dir: filepath.Join(t.TempDir(), "mount")}
	arguments := append([]string{"mount", address, m.dir, "--config", config, "--cache", t.TempDir()}, flags...)
	m.command = exec.Command(harness.Binary("varve"), arguments...) //nolint:noctx // A kill would leave it mounted.
	m.command.Stderr, m.command.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	output, err := m.command.StdoutPipe()
	must(t, err)
	must(t, m.command.Start())
	t.Cleanup(m.stop)
	_, err = bufio.NewReader(output).ReadString('\n')
	must(t, err)
	return m
}

func (m *mounted) stop() {
	if m.command.ProcessState == nil {
		must(m.t, m.command.Process.Signal(os.Interrupt))
		must(m.t, m.command.Wait())
	}
}

func (m *mounted) want(name string, want []byte) {
	m.t.Helper()
	got, err := os.ReadFile(filepath.Join(m.dir, name))
	if err != nil || !bytes.Equal(got, want) {
		m.t.Fatalf("%s has %d bytes, which are not its %d: %v", name, len(got), len(want), err)
	}
}

func (m *mounted) wantFailure(name string, want error) {
	m.t.Helper()
	if got, err := os.ReadFile(filepath.Join(m.dir, name)); !errors.Is(err, want) {
		m.t.Fatalf("%s gave %d bytes and %v, and not %v", name, len(got), err, want)
	}
}

// relay stands before a cluster's first gateway, and can spoil what that sends.
type relay struct {
	config string
	// fileRequests counts those for bytes.
	fileRequests    atomic.Int64
	lying, refusing atomic.Bool
}

func newRelay(t *testing.T, cluster *harness.Cluster) *relay {
	r := &relay{}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: cluster.Nodes()[0].Address()})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if r.refusing.Load() {
			http.Error(w, "away", http.StatusBadGateway)
			return
		}
		if strings.HasPrefix(request.URL.Path, "/v1/files/") || request.URL.Path == "/v1/ReadFiles" {
			r.fileRequests.Add(1)
			if r.lying.Load() {
				w = liar{w}
			}
		}
		proxy.ServeHTTP(w, request)
	}))
	t.Cleanup(server.Close)
	config := cluster.Config()
	config.Endpoints = []string{server.URL}
	r.config = cluster.WriteConfig(config)
	return r
}

type liar struct{ http.ResponseWriter }

func (l liar) Write(data []byte) (int, error) {
	data = slices.Clone(data)
	data[len(data)/2]++
	return l.ResponseWriter.Write(data)
}

func TestAMount(t *testing.T) {
	t.Parallel()
	needFUSE(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1})
	for name, test := range map[string]func(*testing.T, *harness.Cluster, string){
		"like-get": mountLooksLikeADownload, "holds": mountHoldsItsVersion, "fails": mountFailsWithEIO,
		"cache": mountHasABoundedCache, "crowded": mountServesAFolderOfManyFiles, "refuses": mountRefusesWhatItCannotShow,
		"folder": mountShowsNothingAboveAFoldersSnapshot,
	} {
		t.Run(name, func(t *testing.T) {
			scene.Create(t, cluster.Client(), name, client.CreateOptions{Settings: client.Settings{KeepVersions: new(uint64(1)), BlockSize: 8 << 20}})
			test(t, cluster, name)
		})
	}
}

func mountLooksLikeADownload(t *testing.T, cluster *harness.Cluster, ns string) {
	local := plant(t, t.TempDir(), "a/b", "a~1/c", "run*", "link -> a/b", "deep/er/é #?%")
	must(t, os.WriteFile(filepath.Join(local, "empty"), nil, 0o600))
	large := scene.Content("large", 21<<20+5)
	must(t, os.WriteFile(filepath.Join(local, "large"), large, 0o600))
	cluster.Varve("put", "-r", local, "varve://"+ns+"/top/").OK(t)
	cluster.Varve("put", filepath.Join(local, "run"), "varve://"+ns+"/top/a").OK(t)
	saved := t.TempDir()
	cluster.Varve("get", "-r", "varve://"+ns+"/top/", saved).OK(t)

	m := mount(t, cluster.ConfigFile(), "varve://"+ns+"/top")
	entries, times := survey(t, m.dir)
	if wantEntries, wantTimes := survey(t, saved); !slices.Equal(entries, wantEntries) || !slices.Equal(times, wantTimes) {
		t.Errorf("it shows %q at %q, and a download %q at %q", entries, times, wantEntries, wantTimes)
	}
	file, err := os.Open(filepath.Join(m.dir, "large"))
	must(t, err)
	defer file.Close()
	for range 50 {
		start := rand.IntN(len(large))
		got := make([]byte, min(rand.IntN(3<<20), len(large)-start))
		_, err := file.ReadAt(got, int64(start))
		must(t, errors.Join(err, unless(bytes.Equal(got, large[start:][:len(got)]), "%d bytes at %d are wrong", len(got), start)))
	}
	m.want("large", large)
	m.want("link", []byte("a/b"))
	m.want("a~2", []byte("run"))
	m.want("empty", nil)
	m.wantFailure("absent", fs.ErrNotExist)
	if err := os.WriteFile(filepath.Join(m.dir, "new"), nil, 0o600); !errors.Is(err, syscall.EROFS) {
		t.Errorf("a write gave %v", err)
	}
	m.stop() // A file is still open.
	wantPlanted(t, m.dir)
}

func mountHoldsItsVersion(t *testing.T, cluster *harness.Cluster, ns string) {
	c := cluster.Client()
	scene.Put(t, c, ns+"/a", []byte("first"))
	scene.Put(t, c, ns+"/a", []byte("mounted"))
	m := mount(t, cluster.ConfigFile(), "varve://"+ns)
	scene.Put(t, c, ns+"/a", []byte("passing"))
	scene.Put(t, c, ns+"/a", []byte("newest"))
	scene.Put(t, c, ns+"/b", []byte("newest"))
	expired := func(ref string) func() error {
		return func() error {
			_, err := c.Stat(t.Context(), client.Address{Namespace: ns, Ref: ref, Path: "a"})
			return unless(client.Code(err) == client.NotFound, "%s gives %v", ref, err)
		}
	}
	harness.Eventually(t, "the version after it has expired", expired("v3"))
	m.want("a", []byte("mounted"))
	m.wantFailure("b", fs.ErrNotExist)
	m.stop()
	harness.Eventually(t, "its version has expired", expired("v2"))
}

func mountFailsWithEIO(t *testing.T, cluster *harness.Cluster, ns string) {
	c, r := cluster.Client(), newRelay(t, cluster)
	files := map[string][]byte{"small": scene.Content("small", 5000), "large": scene.Content("large", 9<<20), "folder/a": []byte("a")}
	for name, data := range files {
		scene.Put(t, c, ns+"/"+name, data)
	}
	m := mount(t, r.config, "varve://"+ns, "--retry-for", "100ms")
	r.lying.Store(true)
	m.wantFailure("small", syscall.EIO)
	m.wantFailure("large", syscall.EIO)
	r.lying.Store(false)
	r.refusing.Store(true)
	m.wantFailure("small", syscall.EIO)
	m.wantFailure("folder/a", syscall.EIO)
	if entries, err := os.ReadDir(filepath.Join(m.dir, "folder")); !errors.Is(err, syscall.EIO) {
		t.Errorf("a listing gave %v and %v", entries, err)
	}
	r.refusing.Store(false)
	for name, data := range files {
		m.want(name, data)
	}
}

func mountHasABoundedCache(t *testing.T, cluster *harness.Cluster, ns string) {
	c, r, cache := cluster.Client(), newRelay(t, cluster), t.TempDir()
	data := scene.Content("cached", 30<<20)
	scene.Put(t, c, ns+"/a", data)
	read := func(size string) (requests int64) {
		before, m := r.fileRequests.Load(), mount(t, r.config, "varve://"+ns, "--cache", cache, "--cache-size", size)
		defer m.stop()
		m.want("a", data)
		return r.fileRequests.Load() - before
	}
	cached := func() (paths []string, bytes int64) {
		paths, err := filepath.Glob(filepath.Join(cache, "*", "*", "*"))
		must(t, err)
		for _, path := range paths {
			info, err := os.Stat(path)
			must(t, err)
			bytes += info.Size()
		}
		return paths, bytes
	}
	read("1GiB")
	if requests := read("1GiB"); requests != 0 {
		t.Errorf("a second mount has asked for bytes %d times", requests)
	}
	paths, _ := cached()
	must(t, os.Truncate(paths[0], 100))
	must(t, os.WriteFile(paths[1], make([]byte, 8<<20), 0o600))
	if requests := read("1GiB"); requests != 2 {
		t.Errorf("two damaged pieces took %d requests", requests)
	}
	read("12MiB")
	if _, bytes := cached(); bytes > 12<<20 {
		t.Errorf("the cache has %d bytes", bytes)
	}
}

func mountServesAFolderOfManyFiles(t *testing.T, cluster *harness.Cluster, ns string) {
	const files = 10_500 // More than a page.
	changes := []client.Change{client.Put("7", client.Bytes([]byte("7"))), client.Put("7/in", client.Bytes(nil))}
	for i := range files {
		changes = append(changes, client.Put(fmt.Sprint(i, ".txt"), client.Bytes(fmt.Append(nil, i))))
	}
	scene.Publish(t, cluster.Client(), ns, changes...)
	r := newRelay(t, cluster)
	m := mount(t, r.config, "varve://"+ns)
	m.want("9999.txt", []byte("9999"))
	m.want("7~1", []byte("7"))
	m.want("7/in", nil)
	m.wantFailure("7.t", fs.ErrNotExist)
	m.wantFailure("\xff", fs.ErrNotExist)
	entries, err := os.ReadDir(m.dir)
	must(t, errors.Join(err, unless(len(entries) == files+2, "it lists %d names", len(entries))))
	for _, i := range rand.Perm(files) {
		m.want(fmt.Sprint(i, ".txt"), fmt.Append(nil, i))
	}
	if requests := r.fileRequests.Load(); requests > files/4 {
		t.Errorf("they took %d requests", requests)
	}
}

func mountRefusesWhatItCannotShow(t *testing.T, cluster *harness.Cluster, ns string) {
	scene.Put(t, cluster.Client(), ns+"/a", nil)
	cluster.Varve("branch", "create", "varve://"+ns, "try").OK(t)
	empty := t.TempDir()
	for _, each := range []struct{ address, dir, code string }{
		{ns + "@try", empty, client.Invalid}, {ns + "@v9", empty, client.NotFound}, {ns + "/a/", empty, client.NotFound},
		{"absent", empty, client.NotFound}, {ns, plant(t, t.TempDir(), "mine"), client.Invalid},
	} {
		cluster.Varve("mount", "varve://"+each.address, each.dir, "--cache", t.TempDir(), "--json").Fails(t, each.code)
	}
	open, err := cluster.Client().ListTransactions(t.Context(), ns)
	must(t, errors.Join(err, unless(len(open) == 0, "%v are left open", open)))
}

func mountShowsNothingAboveAFoldersSnapshot(t *testing.T, cluster *harness.Cluster, ns string) {
	for _, path := range []string{"2027/june/raw/a", "2027/july/a", "model"} {
		scene.Put(t, cluster.Client(), ns+"/"+path, []byte(path))
	}
	cluster.Varve("snapshot", "create", "varve://"+ns+"/2027/june/", "cited").OK(t)
	for _, outside := range []string{"", "/2027", "~0/2027/", "/2027/july/", "/2027/ju"} {
		cluster.Varve("mount", "varve://"+ns+"@cited"+outside, t.TempDir(), "--cache", t.TempDir(), "--json", "--timeout", "30s").Fails(t, client.Invalid)
	}
	mount(t, cluster.ConfigFile(), "varve://"+ns+"@cited/2027/june").want("raw/a", []byte("2027/june/raw/a"))
	mount(t, cluster.ConfigFile(), "varve://"+ns+"@cited/2027/june/raw/").want("a", []byte("2027/june/raw/a"))
}

func TestAMountOutlastsItsGateway(t *testing.T) {
	needFUSE(t)
	cluster := scene.Start(t, 4)
	c, data := cluster.Client(), scene.Content("outlasts", 12<<20)
	scene.Create(t, c, "tiles", client.CreateOptions{})
	for i := range cluster.Names() {
		scene.Put(t, c, fmt.Sprint("tiles/", i, "/a"), data[i:])
	}
	scene.Snapshot(t, c, "tiles", "paper")
	m := mount(t, cluster.ConfigFile(), "varve://tiles@paper", "--retry-for", "1m")
	for i, name := range cluster.Names() {
		cluster.Kill(name)
		m.want(fmt.Sprint(i, "/a"), data[i:])
		scene.Revive(t, cluster, name)
	}
}
