package endtoend

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/proto/varvepb"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
	"google.golang.org/protobuf/encoding/protowire"
)

// noise makes random input, the same on every run.
type noise struct{ *rand.Rand }

func newNoise(seed string) noise { return noise{rand.New(scene.Seeded(seed))} }

func (n noise) bytes() []byte { return scene.Content(fmt.Sprint(n.Uint64()), 1+n.IntN(1<<n.IntN(14))) }

// message is well-formed protobuf with arbitrary fields. It gets past the decoder, where random bytes stop.
func (n noise) message(depth int) []byte {
	var m []byte
	for range n.IntN(5) {
		field := protowire.Number(1 + n.IntN(8))
		switch kind := n.IntN(6); {
		case kind == 0:
			m = protowire.AppendVarint(protowire.AppendTag(m, field, protowire.VarintType), n.Uint64N(4))
		case kind == 1:
			m = protowire.AppendVarint(protowire.AppendTag(m, field, protowire.VarintType), n.Uint64()>>n.IntN(64))
		case kind == 2:
			m = protowire.AppendFixed64(protowire.AppendTag(m, field, protowire.Fixed64Type), n.Uint64())
		case depth > 0:
			m = protowire.AppendBytes(protowire.AppendTag(m, field, protowire.BytesType), n.message(depth-1))
		}
	}
	return m
}

func TestRandomBytesOnEveryRouteAreRefused(t *testing.T) {
	b, wantUnharmed := newBesieged(t)
	defer wantUnharmed()
	n := newNoise("routes")
	for _, route := range append(methods(), "publish/tiles") {
		for i := range 100 {
			body, contentType := n.bytes(), []string{"application/json", varvepb.ContentType}[i%2]
			if i%4 == 3 {
				body = n.message(3)
			}
			// Unknown fields are skipped, so a method that needs no argument may well succeed.
			err := scene.Send(t, http.MethodPost, b.api+route, body, "Content-Type", contentType).Failure()
			if err != nil || !needsNoArgument(route) {
				scene.WantCode(t, fmt.Sprintf("%s with %.40x", route, body), err, client.Invalid, client.NotFound, client.Conflict)
			}
		}
	}
	for _, path := range []string{"/peer/", "/peer/link", "/peer/stream", "/peer/greet", "/peer/join", "/metrics", "/", "/v1/files/tiles/kept"} {
		for i := range 50 {
			r := scene.Send(t, []string{http.MethodGet, http.MethodPost}[i%2], b.gateway.Endpoint+path, [][]byte{n.bytes(), n.message(3)}[i/2%2])
			if r.Err != nil || r.Status == http.StatusInternalServerError {
				t.Errorf("%s gave %d, %v", path, r.Status, r.Err)
			}
		}
	}
	for _, opening := range []string{"", "GET ", "GET /v1/files/tiles/", "GET /v1/files/tiles/kept HTTP/1.1\r\nHost: varve\r\nRange: bytes=", "POST /v1/Commit HTTP/1.1\r\n"} {
		for range 30 {
			if r := scene.SendAndHangUp(t, b.gateway, append([]byte(opening), n.bytes()...)); r.Status/100 == 2 || os.IsTimeout(r.Err) {
				t.Errorf("noise after %q gave %d, %v", opening, r.Status, r.Err)
			}
		}
	}
}

// Whoever has the token can pose as any listed node, so noise can get past the greeting.
func TestRandomBytesFromAPeerBringNoNodeDown(t *testing.T) {
	b, wantUnharmed := newBesieged(t)
	defer wantUnharmed()
	n, clusterID := newNoise("peer"), scene.Status(t, b.Client()).ClusterID
	greeting := fmt.Sprintf("Host: varve\r\nVarve-Wire: 4\r\nVarve-Cluster: %s\r\nVarve-From: 2.1\r\nVarve-To: 1.1\r\n", clusterID)
	for range 50 {
		link := scene.SendRaw(t, b.gateway, []byte("GET /peer/link HTTP/1.1\r\n"+greeting+"Connection: Upgrade\r\nUpgrade: varve-link\r\n\r\n"))
		accepted := make([]byte, len("HTTP/1.1 101"))
		if _, err := io.ReadFull(link, accepted); err != nil || !bytes.HasSuffix(accepted, []byte("101")) {
			t.Fatalf("the link was not accepted: %q, %v", accepted, err)
		}
		_, _ = link.Write(n.bytes())
		_ = link.Close()
		body := n.bytes()
		if r := scene.SendAndHangUp(t, b.gateway, fmt.Appendf(nil, "POST /peer/stream HTTP/1.1\r\n%sContent-Length: %d\r\n\r\n%s", greeting, len(body), body)); r.Status == http.StatusOK {
			t.Errorf("the stream %.40x was accepted", body)
		}
	}

	// These frames have true checksums, so their noise reaches every handler.
	peer := transport.New(transport.Config{
		ClusterID: clusterID, Self: transport.Peer{Node: 2, Incarnation: 1}, Log: slog.New(slog.DiscardHandler),
		Address: func(uint32) (string, bool) { return b.gateway.Address(), true }, Dial: harness.AsNode().Dial(nil),
	})
	defer peer.Close()
	var calls sync.WaitGroup
	for kind := range transport.Kind(128) {
		calls.Go(func() { pester(t.Context(), peer, kind) })
	}
	calls.Wait()
}

func pester(ctx context.Context, peer *transport.Net, kind transport.Kind) {
	// Some kinds are never answered, so no answer is waited for long.
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	n, to := newNoise(fmt.Sprint(kind)), transport.Peer{Node: 1}
	var answers sync.WaitGroup
	for i := range 40 {
		noise := transport.Raw(n.bytes())
		if i == 0 {
			noise = nil
		}
		peer.Send(to, transport.Control, kind, noise)
		answers.Go(func() { _, _ = peer.Call(ctx, to, transport.Calls, kind, noise) })
		if stream, err := peer.Stream(ctx, to, kind, noise, bytes.NewReader(n.bytes())); err == nil {
			_ = stream.Close()
		}
	}
	answers.Wait()
}
