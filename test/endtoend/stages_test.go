package endtoend

import (
	"net/http"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/meter"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestEveryStageOfACommitAndAReadIsTimed(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Varve("ns", "create", "tiles").OK(t)
	_, err := c.Client().Publish(t.Context(), "tiles", []client.Change{client.Put("a", client.Bytes([]byte("a")))}, client.PublishOptions{})
	must(t, err)
	c.Varve("cp", "varve://tiles/a", "varve://tiles/b").OK(t)
	c.Varve("cat", "varve://tiles/b").OK(t)

	timed := meter.Values{}
	for _, name := range c.Names() {
		page, err := meter.Read(t.Context(), http.DefaultClient, c.Node(name).Metrics)
		must(t, err)
		for series, value := range page {
			timed[series] += value
		}
	}
	for _, stage := range []string{
		"write_admit", "write_verify", "write_beat", "write_store", "write_log", "log_queue", "log_append", "log_notaries", "log_apply", "log_check",
		"read_admit", "read_ask", "read_fetch", "fresh_queue", "fresh_round", "fresh_apply", "sync",
	} {
		if timed[`varve_stage_seconds_count{stage="`+stage+`"}`] == 0 {
			t.Errorf("no node has timed %s", stage)
		}
	}
	if timed[`varve_stage_seconds_sum{stage="log_notaries"}`] == 0 {
		t.Error("the notaries' time has gone to another stage")
	}
}
