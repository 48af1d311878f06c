package meter

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/lab/report"
	"github.com/tidewater-imaging/varve/lab/target"
)

// serve gives the first page once, and the second from then on.
func serve(t *testing.T, first, later string) string {
	var asked atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if asked.Swap(true) {
			fmt.Fprint(w, later)
		} else {
			fmt.Fprint(w, first)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func page(startedS, cpuS, elections int) string {
	return fmt.Sprintf("# HELP elections 99\nprocess_start_time_seconds %d\nprocess_cpu_seconds_total %d\nelections %d\n"+
		"varve_collected_bytes_total{why=\"a } b\"} %d\nvarve_collected_bytes_total{why=\"c\"} %[4]d 1700000000\n", startedS, cpuS, elections, cpuS)
}

func TestOnlyWhatServersDidInTheTimedPartCountsEvenAcrossARestart(t *testing.T) {
	for shared, elections := range map[bool]int64{false: 5, true: 3} {
		steady, restarted := serve(t, page(1, 100, 10), page(1, 104, 12)), serve(t, page(1, 1, 1), page(50, 2, 3))
		metrics := target.Metrics{URLs: []string{steady, restarted, "http://127.0.0.1:1"}, Elections: "elections", ElectionsShared: shared}
		var r report.Report
		(&Meter{metrics, http.DefaultClient}).Measure(t.Context(), time.Now().Add(time.Second), &r)
		if r.ServerCPUS != 6 || r.Elections != elections || r.CollectedBytes != 12 {
			t.Errorf("got %v s of CPU, %d elections and %d bytes", r.ServerCPUS, r.Elections, r.CollectedBytes)
		}
		if notes := strings.Join(r.Notes, "\n"); len(r.Notes) != 2 || !strings.Contains(notes, "recoded_bytes was not") || !strings.Contains(notes, "1 of 3") {
			t.Errorf("the notes are %q", r.Notes)
		}
	}
}

func TestStagesAreAddedUpOverServersByTheirLabels(t *testing.T) {
	stagePage := func(quick, slow int) string {
		return fmt.Sprintf(`varve_stage_seconds_bucket{stage="sync",le="0.001"} %d
varve_stage_seconds_bucket{stage="sync",le="0.003"} %d
varve_stage_seconds_bucket{stage="sync",le="+Inf"} %[2]d
varve_stage_seconds_sum{stage="sync"} %g
varve_stage_seconds_count{stage="sync"} %[2]d
varve_stage_seconds_count{stage="idle"} 7
`, quick, quick+slow, 0.0005*float64(quick)+0.002*float64(slow))
	}
	quick, slow := serve(t, stagePage(10, 0), stagePage(60, 0)), serve(t, stagePage(0, 10), stagePage(0, 60))
	r := report.Report{DurationS: 1}
	(&Meter{target.Metrics{URLs: []string{quick, slow}}, http.DefaultClient}).Measure(t.Context(), time.Now().Add(time.Second), &r)
	r.Derive()
	got := r.Stages["sync"]
	if len(r.Stages) != 1 || got.Count != 100 || got.MeanMs != 1.25 || got.P50Ms != 1 || got.P99Ms != 2.96 {
		t.Errorf("%d stages, and the syncs are %+v", len(r.Stages), got)
	}
	if spent := r.Servers[slow].SyncS; spent < 0.099 || spent > 0.101 {
		t.Errorf("the slow server has synced for %v s", spent)
	}
}

func TestUpkeepsPaceIsThatOfTheWorstServerAtTheEnd(t *testing.T) {
	urls := []string{serve(t, "overdue 60\n", "overdue 1\n"), serve(t, "overdue 0\n", "overdue 7.5\n"), serve(t, "overdue 99\n", "other 1\n")}
	var r report.Report
	(&Meter{target.Metrics{URLs: urls, Overdue: "overdue"}, http.DefaultClient}).Measure(t.Context(), time.Now().Add(time.Second), &r)
	if r.Derive(); r.UpkeepOverdueS != 7.5 || r.Holds || !strings.Contains(strings.Join(r.Notes, "\n"), "1 of 3 servers did not say") {
		t.Errorf("holds is %v with upkeep %v s behind, and the notes are %q", r.Holds, r.UpkeepOverdueS, r.Notes)
	}
}

func TestNoSeeksAreToldApartFromSeeksThatAreNotCounted(t *testing.T) {
	for seeks, counted := range map[string]bool{"varve_table_seeks_total 7\n": true, "": false} {
		url := serve(t, seeks+"go_memstats_mallocs_total 10\n", seeks+"go_memstats_mallocs_total 35\n")
		var r report.Report
		(&Meter{target.Metrics{URLs: []string{url}}, http.DefaultClient}).Measure(t.Context(), time.Now().Add(time.Second), &r)
		if got := r.Counts; got.Allocations != 25 || (got.TableSeeks != nil) != counted || counted && *got.TableSeeks != 0 {
			t.Errorf("got %v", got)
		}
	}
}
