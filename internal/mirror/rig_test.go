package mirror_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/machine"
	"github.com/tidewater-imaging/varve/internal/mirror"
	"github.com/tidewater-imaging/varve/internal/node"
)

const blockBytes = 64 << 10

// site is a cluster of one real node, in this process. Its methods are about the namespace "tiles".
type site struct {
	*client.Client
	t       *testing.T
	address string
	disk    *rottingDisk
}

func startNode(t *testing.T) site {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	s := site{t: t, address: listener.Addr().String(), disk: &rottingDisk{FS: vfs.NewMem()}}
	ctx, stop := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() {
		ended <- node.Run(ctx, node.Config{
			FS: s.disk, Dir: "/node", Name: "n1", Listener: listener, Advertise: s.address, SmallCluster: 1, MaxLogBytes: 4 << 20,
			SharesProcess: true, TableMemoryBytes: machine.TableMemoryBytes(1),
			Log: slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
		})
	}()
	t.Cleanup(func() { stop(); must(t, <-ended) })
	s.Client = s.through(nil).Client
	return s
}

func newSites(t *testing.T, count int) (sites []site) {
	var founding errgroup.Group
	for range count {
		s := startNode(t)
		sites = append(sites, s)
		founding.Go(s.found)
	}
	must(t, founding.Wait())
	return sites
}

// found settles an unknown outcome as its error says. A first attempt that is answered too late has founded the cluster all the same.
func (s site) found() error {
	_, err := s.Init(s.t.Context(), client.InitOptions{})
	if client.Code(err) == client.Unknown {
		_, err = s.Status(s.t.Context())
	}
	return err
}

// newPair returns a source that has the namespace, and a site that has not.
func newPair(t *testing.T) (from, to site) {
	t.Parallel()
	sites := newSites(t, 2)
	sites[0].create()
	return sites[0], sites[1]
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (s site) must(_ any, err error) {
	s.t.Helper()
	must(s.t, err)
}

func wantError(t *testing.T, err error, code, words string) {
	t.Helper()
	if client.Code(err) != code || !strings.Contains(err.Error(), words) {
		t.Fatalf("got %v, want %s with %q", err, code, words)
	}
}

// meddler stands between a client and its cluster. It is told each request's method, and may send it.
type meddler func(method string, send func() (*http.Response, error)) (*http.Response, error)

type meddled struct {
	*http.Transport
	meddle meddler
}

func (m meddled) RoundTrip(r *http.Request) (*http.Response, error) {
	if m.meddle == nil {
		return m.Transport.RoundTrip(r)
	}
	method, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/v1/"), "/")
	return m.meddle(method, func() (*http.Response, error) { return m.Transport.RoundTrip(r) })
}

func (s site) through(meddle meddler) site {
	transport := &http.Transport{MaxIdleConnsPerHost: 64}
	s.t.Cleanup(transport.CloseIdleConnections)
	var err error
	s.Client, err = client.New(client.Config{Endpoints: []string{s.address}, Transport: meddled{transport, meddle}, RetryBudget: 2 * time.Minute})
	must(s.t, err)
	return s
}

func once(ctx context.Context, from, to site) (mirror.Report, error) {
	return mirror.Once(ctx, mirror.Options{From: from.Client, To: to.Client, Source: "tiles", Name: "tiles", Where: from.address})
}

func (s site) bring(from site) mirror.Report {
	s.t.Helper()
	report, err := once(s.t.Context(), from, s)
	must(s.t, err)
	return report
}

// bringUntil ends a run as a kill would, once a condition holds after one of its imports. That import's answer is lost.
func (s site) bringUntil(from site, enough func() bool) (finished bool) {
	s.t.Helper()
	ctx, kill := context.WithCancel(s.t.Context())
	defer kill()
	_, err := once(ctx, from, s.through(func(method string, send func() (*http.Response, error)) (*http.Response, error) {
		response, err := send()
		if err == nil && (method == "Import" || method == "CommitTransaction") && enough() {
			kill()
			return nil, lose(response)
		}
		return response, err
	}))
	if ctx.Err() == nil {
		must(s.t, err)
	}
	return s.describe().Mirror == nil
}

func lose(response *http.Response) error {
	_ = response.Body.Close()
	return io.ErrUnexpectedEOF
}

func (s site) create() {
	s.must(s.CreateNamespace(s.t.Context(), "tiles", client.CreateOptions{Settings: client.Settings{BlockSize: blockBytes}, Reuse: true}))
}

func at(ref, path string) client.Address {
	return client.Address{Namespace: "tiles", Ref: ref, Path: path}
}

func put(path, content string) client.Change { return client.Put(path, client.Bytes([]byte(content))) }

// folder is so many files, each with contents of its own.
func folder(name string, files int) (changes []client.Change) {
	for i := range files {
		changes = append(changes, put(fmt.Sprint(name, "/", i), fmt.Sprint(name, i)))
	}
	return changes
}

// commit may be called from any goroutine.
func (s site) commit(changes ...client.Change) uint64 {
	s.t.Helper()
	outcome, err := s.Publish(s.t.Context(), "tiles", changes, client.PublishOptions{Author: "ada", Message: "about " + changes[0].Path()})
	if err != nil {
		s.t.Error(err)
	}
	return outcome.Version
}

func (s site) snapshot(name string) { s.must(s.CreateSnapshot(s.t.Context(), "tiles", "", name)) }

func (s site) branch(name string, changes ...client.Change) {
	s.must(s.Begin(s.t.Context(), "tiles", client.BeginOptions{Branch: name, Author: "bea"}))
	s.must(s.Transaction("tiles", name).Publish(s.t.Context(), changes, client.PublishOptions{}))
}

// describe may be called from any goroutine.
func (s site) describe() client.Namespace {
	ns, err := s.GetNamespace(s.t.Context(), "tiles")
	if err != nil {
		s.t.Error(err)
	}
	return ns
}

// keep returns once all but so many versions have expired.
func (s site) keep(versions uint64) {
	if _, err := s.UpdateNamespace(s.t.Context(), "tiles", client.Settings{KeepVersions: &versions}); err != nil {
		s.t.Error(err)
	}
	for ns := s.describe(); ns.Oldest+versions <= ns.Head && !s.t.Failed(); ns = s.describe() {
		time.Sleep(10 * time.Millisecond)
	}
}

// s3 returns a reply's ETag and body.
func (s site) s3(method, key, body string) string {
	s.t.Helper()
	request, err := http.NewRequestWithContext(s.t.Context(), method, "http://"+s.address+"/tiles"+key, strings.NewReader(body))
	must(s.t, err)
	request.Close = true
	request.Header.Set("Cache-Control", "max-age=60")
	response, err := http.DefaultClient.Do(request)
	must(s.t, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if must(s.t, err); response.StatusCode/100 != 2 {
		s.t.Fatalf("%s %s: %s", method, key, reply)
	}
	return response.Header.Get("ETag") + " " + response.Header.Get("Cache-Control") + string(reply)
}

func collect[T any](t *testing.T, items func(func(T, error) bool)) (all []T) {
	t.Helper()
	for item, err := range items {
		must(t, err)
		all = append(all, item)
	}
	return all
}

func (s site) files(ref string) []client.File {
	return collect(s.t, s.Files(s.t.Context(), at(ref, ""), client.ListOptions{Recursive: true, Blocks: true, Metadata: true, Limit: 10_000}))
}

func (s site) log(ref, path string) []client.LogEntry {
	return collect(s.t, s.Log(s.t.Context(), at(ref, path), client.LogOptions{}))
}

func wantEqual[T any](t *testing.T, what string, from, to site, read func(site) T) {
	t.Helper()
	if want, got := read(from), read(to); !reflect.DeepEqual(want, got) {
		t.Fatalf("%s is\n%.2000v\nand at the source\n%.2000v", what, fmt.Sprint(got), fmt.Sprint(want))
	}
}

func (s site) wantClean() {
	s.t.Helper()
	audit, err := s.Audit(s.t.Context(), "tiles")
	if must(s.t, err); !audit.Clean {
		s.t.Fatalf("the audit finds %v", audit.Faults)
	}
}

// wantSame compares all that a reader can see. It shares nothing with the mirror's own comparison.
func (s site) wantSame(from site) {
	t, ctx, source := s.t, s.t.Context(), from.describe()
	t.Helper()
	wantEqual(t, "the description", from, s, func(s site) []any {
		ns := s.describe()
		return []any{ns.Head, ns.Oldest, ns.Files, ns.Bytes, ns.Snapshots, ns.Branches, ns.Settings, ns.Mirror}
	})
	wantEqual(t, "the log", from, s, func(s site) []client.LogEntry { return s.log("", "") })
	var refs []string
	wantEqual(t, "the list of snapshots", from, s, func(s site) []client.Snapshot {
		snapshots, err := s.ListSnapshots(ctx, "tiles")
		must(t, err)
		for _, snapshot := range snapshots {
			refs = append(refs, snapshot.Name)
		}
		return snapshots
	})
	for version := range source.Head + 2 {
		ref := client.VersionRef(version)
		wantEqual(t, "the error of "+ref, from, s, func(s site) string {
			_, err := s.List(ctx, at(ref, ""), client.ListOptions{Limit: 1})
			return client.Code(err)
		})
		if source.Oldest <= version && version <= source.Head {
			refs = append(refs, ref)
		}
	}
	slices.Sort(refs)
	for _, ref := range slices.Compact(refs) {
		s.wantSameAt(from, ref)
	}
	s.wantClean()
}

func (s site) wantSameAt(from site, ref string) {
	t, ctx := s.t, s.t.Context()
	t.Helper()
	var files []client.File
	wantEqual(t, "the listing of "+ref, from, s, func(s site) []client.File { files = s.files(ref); return files })
	wantEqual(t, "the diff since "+ref, from, s, func(s site) []client.Difference {
		return collect(t, s.Diff(ctx, "tiles", client.DiffOptions{FromRef: ref}))
	})
	for _, file := range files[:min(len(files), 4)] {
		wantEqual(t, "the log of "+file.Path+" at "+ref, from, s, func(s site) []client.LogEntry { return s.log(ref, file.Path) })
		wantEqual(t, file.Path+" at "+ref, from, s, func(s site) []byte {
			data, _, err := s.Read(ctx, at(ref, file.Path), client.ReadOptions{})
			must(t, err)
			return data
		})
	}
}
