package load

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/lab/target"
)

// ownMetrics has servers that each count their own elections.
type ownMetrics struct {
	target.Target
	urls []string
}

func (o ownMetrics) Metrics(context.Context) (target.Metrics, error) {
	return target.Metrics{URLs: o.urls, Elections: "elections"}, nil
}

func TestPartsCountEachServerOnceAndStopALadderWhereItFails(t *testing.T) {
	t.Parallel()
	var urls []string
	for range 8 {
		// The first reading only connects, and the second is the start.
		var readings atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintln(w, "elections", min(readings.Add(1)/3, 1))
		}))
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	refuse := func(context.Context, target.Conn, *target.Commit) (target.Outcome, error) {
		return target.Outcome{}, errs.New(errs.Overloaded, "no")
	}
	r := runParts(t, Config{
		Workload: small(t, `{"name": "w", "op": "publish", "jobs": 3, "rate": 100, "size": {"fixed": 300}}`),
		Target:   ownMetrics{tampered{Target: startEtcd(t), commit: refuse}, urls}, Parts: 3, Ladder: []float64{2, 3},
	})
	if r.Elections != 8 || r.Load != 2 || len(r.Trials) != 1 {
		t.Error(r.Text())
	}
}
