package load

import (
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/lab/meter"
	"github.com/tidewater-imaging/varve/lab/report"
	"github.com/tidewater-imaging/varve/lab/schedule"
	"github.com/tidewater-imaging/varve/lab/target"
)

// trial is one timed part, at one load.
type trial struct {
	*run
	groups []*group
	// homes has that of each namespace, as the timed part starts.
	homes []string

	mu       sync.Mutex
	failures map[[2]string]string
}

// trial runs the workload at a load. If that is for the full duration, it then reads the state back.
func (r *run) trial(ctx context.Context, load float64, duration time.Duration) (*report.Report, error) {
	r.trials++
	t := &trial{run: r, failures: map[[2]string]string{}}
	scaled := r.workload.WithLoad(load)
	for i := range scaled.Groups {
		t.groups = append(t.groups, t.newGroup(i, &scaled.Groups[i]))
	}
	result := &report.Report{
		Load: load, Workload: r.workload.Name, Target: r.abilities.Name, Run: r.meeting.run, Data: r.Data,
		DurationS: duration.Seconds(), Parts: []int{r.Part}, PartsInAll: r.Parts, Notes: r.notes(),
	}
	if err := t.measure(ctx, result, duration); err != nil {
		return nil, err
	}
	if duration == r.Duration {
		if err := t.readBack(ctx, &result.ReadBack); err != nil {
			return nil, err
		}
	}
	for _, g := range t.groups {
		shape := report.Group{Op: g.Op, Jobs: len(g.jobs), Rate: g.rate, Commits: g.Commits(), Judged: g.Judged()}
		result.AddGroup(g.Name, shape, g.recorder)
	}
	result.Wrong, result.WrongExamples = r.ledger.Wrong()
	result.FailedWith = slices.Sorted(maps.Values(t.failures))
	result.Derive()
	return result, nil
}

func (t *trial) measure(ctx context.Context, result *report.Report, duration time.Duration) error {
	defer t.disconnect()
	ctx, endLimiters := context.WithCancel(ctx)
	defer endLimiters()
	// Connections that waited for a part that is still reading back would go cold.
	if err := t.meeting.wait(ctx); err != nil {
		return err
	}
	if err := t.findHomes(ctx); err != nil {
		return err
	}
	if err := t.connect(ctx, result.Load); err != nil {
		return err
	}
	servers := meter.Connect(ctx, t.findServers(ctx, result))
	defer servers.Close()
	prepareHeap()
	if err := t.meeting.awaitStart(ctx, duration); err != nil {
		return err
	}
	t.Log.Info("the timed part starts", "load", result.Load, "duration", duration)
	cpuBefore, allocationsBefore := ownCPU(), ownAllocations()
	start := time.Now()
	end := start.Add(duration)
	result.StartedUnixMs = start.UnixMilli()

	var running sync.WaitGroup
	for _, g := range t.groups {
		g.recorder = report.NewRecorder(start, duration)
		for _, j := range g.jobs {
			if conn, ok := j.conn.(target.Retrying); ok {
				conn.OnRefusal(g.recorder.RecordRefusedAttempt)
			}
		}
		if len(g.jobs) > 0 {
			running.Go(func() { t.drive(ctx, g, start, end) })
		}
	}
	running.Go(func() { servers.Measure(ctx, end, result) })
	sleep(ctx, time.Until(end))
	result.GeneratorCPUS = (ownCPU() - cpuBefore).Round(time.Millisecond).Seconds()
	result.GeneratorAllocations = ownAllocations() - allocationsBefore
	running.Wait()
	return ctx.Err()
}

func (t *trial) drive(ctx context.Context, g *group, start, end time.Time) {
	s := schedule.Schedule{
		Jobs: len(g.jobs), Rate: g.rate, Burst: g.Burst, Seed: t.seed(g), Start: start, End: end,
		// What is due in the last moment still has its full time to be answered.
		Grace:    report.Deadline,
		Perform:  func(job int, a schedule.Arrival) { g.jobs[job].perform(ctx, a) },
		LeftOver: func(a schedule.Arrival) { g.recorder.Record(a.Due, time.Now(), report.Unsent, 0) },
	}
	s.Run(ctx)
}

func (t *trial) connect(ctx context.Context, load float64) error {
	idle, err := t.idleConnections(load)
	if err != nil {
		return err
	}
	var jobs []*job
	var needs []int
	for _, g := range t.groups {
		if len(g.jobs) > 0 {
			// A job that stands in for its neighbours then keeps to one home, and one connection, as a real one does.
			g.namespaces.Arrange(func(a, b int) int { return strings.Compare(t.homes[a], t.homes[b]) })
		}
		for _, j := range g.jobs {
			jobs, needs = append(jobs, j), append(needs, j.connectionsNeeded())
		}
	}
	warming, ctx := errgroup.WithContext(ctx)
	warming.SetLimit(t.SetUpJobs)
	for i, maxIdle := range shareOut(idle, needs) {
		warming.Go(func() error { return jobs[i].warm(ctx, maxIdle) })
	}
	return warming.Wait()
}

func (t *trial) findHomes(ctx context.Context) error {
	t.homes = make([]string, len(t.ledger.Namespaces))
	indexes := func(yield func(int) bool) {
		for i := 0; i < len(t.homes) && yield(i); i++ {
		}
	}
	return share(ctx, t.run, t.SetUpJobs, indexes, func(ctx context.Context, conn target.Conn, i int) error {
		return t.persist(ctx, 0, func(ctx context.Context) (err error) {
			if conn, routed := conn.(target.Routed); routed {
				t.homes[i], err = conn.Home(ctx, t.ledger.Namespaces[i].Name)
			}
			return err
		})
	})
}

func (t *trial) disconnect() {
	for _, g := range t.groups {
		for _, j := range g.jobs {
			if j.conn != nil {
				j.conn.Close()
			}
		}
	}
}

// findServers returns the metrics that this generator reads. Each server is read by one, so that none is counted twice.
func (t *trial) findServers(ctx context.Context, result *report.Report) target.Metrics {
	ctx, cancel := context.WithTimeout(ctx, t.Timeout)
	defer cancel()
	metrics, err := t.Target.Metrics(ctx)
	if len(t.MetricsURLs) > 0 {
		metrics.URLs = t.MetricsURLs
	}
	if len(metrics.URLs) == 0 {
		note := "server_cpu_s, elections and upkeep_overdue_s were not measured, since no server's metrics were found (see --metrics)"
		if err != nil {
			note += ": " + err.Error()
		}
		result.Notes = append(result.Notes, note)
	}
	metrics.URLs = slices.DeleteFunc(slices.Clone(metrics.URLs), func(url string) bool {
		if metrics.ElectionsShared {
			return t.Part != 0
		}
		return int(crc32.ChecksumIEEE([]byte(url))%uint32(t.Parts)) != t.Part
	})
	return metrics
}

// failed keeps the first error of each code in each group.
func (t *trial) failed(what string, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if kind := [2]string{what, errs.Code(err)}; t.failures[kind] == "" {
		t.failures[kind] = fmt.Sprintf("%s: %v", what, err)
	}
}
