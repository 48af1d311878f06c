package endtoend

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
)

// askWithKey has the key of a config, which may have none.
func askWithKey(t *testing.T, key client.Config, method, url, body string) (status int, answer string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	must(t, err)
	if key.AccessKey != "" {
		request.SetBasicAuth(key.AccessKey, key.SecretKey)
	}
	reply, err := harness.Keyless().RoundTrip(request)
	must(t, err)
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	must(t, err)
	return reply.StatusCode, string(text)
}

func TestAnOperatorSeesWhatAClusterDoes(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Nodes: 3, ServeArgs: []string{"--log-level=debug"}})
	s := shell{t, cluster, "tiles"}
	s.run("ns", "create", "tiles").OK(t)
	s.put("1", "~/june/a").OK(t)
	s.run("snapshot", "create", "~", "paper").OK(t)

	t.Log("Probes are open, the cluster's metrics need a key, and profiles an admin's.")
	var scraper client.Config
	s.run("key", "create", "prometheus").JSON(t, &scraper)
	for _, c := range []struct {
		path   string
		key    client.Config
		status int
		words  string
	}{
		{"/healthz", client.Config{}, http.StatusOK, "ok"},
		{"/readyz", client.Config{}, http.StatusOK, "ok"},
		{"/v1/metrics", client.Config{}, http.StatusForbidden, "denied"},
		{"/v1/metrics", scraper, http.StatusOK, `varve_cluster_problem{code="PACKS_LOST"} 0`},
		{"/debug/pprof/goroutine?debug=1", client.Config{}, http.StatusForbidden, "denied"},
		{"/debug/pprof/goroutine?debug=1", scraper, http.StatusForbidden, "denied"},
		{"/debug/pprof/goroutine?debug=1", harness.Admin(), http.StatusOK, "goroutine profile"},
	} {
		if status, body := askWithKey(t, c.key, http.MethodGet, cluster.Node("n1").Endpoint+c.path, ""); status != c.status || !strings.Contains(body, c.words) || strings.Contains(body, "tiles") {
			t.Errorf("%s with the key %q gave %d: %.300s", c.path, c.key.AccessKey, status, body)
		}
	}

	t.Log("The shell completes what the cluster has.")
	for words, want := range map[string]string{
		"ls varve://t": "varve://tiles/", "ls varve://tiles@": "varve://tiles@paper/", "cat varve://tiles/june/": "varve://tiles/june/a", "ns show t": "tiles", "node drain n2": "n2",
	} {
		if offers := cluster.Run(harness.Command{Args: strings.Fields("__complete " + words)}).OK(t).Stdout; !strings.HasPrefix(offers, want+"\n:") {
			t.Errorf("for %q it offers %q", words, offers)
		}
	}

	t.Log("--watch shows a namespace that is in use.")
	c, watchFor := cluster.Client(), time.Duration(0)
	harness.Eventually(t, "the namespace to be hot", func() error {
		for range 20 {
			_, _ = c.Stat(t.Context(), client.Address{Namespace: "tiles", Path: "june/a"})
		}
		watchFor += 300 * time.Millisecond
		looks := s.run("status", "--watch", "--every=50ms", "--timeout", watchFor.String()).Stdout
		var status client.Status
		if first, rest, _ := strings.Cut(looks, "\n"); rest == "" || json.Unmarshal([]byte(first), &status) != nil || len(status.Hot) != 1 || status.Hot[0].Name != "tiles" {
			return fmt.Errorf("it showed %s", looks)
		}
		return nil
	})

	t.Log("A write is in the log of its gateway and of its leader, under one ID.")
	var logs string
	for _, name := range cluster.Names() {
		logs += cluster.Log(name)
	}
	ended := regexp.MustCompile(`"a write ended" request=(\w{32}) namespace=tiles key=admin .* version=1\n`).FindStringSubmatch(logs)
	if ended == nil || !strings.Contains(logs, `"a write was proposed" request=`+ended[1]) || cluster.Metric(`varve_request_seconds_count{op="write"}`) < 2 {
		t.Errorf("the logs and the metrics lack the first commit: %q", ended)
	}

	t.Log("The error of one that fails names that ID.")
	ns, err := c.GetNamespace(t.Context(), "tiles")
	must(t, err)
	cluster.Kill(cluster.Names("n1")...)
	_, failed := askWithKey(t, harness.Admin(), http.MethodPost, cluster.Node("n1").Endpoint+"/v1/Commit", fmt.Sprintf(
		`{"namespace": "tiles", "changes": [{"path": "june/a", "delete": {}}], "options": {"request_id": {"namespace_id": "%d", "birth_ms": 1, "nonce": "AAAAAAAAAAAAAAAAAAAABw=="}}}`, ns.ID))
	if id := strings.Repeat("0", 31) + "7"; !strings.Contains(failed, id) || !strings.Contains(cluster.Log("n1"), `level=WARN msg="a write ended" request=`+id) {
		t.Errorf("the reply, or the log, lacks %s: %s", id, failed)
	}
}
