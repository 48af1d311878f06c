//go:build long

package long

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/load"
	"github.com/tidewater-imaging/varve/lab/report"
	"github.com/tidewater-imaging/varve/lab/target/varve"
	"github.com/tidewater-imaging/varve/lab/workload"
	"github.com/tidewater-imaging/varve/test/harness"
)

const (
	// warmUp outlasts the 3.5 minutes for which the outcomes of requests pile up.
	warmUp = 4 * time.Minute
	window = 3 * time.Minute
	// maxLogBytes is small, so that each window holds several of the log's cycles.
	maxLogBytes = 32 * mib

	flatShare = 0.10
	// spareShare is how far shard bytes may be from what is required, after quiet.
	spareShare = 0.10
	// maxDiskBytes ends a soak that would otherwise fill the disk.
	maxDiskBytes = 5 << 30

	sampleEvery = 2 * time.Second
	printEvery  = 10 // samples
)

// churn is one of the workloads that run side by side.
type churn struct {
	*workload.Workload
	report *report.Report
}

func TestSoakLeavesDisksLogsAndMemoryFlat(t *testing.T) {
	cluster := harness.Start(t, harness.Options{ServeArgs: []string{"--max-log-bytes", strconv.Itoa(maxLogBytes)}})
	churns := []*churn{readChurn(t, "testdata/small.json"), readChurn(t, "testdata/striped.json")}

	loading, ctx := errgroup.WithContext(t.Context())
	sampling, stopSampling := context.WithCancel(ctx)
	var series []sample
	loading.Go(func() (err error) {
		series, err = watch(sampling, t, cluster.Nodes())
		return err
	})
	loading.Go(func() error {
		defer stopSampling()
		return play(ctx, cluster.Config(), churns)
	})
	must(t, loading.Wait())

	for _, c := range churns {
		c.checkRan(t)
	}
	checkFlat(t, cluster.Nodes(), series, time.UnixMilli(churns[0].report.StartedUnixMs))
	checkAtRest(t, cluster, churns)
}

func readChurn(t *testing.T, file string) *churn {
	text, err := os.ReadFile(file)
	must(t, err)
	w, err := workload.Parse(text)
	must(t, err)
	return &churn{Workload: w}
}

func play(ctx context.Context, cluster client.Config, churns []*churn) error {
	runs, ctx := errgroup.WithContext(ctx)
	for _, c := range churns {
		config := load.Config{Workload: c.Workload, Target: varve.Target{Config: cluster}, Duration: warmUp + 2*window}
		runs.Go(func() (err error) {
			c.report, err = load.Run(ctx, config)
			return err
		})
	}
	return runs.Wait()
}

// watch samples the nodes until ctx ends, and checks the bounds that hold at every moment.
func watch(ctx context.Context, t *testing.T, nodes []harness.Node) (series []sample, err error) {
	for ticks := time.Tick(sampleEvery); ; <-ticks {
		s, err := takeSample(ctx, nodes)
		switch {
		case ctx.Err() != nil:
			return series, nil
		case err != nil:
			return nil, err
		case s.total(storeBytes)+s.total(metaBytes) > maxDiskBytes:
			return nil, fmt.Errorf("the disks are filling up: %v", s)
		case slices.ContainsFunc(s.nodes, func(r reading) bool { return r[logBytes] > maxLogBytes }):
			t.Errorf("a log is over its limit: %v", s)
		}
		if series = append(series, s); len(series)%printEvery == 1 {
			t.Logf("%4.0f s: %v", s.at.Sub(series[0].at).Seconds(), s)
		}
	}
}

// checkRan makes sure of the load, since an idle cluster is flat too. Latency is for the benchmarks.
func (c *churn) checkRan(t *testing.T) {
	r := c.report
	t.Log(r.Text())
	if !r.Sound() || r.UpkeepOverdueS >= report.MaxOverdueS || r.CollectedBytes == 0 || r.RecodedBytes == 0 || r.Groups["overwrites"].Abandoned == 0 {
		t.Errorf("%s must get right answers, abandon uploads, and be collected and re-coded in time", c.Name)
	}
	for name, g := range r.Groups {
		if answered := g.OK + g.Abandoned + g.Absent; g.OK == 0 || g.Errors > 0 || answered*100 < g.Due*99 {
			t.Errorf("%s: of %d %s, %d were answered, and %d ended in an error", c.Name, g.Due, name, answered, g.Errors)
		}
	}
}

func (c *churn) namespaces() (names []string) {
	for i := range c.Namespaces {
		names = append(names, fmt.Sprintf("%s-%d", c.report.Run, i))
	}
	return names
}
