package promises

import (
	"encoding/json"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/check"
	"github.com/tidewater-imaging/varve/lab/command"
	"github.com/tidewater-imaging/varve/test/harness"
)

type shortVerdict struct {
	Outcome         string
	Breaches, Lacks []string
	Counts          map[string]int
}

func labCheck(t *testing.T, args ...string) (status int, verdict shortVerdict) {
	var stdout, stderr strings.Builder
	status = command.Run(t.Context(), append([]string{"check", "--json"}, args...), &stdout, &stderr)
	if err := json.Unmarshal([]byte(stdout.String()), &verdict); err != nil || verdict.Outcome == "" || len(verdict.Breaches) > 0 {
		t.Fatalf("it exits %d, and says: %s%s", status, &stdout, &stderr)
	}
	return status, verdict
}

func TestACheckOfFiveNodesWithNoFaultIsInconclusiveAndSoIsItsRecord(t *testing.T) {
	t.Parallel()
	cluster, dir := harness.Start(t, harness.Options{Nodes: 5}), t.TempDir()
	status, verdict := labCheck(t, "--config", cluster.ConfigFile(), "--endpoints", cluster.Endpoints()[0], "--load", "tiny", "--for", "5s", "--out", dir)
	lacksRepair := slices.ContainsFunc(verdict.Lacks, func(lack string) bool { return strings.HasPrefix(lack, check.ShardsRepaired) })
	if status != 3 || verdict.Outcome != check.Inconclusive || !lacksRepair || verdict.Counts["blocks of 2+2"] == 0 {
		t.Errorf("it exits %d with %+v", status, verdict)
	}
	if again, kept := labCheck(t, "--record", dir); again != status || !reflect.DeepEqual(kept, verdict) {
		t.Errorf("the record exits %d with %+v, after %+v", again, kept, verdict)
	}
}

// No job reads where another is writing, so the recorded runs never meet this.
func TestAReadInATransactionIsAConflictOnceItsFileIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Nodes: 3})
	ctx, c := t.Context(), cluster.Client()
	if _, err := c.CreateNamespace(ctx, "tiles", client.CreateOptions{}); err != nil {
		t.Fatal(err)
	}
	txn, err := c.Begin(ctx, "tiles", client.BeginOptions{TTL: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	// Each step puts a content, and then asks for its end with the ETag of the first.
	var etag string
	for _, step := range []struct {
		content, end string
		status       int
	}{{"first", "rst", http.StatusPartialContent}, {"other", "", http.StatusConflict}, {"first", "rst", http.StatusPartialContent}} {
		if _, err := txn.Publish(ctx, []client.Change{client.Put("a", client.Bytes([]byte(step.content)))}, client.PublishOptions{}); err != nil {
			t.Fatal(err)
		}
		status, tag, body := getEnd(t, cluster.Endpoints()[0]+"/v1/files/tiles@"+txn.Ref+"/a", etag)
		if etag == "" {
			etag = tag
		}
		if status != step.status || step.end != "" && (body != step.end || tag != etag) {
			t.Errorf("after a put of %q: status %d, the ETag %s for %s, and %q", step.content, status, tag, etag, body)
		}
	}
}

// getEnd outwaits refusals, which say nothing of the file.
func getEnd(t *testing.T, url, ifMatch string) (status int, etag, body string) {
	harness.Eventually(t, "an answer from "+url, func() error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
		if err != nil {
			return err
		}
		if request.Header.Set("Range", "bytes=2-"); ifMatch != "" {
			request.Header.Set("If-Match", ifMatch)
		}
		response, err := harness.HTTP().Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		data, err := io.ReadAll(response.Body)
		if status, etag, body = response.StatusCode, response.Header.Get("Etag"), string(data); status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests {
			return &client.Error{Code: client.Unavailable, Message: body}
		}
		return err
	})
	return status, etag, body
}
