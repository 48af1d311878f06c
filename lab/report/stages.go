package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// Stages has what the servers say of their requests' waits, by the label of varve_stage_seconds.
type Stages map[string]*Stage

// Stage is one wait, on all servers together.
type Stage struct {
	Count float64 `json:"count"`
	SumS  float64 `json:"sum_s"`
	// WithinUs counts the waits of at most so many microseconds.
	WithinUs map[int64]float64 `json:"within_us"`

	// The percentiles are interpolated within a bucket.
	MeanMs float64 `json:"mean_ms"`
	P50Ms  float64 `json:"p50_ms"`
	P99Ms  float64 `json:"p99_ms"`
}

// At returns the stage of that name, and adds it if need be.
func (s *Stages) At(name string) *Stage {
	if *s == nil {
		*s = Stages{}
	}
	if (*s)[name] == nil {
		(*s)[name] = &Stage{WithinUs: map[int64]float64{}}
	}
	return (*s)[name]
}

func (s *Stages) add(other Stages) {
	for name, more := range other {
		sum := s.At(name)
		sum.Count += more.Count
		sum.SumS += more.SumS
		for us, count := range more.WithinUs {
			sum.WithinUs[us] += count
		}
	}
}

func (s Stages) whole() bool { return !slices.Contains(slices.Collect(maps.Values(s)), nil) }

func (s Stages) derive() {
	maps.DeleteFunc(s, func(_ string, stage *Stage) bool { return stage.Count == 0 })
	for _, stage := range s {
		stage.MeanMs = round(1000 * stage.SumS / stage.Count)
		stage.P50Ms, stage.P99Ms = stage.percentileMs(50), stage.percentileMs(99)
	}
}

// percentileMs is the last bound if the percentile lies beyond it.
func (s *Stage) percentileMs(percent float64) float64 {
	wanted := s.Count * percent / 100
	var lowUs, below float64
	for _, bound := range slices.Sorted(maps.Keys(s.WithinUs)) {
		highUs, within := float64(bound), s.WithinUs[bound]
		if within >= wanted {
			return round((lowUs + (highUs-lowUs)*(wanted-below)/(within-below)) / 1000)
		}
		lowUs, below = highUs, within
	}
	return lowUs / 1000
}

func (s Stages) text(durationS float64) string {
	if len(s) == 0 {
		return ""
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\nstage\ta second\tmean ms\tp50 ms\tp99 ms\t")
	for _, name := range slices.Sorted(maps.Keys(s)) {
		stage := s[name]
		fmt.Fprintf(table, "%s\t%.0f\t%.2f\t%.2f\t%.2f\t\n", name, stage.Count/durationS, stage.MeanMs, stage.P50Ms, stage.P99Ms)
	}
	_ = table.Flush() // writing to a strings.Builder cannot fail
	return text.String()
}

// Server is what one server has spent in the timed part. Its syncs may overlap, and so add up to more than the run's length.
type Server struct {
	CPUS     float64 `json:"cpu_s"`
	SyncS    float64 `json:"sync_s"`
	Messages float64 `json:"messages"`
}
