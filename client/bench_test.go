package client

import (
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// BenchmarkASmallPublish includes a server that does nothing but HTTP and TLS.
func BenchmarkASmallPublish(b *testing.B) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		send(w, http.StatusOK, &varvepb.Outcome{Version: 7, LoggedMs: 9000})
	}))
	defer server.Close()
	config := Config{Endpoints: []string{server.URL}, AccessKey: "key", SecretKey: "secret", CAFile: filepath.Join(b.TempDir(), "ca.pem")}
	if err := os.WriteFile(config.CAFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		b.Fatal(err)
	}
	c, err := New(config)
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	c.clocks.hear("tiles", 77, 0)
	changes := []Change{Put("2027/01/04/tile.tif", Bytes(make([]byte, 4096))).IfAbsent()}
	b.ReportAllocs()
	for b.Loop() {
		if _, err := c.Publish(b.Context(), "tiles", changes, PublishOptions{}); err != nil {
			b.Fatal(err)
		}
	}
}
