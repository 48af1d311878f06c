package endtoend

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// readAccessLog sums each line up.
func readAccessLog(t *testing.T, file string) (lines []string) {
	text, _ := os.ReadFile(file) // It may not be there yet.
	for line := range strings.Lines(string(text)) {
		var e struct {
			Key, Door, Method, Namespace, Ref string
			Paths                             []string
			Status, Bytes                     int
		}
		if strings.HasSuffix(line, "\n") {
			must(t, json.Unmarshal([]byte(line), &e))
			lines = append(lines, fmt.Sprintf("%s %s %s %s@%s %q %d %d", e.Key, e.Door, e.Method, e.Namespace, e.Ref, e.Paths, e.Status, e.Bytes))
		}
	}
	return lines
}

func TestTheAccessLogSaysWhoReadWhatAndAdminsSeeTheirNamespacesTraffic(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "access.log")
	c := harness.Start(t, harness.Options{Nodes: 1, ServeArgs: []string{"--access-log", file}})
	s := &limitsScene{Cluster: c, t: t, admin: c.Client(), transport: harness.Keyless()}
	defer s.transport.CloseIdleConnections()
	for _, name := range []string{"tiles", "hidden"} {
		scene.Create(t, s.admin, name, client.CreateOptions{})
		scene.Put(t, s.admin, name+"/a\nb", make([]byte, 100_000))
	}
	scene.Snapshot(t, s.admin, "tiles", "paper")
	lab := newKey(t, s.admin, "lab", rightIn("tiles", client.AdminRight))
	share, err := s.admin.Share(t.Context(), scene.Address(t, "tiles@paper"), client.ShareOptions{Life: time.Hour})
	must(t, err)
	link := strings.TrimSuffix(share.URL[strings.Index(share.URL, "/_share/"):], "/")
	want := func(key client.Config, line, body, logged string) {
		t.Helper()
		s.send(key, line, body)
		harness.Eventually(t, logged, func() error {
			lines := readAccessLog(t, file)
			return unless(slices.ContainsFunc(lines, func(l string) bool { return strings.HasPrefix(l, logged) }), "the log has %q", lines)
		})
	}
	want(lab, "GET /v1/files/tiles/a%0Ab", "", `lab api GET tiles@ ["a\nb"] 200 100000`)
	want(lab, "GET /tiles--paper/a%0Ab", "", `lab s3 GET tiles@paper ["a\nb"] 200 100000`)
	want(lab, "POST /v1/ReadFiles", `{"namespace": "tiles", "paths": ["x", "y"]}`, `lab api ReadFiles tiles@ ["x" "y"] 200`)
	want(lab, "GET /v1/files/hidden/a", "", `lab api GET hidden@ ["a"] 403`)
	want(lab, "PUT /tiles/new", "12345", `lab s3 PUT tiles@ ["new"] 200`)
	must(t, os.Rename(file, file+".1"))
	want(client.Config{}, "GET "+link+"/files/a%0Ab", "", share.Name+` console GET tiles@paper ["a\nb"] 200 100000`)
	if text, _ := os.ReadFile(file); strings.Contains(string(text), link[len(link)-32:]) {
		t.Errorf("the log has the link: %s", text)
	}

	_, figures := s.send(lab, "GET /v1/metrics/namespaces", "")
	var sent float64
	_, rest, _ := strings.Cut(figures, "\nvarve_namespace_sent_bytes_total{namespace=\"tiles\"} ")
	_, _ = fmt.Sscan(rest, &sent) // Then it stays 0.
	if sent < 300_000 || sent > 310_000 || strings.Contains(figures, "hidden") || !strings.Contains(figures, `received_bytes_total{namespace="tiles"} 100005`) {
		t.Errorf("the figures are %s", figures)
	}
	if status, _ := s.send(client.Config{}, "GET /v1/metrics/namespaces", ""); status != http.StatusForbidden {
		t.Errorf("without a key the figures give %d", status)
	}
}
