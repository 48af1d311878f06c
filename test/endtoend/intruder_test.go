package endtoend

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/base/trust/trusttest"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// intruders are the ways to reach a node without its token. None of them cares whom it has reached.
func intruders(t *testing.T) map[string]trust.Dial {
	over := func(config *tls.Config) trust.Dial {
		config.InsecureSkipVerify = true
		return func(ctx context.Context, address string) (net.Conn, error) {
			return (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
		}
	}
	own := trusttest.SelfSigned(t, t.TempDir())
	showOwn := func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &own, nil }
	return map[string]trust.Dial{
		"no TLS":                             nil,
		"a client's TLS":                     over(&tls.Config{}),
		"a client's TLS and its certificate": over(&tls.Config{GetClientCertificate: showOwn}),
		"a node's TLS and no certificate":    over(&tls.Config{ServerName: "peer.varve.internal"}),
		"a node's TLS and its certificate":   over(&tls.Config{ServerName: "peer.varve.internal", GetClientCertificate: showOwn}),
	}
}

// Votes, erase orders and all else between nodes travel on links and streams, so whoever gets neither can say none of it.
func TestWithoutACertificateNothingBetweenNodesCanBeReached(t *testing.T) {
	s := scene.New(t, 3, client.Settings{})
	data := scene.Content("kept", 1000)
	_, shards := s.Place("kept", data)
	holder, to, clusterID := s.Node(shards[0].Node), s.Peer.To(shards[0].Node), scene.Status(t, s.C).ClusterID
	// reach returns why a shard could not be read, and which kinds of message got as far as the node.
	reach := func(dial trust.Dial) (heard []transport.Kind, read error) {
		posing := transport.New(transport.Config{
			ClusterID: clusterID, Self: transport.Peer{Node: to.Node%3 + 1, Incarnation: 1}, Dial: dial, Log: slog.New(slog.DiscardHandler),
			Address: func(uint32) (string, bool) { return holder.Address(), true },
		})
		defer posing.Close()
		read = store.NewClient(posing).Get(t.Context(), to, shards[0].Name, 0, make([]byte, len(data)))
		for _, kind := range []transport.Kind{transport.KindConsensus, transport.KindUpkeep, transport.KindStore, transport.KindMeta} {
			// Votes and erase orders are never answered, so to be left in doubt is to have been heard.
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			if _, err := posing.Call(ctx, to, transport.Control, kind, nil); !errors.Is(err, transport.ErrNotSent) {
				heard = append(heard, kind)
			}
			cancel()
		}
		return heard, read
	}
	if heard, read := reach(harness.AsNode().Dial(nil)); read != nil || len(heard) != 4 {
		t.Fatalf("even with a certificate, the read gives %v, and only %v are heard", read, heard)
	}
	for how, dial := range intruders(t) {
		if heard, read := reach(dial); read == nil || len(heard) > 0 {
			t.Errorf("with %s, the read gives %v, and %v are heard", how, read, heard)
		}
	}
	for _, path := range []string{"/peer/link", "/peer/stream", "/peer/greet", "/peer/join", "/v1/Init", "/v1/RecoverRoot"} {
		for _, endpoint := range []string{holder.Endpoint, "http://" + holder.Address()} {
			scene.WantCode(t, path+" with an admin's key", sendAs(t, harness.Admin(), http.MethodPost, endpoint+path, nil).Failure(), client.Denied)
		}
	}
	s.WantKept(shards)
}

func TestANodeJoinsOnlyWithTheTokenAndNeverRunsAgainWithout(t *testing.T) {
	cluster, dir := scene.Start(t, 3), t.TempDir()
	port, other := harness.Ports(t, 2), filepath.Join(dir, "token")
	harness.Run(t, harness.Command{Args: []string{"token", other}}).OK(t)
	serve := func(ctx context.Context, i int, more ...string) harness.Result {
		args := []string{"serve", "--dir", filepath.Join(dir, fmt.Sprint(i)), "--listen", fmt.Sprint("127.0.0.1:", port+i), "--join", cluster.Node("n1").Address()}
		return harness.Run(t, harness.Command{Context: ctx, Args: append(args, more...)})
	}
	ctx, stop := context.WithCancel(t.Context())
	var intruding sync.WaitGroup
	intruding.Go(func() { serve(ctx, 0) })
	intruding.Go(func() { serve(ctx, 1, "--token-file", other) })
	for i := range 2 {
		harness.Eventually(t, "an intruder to say why it is not let in", func() error {
			r := sendAs(t, client.Config{}, http.MethodPost, fmt.Sprintf("http://127.0.0.1:%d/v1/Status", port+i), nil)
			if !bytes.Contains(r.Body, []byte("token")) {
				return fmt.Errorf("it says %s, %v", r.Body, r.Err)
			}
			return nil
		})
	}
	cluster.Join("a")
	cluster.AwaitMap()
	stop()
	intruding.Wait()
	if nodes := scene.Status(t, cluster.Client()).Nodes; len(nodes) != 4 {
		t.Errorf("the nodes are %+v", nodes)
	}
	for words, result := range map[string]harness.Result{
		"has been run with a token": serve(t.Context(), 1),
		"needs the cluster's token": serve(t.Context(), 0, "--listen", fmt.Sprint(":", port)),
	} {
		if result.Exit != 2 || !strings.Contains(result.Stderr, words) {
			t.Errorf("want %q, but %v", words, result)
		}
	}
}

// This is the recipe of docs/security.md.
func TestAClusterIsSetUpFromATokenWithTheOperatorsCertificate(t *testing.T) {
	dir, address := t.TempDir(), fmt.Sprint("127.0.0.1:", harness.Ports(t, 1))
	in := func(name string) string { return filepath.Join(dir, name) }
	varve := func(args ...string) harness.Result {
		return harness.Run(t, harness.Command{Args: append(args, "--json")})
	}
	trusttest.SelfSigned(t, dir)
	varve("token", in("token")).OK(t)
	varve("token", in("token")).Fails(t, client.Invalid)
	ctx, stop := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	defer serving.Wait()
	defer stop()
	serving.Go(func() {
		harness.Run(t, harness.Command{Context: ctx, Args: []string{
			"serve", "--dir", in("node"), "--listen", address, "--token-file", in("token"), "--tls-cert", in("cert.pem"), "--tls-key", in("key.pem"),
		}})
	})
	varve("init", address).Fails(t, client.Denied)
	varve("init", address, "--token-file", in("token")).OK(t)
	varve("config", in("admin.json"), "--token-file", in("token"), "--endpoint", address).OK(t)
	status := func(caFile string) harness.Result {
		return harness.Run(t, harness.Command{Args: []string{"status", "--json", "--retry-for", "0", "--config", in("admin.json")}, Env: []string{"VARVE_CA_FILE=" + caFile}})
	}
	status(in("cert.pem")).OK(t)
	// The S3 door takes the certificate's names for the node's own, and so sees a bucket before one.
	for host, want := range map[string]int{"gateway.example": http.StatusForbidden, "tiles.gateway.example": http.StatusBadRequest} {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/june/a.csv", nil)
		must(t, err)
		request.Host = host
		response, err := harness.Keyless().RoundTrip(request)
		must(t, err)
		if must(t, response.Body.Close()); response.StatusCode != want {
			t.Errorf("a stranger's GET at %s gets %s", host, response.Status)
		}
	}
	if message := status("").Fails(t, client.Invalid); !strings.Contains(message, "certificate") {
		t.Errorf("a client that expects the cluster's own certificate is told: %s", message)
	}
	token, err := os.ReadFile(in("token"))
	must(t, err)
	wantSecretsPrivate(t, dir, strings.TrimSpace(string(token)))
}

func TestHostileClientsGetErrorsPublishNothingAndHoldBoundedMemory(t *testing.T) {
	b, wantUnharmed := newBesieged(t)
	defer wantUnharmed()
	raw := func(text string) net.Conn {
		conn, err := net.Dial("tcp", b.gateway.Address())
		must(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		must(t, conn.SetDeadline(time.Now().Add(scene.AnswerBound)))
		_, _ = io.WriteString(conn, text) // The node may hang up first.
		return conn
	}
	wantDropped := func(what string, conn net.Conn) {
		if _, err := io.Copy(io.Discard, conn); os.IsTimeout(err) {
			t.Fatalf("%s is still connected", what)
		}
	}
	const put = "PUT /v1/files/tiles/a HTTP/1.1\r\nHost: varve\r\n"
	before := b.PeakBytes("n1")
	slow := map[string]net.Conn{
		"one that says nothing":             raw(""),
		"one that stops in its handshake":   raw("\x16\x03\x01\x02\x00"),
		"one that stops in its headers":     raw(put),
		"one that stops in a refused body":  raw(put + "Content-Length: 1000\r\n\r\nsome"),
		"one that stops in a needless body": raw("GET /metrics HTTP/1.1\r\nHost: varve\r\nContent-Length: 1000\r\n\r\nsome"),
	}

	t.Log("What is too large is refused.")
	if r := scene.AwaitReply(raw(put + "Filler: " + strings.Repeat("x", 200<<10) + "\r\n\r\n")); r.Status != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("a large header gives %d, %v", r.Status, r.Err)
	}
	for route, size := range map[string]int{"Stat": 64 << 10, "Commit": 16 * mib} {
		wantInvalid(t, "a large "+route, scene.Send(t, http.MethodPost, b.api+route, bytes.Repeat([]byte(" "), size+1)))
	}
	for _, head := range []string{put, "POST /v1/Commit HTTP/1.1\r\nHost: varve\r\n", "POST /v1/publish/tiles HTTP/1.1\r\nHost: varve\r\n"} {
		for _, key := range []string{"", "Authorization: Basic !!!\r\n", "Authorization: Bearer x\r\n", "Authorization: Basic Og==\r\n"} {
			r := scene.AwaitReply(raw(head + key + "Content-Length: 1000000000000\r\nExpect: 100-continue\r\n\r\n"))
			scene.WantCode(t, fmt.Sprintf("a terabyte after %q", head+key), r.Failure(), client.Denied)
		}
	}

	t.Log("A byte that is changed under TLS ends the upload.")
	tampering := harness.Keyless()
	tampering.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return &flipping{Conn: conn, at: 100 << 10}, err
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, b.api+"files/tiles/a", bytes.NewReader(make([]byte, 200<<10)))
	must(t, err)
	if response, err := harness.Admin().WithKey(tampering).RoundTrip(request); err == nil {
		if _ = response.Body.Close(); response.StatusCode == http.StatusOK {
			t.Error("the upload was taken")
		}
	}
	for what, conn := range slow {
		wantDropped(what, conn)
	}

	t.Log("Thousands that each hold all that they can keep out nobody who has a key. Unbounded, they take over 300 MiB.")
	c, filled := b.Client("n1"), put+strings.Repeat("Filler: "+strings.Repeat("x", 1000)+"\r\n", 60)
	for i := range 4000 {
		if raw(filled); i%500 == 0 {
			scene.WantFile(t, c, "tiles/kept", []byte("kept"))
		}
	}
	scene.WantFile(t, b.Client("n1"), "tiles/kept", []byte("kept"))
	if grown := b.PeakBytes("n1") - before; grown > 250*mib && !harness.Race() {
		t.Errorf("the node has grown by %d MiB", grown/mib)
	} else {
		t.Logf("The node has grown by %d MiB.", grown/mib)
	}
}

// flipping changes one of the bytes that are written.
type flipping struct {
	net.Conn
	at int
}

func (f *flipping) Write(data []byte) (int, error) {
	if 0 <= f.at && f.at < len(data) {
		data = bytes.Clone(data)
		data[f.at] ^= 1
	}
	f.at -= len(data)
	return f.Conn.Write(data)
}
