package node_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/node"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// yard is a small cluster for fuzzers, with a namespace that has some of everything. Unlike a site it can outlast a
// test, so that an input which changes nothing need not pay for the next one's cluster.
type yard struct {
	nodes  []*process
	client *client.Client
	// id is the cluster's, and open is the ref of a transaction.
	id, open string
	// wrap, if set, comes between a node and each connection that it dials.
	wrap func(net.Conn) net.Conn
	// busy has upkeep run many times a second.
	busy bool
	// panicked has what net/http logged of a handler's panic, which ends only that request.
	panicked atomic.Pointer[string]

	mu    sync.Mutex
	ports map[string]string
}

// yardHead is the version that a new yard's namespace is at. Its snapshots s and t name that too.
const yardHead = 2

// yardFile is at the path "a". It has a full block and a small one.
func yardFile() []byte { return bytes.Repeat([]byte("0123456789abcdefg"), 300) }

func yardConfig(fs vfs.FS, name string) node.Config {
	return node.Config{
		FS: fs, Dir: "/node", Name: name, Advertise: name + ":1", Zone: name, Join: []string{"n1:1"},
		MaxLogBytes: 256 << 10, Tick: 10 * time.Millisecond, DownAfter: downAfter,
	}
}

func (y *yard) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("http: panic")) {
		y.panicked.Store(new(strings.NewReplacer(`\n`, "\n", `\t`, "\t").Replace(string(line))))
	}
	return len(line), nil
}

func (y *yard) dial(ctx context.Context, address string) (net.Conn, error) {
	y.mu.Lock()
	port := y.ports[address]
	y.mu.Unlock()
	if port == "" {
		return nil, errors.New("no route to " + address)
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", port)
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // Else a long run would use up the machine's ports.
	}
	return conn, err
}

func (y *yard) start(t testing.TB, config node.Config) *process {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	y.mu.Lock()
	if y.ports == nil {
		y.ports = map[string]string{}
	}
	y.ports[config.Advertise] = listener.Addr().String()
	y.mu.Unlock()
	config.Listener, config.Log = listener, slog.New(slog.NewTextHandler(y, &slog.HandlerOptions{Level: slog.LevelWarn}))
	if y.busy {
		config.RecodeAfter, config.CompareEvery, config.LeaseLife = 100*time.Millisecond, 300*time.Millisecond, time.Second
	}
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := y.dial(ctx, address)
		if err == nil && y.wrap != nil {
			conn = y.wrap(conn)
		}
		return conn, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	p := &process{Config: config, ended: make(chan struct{})}
	go func() {
		defer close(p.ended)
		p.err = node.Run(ctx, inThisProcess(config))
	}()
	p.stop = func() error {
		cancel()
		<-p.ended
		y.mu.Lock()
		defer y.mu.Unlock()
		delete(y.ports, config.Advertise) // Another process may get the port.
		return p.err
	}
	y.nodes = append(y.nodes, p)
	if y.client == nil {
		y.client = y.clientOf(t, config.Advertise)
	}
	return p
}

func (y *yard) clientOf(t testing.TB, gateway string) *client.Client {
	dial := func(ctx context.Context, _, address string) (net.Conn, error) { return y.dial(ctx, address) }
	c, err := client.New(client.Config{
		Endpoints: []string{gateway}, RetryBudget: timeout, Transport: &http.Transport{DisableKeepAlives: true, DialContext: dial},
	})
	check(t, err)
	return c
}

// build starts the nodes, and fills the namespace.
func (y *yard) build(t testing.TB, stripe client.Stripe, names ...string) *yard {
	ctx, err := t.Context(), error(nil)
	// A founder waits over a second for a cluster to call, unless the nodes that it is to join all say that they are blank.
	founder, decoy := yardConfig(vfs.NewMem(), names[0]), yardConfig(vfs.NewMem(), "decoy")
	founder.Join, decoy.Join = []string{decoy.Advertise}, nil
	y.start(t, founder)
	stopDecoy := y.start(t, decoy).stop
	y.id, err = y.client.Init(ctx, client.InitOptions{})
	check(t, errors.Join(err, stopDecoy()))
	for _, name := range names[1:] {
		y.start(t, yardConfig(vfs.NewMem(), name))
	}
	for deadline := time.Now().Add(timeout); ; time.Sleep(5 * time.Millisecond) {
		standing := membership.NewGreeter(y.dial).GreetAll(ctx, []string{"n1:1"}, &membershippb.Greeting{})[0]
		if int(standing.GetNodesUp()) == len(names) {
			break
		} else if time.Now().After(deadline) {
			t.Fatal("the nodes have not joined")
		}
	}
	// Copies that are no stronger than the stripe are re-coded.
	stripe.Data = max(stripe.Data, 1)
	settings := client.Settings{BlockSize: 4096, Copies: stripe.Parity + 1, Stripe: stripe}
	_, err = y.client.CreateNamespace(ctx, "tiles", client.CreateOptions{Settings: settings})
	check(t, err)
	for _, change := range []client.Change{client.Put("a", client.Bytes(yardFile())), client.Put("d/b", client.Bytes([]byte("b")))} {
		_, err = y.client.Publish(ctx, "tiles", []client.Change{change}, client.PublishOptions{})
		check(t, err)
	}
	for _, name := range []string{"s", "t"} {
		_, err = y.client.CreateSnapshot(ctx, "tiles", "", name)
		check(t, err)
	}
	transaction, err := y.client.Begin(ctx, "tiles", client.BeginOptions{})
	check(t, err)
	y.open = transaction.Address("").Ref
	return y
}

func (y *yard) close() {
	var stopping sync.WaitGroup
	for _, p := range y.nodes {
		stopping.Go(func() { _ = p.stop() })
	}
	stopping.Wait()
}

// yardCloser returns a function that lets the next input begin while a yard's nodes stop. They may rightly wait for each
// other for longer than the ten seconds that the engine gives an input. The fuzzer does not end until they have stopped.
func yardCloser(f *testing.F) (closeSoon func(*yard)) {
	var closing sync.WaitGroup
	f.Cleanup(closing.Wait)
	return func(y *yard) {
		closed, overdue := make(chan struct{}), time.AfterFunc(2*timeout, func() { panic("the nodes do not stop") })
		closing.Go(func() {
			y.close()
			overdue.Stop()
			close(closed)
		})
		select {
		case <-closed:
		case <-time.After(time.Second):
		}
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (y *yard) checkCalm(t *testing.T) {
	t.Helper()
	if text := y.panicked.Load(); text != nil {
		t.Fatal(*text)
	}
}

// read fails the test if it is given a wrong byte of the yard's file.
func (y *yard) read(ctx context.Context, t *testing.T, ref string) error {
	t.Helper()
	r, err := y.client.Open(ctx, client.Address{Namespace: "tiles", Ref: ref, Path: "a"}, client.ReadOptions{})
	if err != nil {
		return err
	}
	defer r.Close()
	data, err := io.ReadAll(r)
	if !bytes.HasPrefix(yardFile(), data) || err == nil && len(data) != len(yardFile()) {
		t.Fatalf("the file at %q reads as %.80q, %v", ref, data, err)
	}
	return err
}

// fuzzYard returns a function that lends a yard of one node to an input. The yard is kept for the next if the input
// says that it has left it as it was.
func fuzzYard(f *testing.F) func(*testing.T, func(*yard) (unchanged bool)) {
	var kept *yard
	closeSoon := yardCloser(f)
	f.Cleanup(func() {
		if kept != nil {
			kept.close()
		}
	})
	return func(t *testing.T, input func(*yard) bool) {
		y := kept
		defer func() {
			if kept == nil {
				closeSoon(y)
			}
		}()
		if kept = nil; y == nil {
			y = &yard{}
			y.build(t, client.Stripe{}, "n1")
		}
		unchanged := input(y)
		if y.checkCalm(t); unchanged {
			kept = y
		}
	}
}
