// Package meter reads the servers' own counters over the timed part of a run. It reads them again and again,
// so a server that is killed or restarted loses only what it did since the last reading.
package meter

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/lab/report"
	"github.com/tidewater-imaging/varve/lab/target"
)

const (
	cpuName       = "process_cpu_seconds_total"
	startName     = "process_start_time_seconds"
	messagesName  = "varve_messages_total"
	collectedName = "varve_collected_bytes_total"
	recodedName   = "varve_recoded_bytes_total"

	readEvery    = 2 * time.Second
	maxPageBytes = 16 << 20
)

// Values holds a number for each name, added up over its labels. Only the stages keep theirs.
type Values map[string]float64

// server is what one server's counters have grown by.
type server struct {
	last, grown Values
	missed      bool
	// final is the reading at the end, or nil if that failed.
	final Values
}

// Meter has a connection to each of some servers.
type Meter struct {
	metrics target.Metrics
	client  *http.Client
}

// Connect opens the connections ahead of the timed part, whose first reading would otherwise wait for them.
func Connect(ctx context.Context, metrics target.Metrics) *Meter {
	m := &Meter{metrics, &http.Client{Transport: &http.Transport{DisableCompression: true}, Timeout: readEvery}}
	var connecting sync.WaitGroup
	for _, url := range metrics.URLs {
		connecting.Go(func() { _, _ = Read(ctx, m.client, url) }) // Measure notes a server that stays silent.
	}
	connecting.Wait()
	return m
}

// Close ends the connections.
func (m *Meter) Close() { m.client.CloseIdleConnections() }

// Measure watches the servers from now until `end`, and puts their figures and any notes into the report.
func (m *Meter) Measure(ctx context.Context, end time.Time, into *report.Report) {
	metrics := m.metrics
	if len(metrics.URLs) == 0 {
		return
	}
	servers := make([]server, len(metrics.URLs))
	var watching sync.WaitGroup
	for i, url := range metrics.URLs {
		watching.Go(func() { servers[i].watch(ctx, m.client, url, end) })
	}
	watching.Wait()

	sum, missed, mostElections := Values{}, 0, 0.0
	into.Servers = map[string]report.Server{}
	for i, s := range servers {
		for name, grown := range s.grown {
			sum[name] += grown
		}
		into.Servers[metrics.URLs[i]] = report.Server{CPUS: s.grown[cpuName], SyncS: s.grown[syncTimeName], Messages: s.grown[messagesName]}
		mostElections = max(mostElections, s.grown[metrics.Elections])
		if s.missed {
			missed++
		}
	}
	into.Stages = stagesOf(sum)
	into.ServerCPUS = math.Round(sum[cpuName]*100) / 100
	into.Counts = report.Counts{
		Messages: sum[messagesName], Syncs: sum["varve_syncs_total"],
		TableReads: sum["varve_table_reads_total"], TableWrites: sum["varve_table_writes_total"],
		Cost: report.Cost{Allocations: sum["go_memstats_mallocs_total"], CPUUs: math.Round(sum[cpuName] * 1e6)},
	}
	if seeks, counted := sum["varve_table_seeks_total"]; counted {
		into.Counts.TableSeeks = &seeks
	}
	into.CollectedBytes, into.RecodedBytes = int64(sum[collectedName]), int64(sum[recodedName])
	into.HandOvers = int64(sum["varve_hand_overs_total"])
	into.Elections = int64(sum[metrics.Elections])
	if metrics.ElectionsShared {
		into.Elections = int64(mostElections)
	}
	for _, figure := range [][2]string{
		{"server_cpu_s", cpuName}, {"elections", metrics.Elections}, {"collected_bytes", collectedName}, {"recoded_bytes", recodedName},
	} {
		if _, ok := sum[figure[1]]; !ok {
			into.Notes = append(into.Notes, figure[0]+" was not measured, since no server reports it")
		}
	}
	if missed > 0 {
		into.Notes = append(into.Notes, fmt.Sprintf(
			"%d of %d servers did not always give their metrics, so the servers' figures may be too low", missed, len(servers)))
	}
	if metrics.Overdue != "" {
		measurePace(servers, metrics.Overdue, into)
	}
}

// measurePace takes the worst server's figure. One that is silent at the end may be dead, and then has no work.
func measurePace(servers []server, gauge string, into *report.Report) {
	silent := 0
	for _, s := range servers {
		overdueS, ok := s.final[gauge]
		if !ok {
			silent++
		}
		into.UpkeepOverdueS = max(into.UpkeepOverdueS, math.Round(overdueS*1000)/1000)
	}
	if silent > 0 {
		into.Notes = append(into.Notes, fmt.Sprintf(
			`%d of %d servers did not say at the end how far their upkeep was behind, so "holds" leaves theirs out`, silent, len(servers)))
	}
}

func (s *server) watch(ctx context.Context, client *http.Client, url string, end time.Time) {
	s.grown = Values{}
	for {
		final := !time.Now().Before(end)
		now, err := Read(ctx, client, url)
		if err == nil {
			s.add(now)
		} else {
			s.missed = true
		}
		if final {
			s.final = now
			return
		}
		select {
		// At random, or all servers would stop to answer at one moment.
		case <-time.After(min(time.Until(end), readEvery/2+rand.N(readEvery))):
		case <-ctx.Done():
			return
		}
	}
}

func (s *server) add(now Values) {
	// The start time is derived from the time of booting, which can wobble by a second.
	restarted := math.Abs(now[startName]-s.last[startName]) > 1.5 || now[cpuName] < s.last[cpuName]
	for name, value := range now {
		switch {
		case s.last == nil:
			s.grown[name] = 0
		case restarted:
			s.grown[name] += value
		default:
			s.grown[name] += value - s.last[name]
		}
	}
	s.last = now
}

// Read fetches a page in Prometheus's text format.
func Read(ctx context.Context, client *http.Client, url string) (Values, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s", url, response.Status)
	}
	page := Values{}
	lines := bufio.NewScanner(io.LimitReader(response.Body, maxPageBytes))
	for lines.Scan() {
		line := lines.Text()
		nameEnd := strings.IndexAny(line, "{ ")
		if nameEnd <= 0 || line[0] == '#' {
			continue
		}
		labelsEnd := max(nameEnd, strings.LastIndexByte(line, '}')+1)
		if strings.HasPrefix(line, stagesName) {
			nameEnd = labelsEnd
		}
		text, _, _ := strings.Cut(strings.TrimSpace(line[labelsEnd:]), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			page[line[:nameEnd]] += value
		}
	}
	if err := lines.Err(); err != nil {
		return nil, err
	}
	return page, nil
}
