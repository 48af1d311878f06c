package endtoend

import (
	"testing"

	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// It runs alone, so that its figures say something. Only the amount of data and the duration are scaled down.
func TestThePublishWorkloadGetsNoWrongAnswerOn200Namespaces(t *testing.T) {
	cluster := harness.Start(t, harness.Options{})
	result := cluster.Run(harness.Command{
		Program: "varve-lab",
		Args:    []string{"load", "../../workloads/publish.json", "--load", "0.2", "--data", "0.02", "--duration", "15s", "--json"},
	})
	var report struct {
		CommitsPerS   float64  `json:"commits_per_s"`
		WrongExamples []string `json:"wrong_examples"`
		FailedWith    []string `json:"failed_with"`
		ReadBack      struct {
			Files, Unread int
		} `json:"read_back"`
		Groups map[string]struct{ OK, Unknown, Errors int }
	}
	result.JSON(t, &report)
	wantJSON(t, result, object{"wrong": 0, "load": 0.2, "holds": nil, "server_cpu_s": nil, "elections": nil, "seconds": nil})
	t.Logf("%.0f commits a second; %+v", report.CommitsPerS, report)

	// No answer is no wrong answer either, so the work must have been done. How fast is for the benchmarks.
	if report.ReadBack.Files == 0 || report.ReadBack.Unread > 0 || report.CommitsPerS == 0 {
		t.Errorf("%.0f commits a second were made, and the read-back is %+v", report.CommitsPerS, report.ReadBack)
	}
	for _, name := range []string{"small", "full-blocks", "copies", "deletes", "readers", "cited"} {
		if group := report.Groups[name]; group.OK == 0 || group.Errors > 0 {
			t.Errorf("the group %s has %+v", name, group)
		}
	}
	if got := scene.Status(t, cluster.Client()); got.Namespaces < 200 {
		t.Errorf("the load ran on %d namespaces", got.Namespaces)
	}
}
