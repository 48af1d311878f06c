package scenarios

import (
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// A write is applied, its reply is lost and its leader dies. The retry must hear of the success, not of a conflict with it.
func TestARetryAfterALostReplyDoesNotConflictWithItself(t *testing.T) {
	t.Parallel()
	t.Run("the client's own retry", retryByTheClient)
	t.Run("by request ID", retryByRequestID)
	t.Run("by idempotency key", retryByKey)
}

// lossy stands before some gateways. It lets the first successful write through, kills the leader that applied it,
// and loses the reply. From then on that gateway is cut off.
type lossy struct {
	cluster   *harness.Cluster
	namespace client.Namespace
	endpoints []string

	mu             sync.Mutex
	cutOff, killed string
}

// newLossy makes a namespace, and proxies for two gateways that are none of its replicas.
func newLossy(t *testing.T) *lossy {
	t.Helper()
	l := &lossy{cluster: scene.Start(t, 6)}
	l.namespace = scene.Create(t, l.cluster.Client(), "tiles", client.CreateOptions{})
	for _, gateway := range l.cluster.Names(l.namespace.Replicas...)[:2] {
		target, err := url.Parse(l.cluster.Node(gateway).Endpoint)
		must(t, err)
		proxy := &httputil.ReverseProxy{
			Transport:      harness.Keyless(),
			Rewrite:        func(r *httputil.ProxyRequest) { r.SetURL(target) },
			ModifyResponse: func(r *http.Response) error { return l.inspect(t, gateway, r) },
			ErrorHandler:   func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
			ErrorLog:       log.New(io.Discard, "", 0),
		}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if cutOff, _ := l.faults(); cutOff == gateway {
				panic(http.ErrAbortHandler)
			}
			proxy.ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)
		l.endpoints = append(l.endpoints, server.URL)
	}
	return l
}

func (l *lossy) inspect(t *testing.T, gateway string, r *http.Response) error {
	path := r.Request.URL.Path
	writes := path == "/v1/Commit" || path == "/v1/CreateSnapshot" || strings.HasPrefix(path, "/v1/publish/")
	l.mu.Lock()
	defer l.mu.Unlock()
	if !writes || r.StatusCode != http.StatusOK || l.cutOff != "" {
		return nil
	}
	var ns varvepb.Namespace
	if err := scene.Call(t, l.cluster.Node(gateway).Endpoint, "GetNamespace", &varvepb.GetNamespaceRequest{Name: "tiles"}, &ns); err != nil {
		t.Errorf("find the leader: %v", err)
		return err
	}
	l.cluster.Kill(ns.Leader)
	l.cutOff, l.killed = gateway, ns.Leader
	return errors.New("the reply is lost")
}

func (l *lossy) faults() (cutOff, killed string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.cutOff, l.killed
}

// wantFaults checks that the test had the faults that it is about.
func (l *lossy) wantFaults(t *testing.T) {
	t.Helper()
	cutOff, killed := l.faults()
	if cutOff == "" {
		t.Fatal("no reply was lost")
	}
	if leader := scene.Describe(t, l.cluster.Client(), "tiles").Leader; leader == killed {
		t.Fatalf("%s is dead, and is said to lead", leader)
	}
}

func retryByTheClient(t *testing.T) {
	t.Parallel()
	data := scene.Content("tile", 300*kib)
	one := func(change client.Change) func(*testing.T, *client.Client) (client.Outcome, error) {
		return func(t *testing.T, c *client.Client) (client.Outcome, error) {
			return c.Publish(t.Context(), "tiles", []client.Change{change}, client.PublishOptions{})
		}
	}
	// Applied twice, the plain put would make a second version. The others would be told that they had failed.
	for name, write := range map[string]struct {
		do    func(*testing.T, *client.Client) (client.Outcome, error)
		head  uint64
		paths []string
	}{
		"put":             {one(client.Put("b", client.Bytes(data))), 2, []string{"a", "b"}},
		"conditional put": {one(client.Put("b", client.Bytes(data)).IfAbsent()), 2, []string{"a", "b"}},
		"put of a stream": {one(client.Put("b", client.Stream(-1, io.LimitReader(scene.Seeded("tile"), 300*kib)))), 2, []string{"a", "b"}},
		"move":            {one(client.Move("a", "b")), 2, []string{"b"}},
		"snapshot": {func(t *testing.T, c *client.Client) (client.Outcome, error) {
			return c.CreateSnapshot(t.Context(), "tiles", "", "paper")
		}, 1, []string{"a"}},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLossy(t)
			direct := l.cluster.Client()
			scene.Put(t, direct, "tiles/a", data)
			outcome, err := write.do(t, l.cluster.ClientWith(client.Config{Endpoints: l.endpoints}))
			if err != nil || outcome.Version != write.head {
				t.Fatalf("the write gave %+v and %v", outcome, err)
			}
			l.wantFaults(t)
			scene.WantTree(t, direct, "tiles", write.head, write.paths...)
			for _, path := range write.paths {
				scene.WantFile(t, direct, "tiles/"+path, data)
			}
		})
	}
}

func retryByRequestID(t *testing.T) {
	l := newLossy(t)
	c := l.cluster.Client()
	request := scene.CommitOf("tiles", scene.NewRequestID(t, l.endpoints[0], "tiles", "first"), scene.InlinePut("a", []byte("first")))
	if version, err := scene.Commit(t, l.endpoints[0], request); err == nil || client.Code(err) != "" {
		t.Fatalf("a reply got through: version %d, %v", version, err)
	}
	l.wantFaults(t)
	// A retry that was applied again would undo this.
	scene.Put(t, c, "tiles/a", []byte("second"))

	if version, err := scene.CommitPatiently(t, l.endpoints[1], request); err != nil || version != 1 {
		t.Fatalf("the retry gave version %d and %v", version, err)
	}
	var settled varvepb.Outcome
	must(t, scene.Call(t, l.endpoints[1], "Settle", &varvepb.SettleRequest{Namespace: "tiles", RequestId: request.Options.RequestId}, &settled))
	if settled.Version != 1 {
		t.Errorf("the request is settled as version %d", settled.Version)
	}

	// Once a request is settled as not applied, an attempt that comes late must not be.
	late := scene.CommitOf("tiles", scene.NewRequestID(t, l.endpoints[1], "tiles", "late"), scene.InlinePut("a", []byte("late")))
	err := scene.Call(t, l.endpoints[1], "Settle", &varvepb.SettleRequest{Namespace: "tiles", RequestId: late.Options.RequestId}, &settled)
	if e, _ := errors.AsType[*client.Error](err); !e.GetSettled() {
		t.Fatalf("settling a request that was never sent gave %v", err)
	}
	if version, err := scene.Commit(t, l.endpoints[1], late); err == nil {
		t.Errorf("a cancelled request made version %d", version)
	}
	scene.WantTree(t, c, "tiles", 2, "a")
	scene.WantFile(t, c, "tiles/a", []byte("second"))
}

func retryByKey(t *testing.T) {
	l := newLossy(t)
	cluster, c, local := l.cluster, l.cluster.Client(), scene.LocalFile(t, "result", 2*mib)
	job := func(endpoint string, more ...string) harness.Result {
		return cluster.Varve(append([]string{"--endpoint", endpoint, "put", "--key", "job-7", "--if-absent"}, more...)...)
	}
	// With its only gateway gone, the command cannot learn what happened, and must say so.
	job(l.endpoints[0], "--retry-for=3s", local, "varve://tiles/result").Fails(t, client.Unknown)
	l.wantFaults(t)
	wantCommit(t, job(l.endpoints[1], local, "varve://tiles/result"), 1, true)

	job(l.endpoints[1], scene.LocalFile(t, "another result", 2*mib), "varve://tiles/result").Fails(t, client.Invalid)
	job(l.endpoints[1], local, "varve://tiles/elsewhere").Fails(t, client.Invalid)
	scene.WantTree(t, c, "tiles", 1, "result")

	// The key outlives both the file and the processes.
	wantCommit(t, cluster.Varve("rm", "varve://tiles/result"), 2, false)
	cluster.Kill(cluster.Running()...)
	cluster.Restart(cluster.Names()...)
	scene.AwaitServing(t, c, "tiles")
	wantCommit(t, job(l.endpoints[1], local, "varve://tiles/result"), 1, true)
	scene.WantTree(t, c, "tiles", 2)
}
