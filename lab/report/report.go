// Package report owns the figures of a run: how operations are counted, when a run holds, and how the
// reports of several generators add up. Every derived figure is computed here from counts and histograms,
// by the same code for one generator as for many.
package report

import (
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// Format is the version of the report's JSON.
	Format = 2
	// Deadline is the time within which 99% of a judged group's publishes must be answered.
	Deadline = 50 * time.Millisecond
	// MaxOverdueS is how far behind upkeep must not be at the end.
	MaxOverdueS = 5
	// MaxExamples bounds the wrong answers that a report describes.
	MaxExamples = 10
)

// Report is the result of one run. lab/load/README.md explains each field.
type Report struct {
	Format         int     `json:"format"`
	CommitsPerS    float64 `json:"commits_per_s"`
	Holds          bool    `json:"holds"`
	Load           float64 `json:"load"`
	Wrong          int64   `json:"wrong"`
	ServerCPUS     float64 `json:"server_cpu_s"`
	Elections      int64   `json:"elections"`
	HandOvers      int64   `json:"hand_overs"`
	CollectedBytes int64   `json:"collected_bytes"`
	RecodedBytes   int64   `json:"recoded_bytes"`
	// Counts are what the servers did in all, and PerCommit the same for each commit, with reads and upkeep included.
	Counts    Counts `json:"counts"`
	PerCommit Counts `json:"per_commit"`
	// UpkeepOverdueS is the age, at the end, of the oldest work that any server had due and not done.
	UpkeepOverdueS float64 `json:"upkeep_overdue_s"`

	Workload      string  `json:"workload"`
	Target        string  `json:"target"`
	Run           string  `json:"run"`
	Data          float64 `json:"data"`
	DurationS     float64 `json:"duration_s"`
	StartedUnixMs int64   `json:"started_unix_ms"`
	// Parts lists the generators, of PartsInAll, whose work is counted here. They are numbered from 0.
	Parts      []int    `json:"parts"`
	PartsInAll int      `json:"parts_in_all"`
	ReadBack   ReadBack `json:"read_back"`

	// These are the generators' own costs, the client library's included.
	GeneratorCPUS        float64 `json:"generator_cpu_s"`
	GeneratorAllocations uint64  `json:"generator_allocations"`
	GeneratorPerCommit   Cost    `json:"generator_per_commit"`

	// Health is what the status said each second, if that was watched, and Repair is derived from it.
	Health []Health `json:"health,omitempty"`
	Repair *Repair  `json:"repair,omitempty"`

	Notes         []string `json:"notes"`
	WrongExamples []string `json:"wrong_examples,omitempty"`
	FailedWith    []string `json:"failed_with,omitempty"`
	Trials        []Trial  `json:"trials,omitempty"`

	Gateways   Places `json:"gateways,omitempty"`
	Homes      Places `json:"homes,omitempty"`
	Namespaces Places `json:"namespaces,omitempty"`

	Stages Stages `json:"stages,omitempty"`
	// Servers go by the address of their metrics.
	Servers map[string]Server `json:"servers,omitempty"`

	Groups  map[string]*Group `json:"groups"`
	Seconds []Second          `json:"seconds"`
}

// ReadBack says how much of the acknowledged state was read again at the end.
type ReadBack struct {
	// Files is the size of the sample, and Of the number of paths that it was drawn from.
	Files int64 `json:"files"`
	Of    int64 `json:"of"`
	Bytes int64 `json:"bytes"`
	// Unread counts the files of the sample for which the store gave no answer.
	Unread int64 `json:"unread"`
}

// Trial is one step of the search for the highest load.
type Trial struct {
	Load        float64 `json:"load"`
	DurationS   float64 `json:"duration_s"`
	Holds       bool    `json:"holds"`
	CommitsPerS float64 `json:"commits_per_s"`
	// P99Ms is that of the worst judged group.
	P99Ms      float64 `json:"p99_ms"`
	ServerCPUS float64 `json:"server_cpu_s"`
}

// Trial sums the report up.
func (r *Report) Trial() Trial {
	t := Trial{Load: r.Load, DurationS: r.DurationS, Holds: r.Holds, CommitsPerS: r.CommitsPerS, ServerCPUS: r.ServerCPUS}
	for _, g := range r.Groups {
		if g.Judged {
			t.P99Ms = max(t.P99Ms, g.P99Ms)
		}
	}
	return t
}

// Group is a group's figures over the whole run.
type Group struct {
	Op   string  `json:"op"`
	Jobs int     `json:"jobs"`
	Rate float64 `json:"rate"`
	// Commits is set if the group's successes are commits, and Judged if it decides whether the run holds.
	Commits bool `json:"commits"`
	Judged  bool `json:"judged"`
	Figures
}

// Second is one second of the timed part.
type Second struct {
	Second      int                 `json:"second"`
	CommitsPerS float64             `json:"commits_per_s"`
	Groups      map[string]*Figures `json:"groups"`
}

// Figures describe a group's operations over a span of time. Done and Bytes, and the two rates made from them,
// count what succeeded within the span. All else counts what was due within it, whenever that ended.
type Figures struct {
	OKPerS  float64 `json:"ok_per_s"`
	MiBPerS float64 `json:"mib_per_s"`
	P50Ms   float64 `json:"p50_ms"`
	P99Ms   float64 `json:"p99_ms"`
	P999Ms  float64 `json:"p999_ms"`
	MaxMs   float64 `json:"max_ms"`

	// These nine add up to Due.
	OK        int64 `json:"ok"`
	Conflicts int64 `json:"conflicts"`
	Replays   int64 `json:"replays"`
	Abandoned int64 `json:"abandoned"`
	Absent    int64 `json:"absent"`
	Refused   int64 `json:"refused"`
	Unknown   int64 `json:"unknown"`
	Errors    int64 `json:"errors"`
	Unsent    int64 `json:"unsent"`

	Due int64 `json:"due"`
	// Missed counts what was due and had no answer within Deadline.
	Missed  int64 `json:"missed"`
	Skipped int64 `json:"skipped"`
	Done    int64 `json:"done"`
	Bytes   int64 `json:"bytes"`

	Histogram Histogram `json:"histogram,omitzero"`

	// RefusedAttempts were turned away as overloaded within the span, whatever then became of their operations.
	RefusedAttempts  int64     `json:"refused_attempts"`
	RefusalP50Ms     float64   `json:"refusal_p50_ms"`
	RefusalHistogram Histogram `json:"refusal_histogram,omitzero"`
}

// Derive computes the rates, the percentiles and Holds from the counts.
func (r *Report) Derive() {
	r.Format = Format
	r.CommitsPerS = 0
	r.Holds = r.Sound() && r.UpkeepOverdueS < MaxOverdueS
	for _, g := range r.Groups {
		g.derive(r.DurationS)
		if g.Commits {
			r.CommitsPerS += g.OKPerS
		}
		if g.Judged && g.Missed*100 > g.Due {
			r.Holds = false
		}
	}
	r.Gateways.derive(r.DurationS)
	r.Homes.derive(r.DurationS)
	r.Namespaces.derive(r.DurationS)
	r.Stages.derive()
	r.CommitsPerS = round(r.CommitsPerS)
	commits := r.CommitsPerS * r.DurationS
	r.PerCommit = r.Counts.per(commits)
	r.GeneratorPerCommit = Cost{float64(r.GeneratorAllocations), r.GeneratorCPUS * 1e6}.per(commits)
	for i := range r.Seconds {
		s := &r.Seconds[i]
		s.Second, s.CommitsPerS = i, 0
		for name, f := range s.Groups {
			f.derive(min(r.DurationS-float64(i), 1))
			if r.Groups[name].Commits {
				s.CommitsPerS = round(s.CommitsPerS + f.OKPerS)
			}
		}
	}
}

// Sound reports whether nothing was wrong, and the read-back could show it.
func (r *Report) Sound() bool { return r.Wrong == 0 && r.ReadBack.Unread == 0 }

func (f *Figures) derive(spanS float64) {
	f.OKPerS = round(float64(f.Done) / spanS)
	f.MiBPerS = round(float64(f.Bytes) / (1 << 20) / spanS)
	if refusals := f.RefusalHistogram.counts; refusals != nil {
		f.RefusalP50Ms = float64(refusals.ValueAtPercentile(50)) / 1000
	}
	if f.Histogram.counts == nil {
		return
	}
	// A histogram gives the top of a bucket, which can lie above the exact maximum.
	at := func(percentile float64) float64 {
		return min(float64(f.Histogram.counts.ValueAtPercentile(percentile))/1000, f.MaxMs)
	}
	f.P50Ms, f.P99Ms, f.P999Ms = at(50), at(99), at(99.9)
}

func round(x float64) float64 { return math.Round(x*1000) / 1000 }

// Histogram holds latencies in microseconds. In JSON it is HdrHistogram's compressed encoding.
type Histogram struct {
	counts *hdrhistogram.PackedHistogram
}

const maxLatencyUs = int64(30 * 24 * time.Hour / time.Microsecond)

func (h *Histogram) record(us, times int64, digits int) {
	if h.counts == nil {
		h.counts = hdrhistogram.NewPacked(1, maxLatencyUs, digits)
	}
	// It fails only for a value out of range.
	_ = h.counts.RecordValues(min(max(us, 0), maxLatencyUs), times)
}

func (h *Histogram) add(other Histogram) {
	if other.counts == nil {
		return
	}
	for us, times := range other.counts.ForEachBucket {
		h.record(us, times, int(other.counts.SignificantFigures()))
	}
}

// MarshalText implements encoding.TextMarshaler.
func (h Histogram) MarshalText() ([]byte, error) { return h.counts.Encode() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	h.counts, err = hdrhistogram.DecodePacked(text)
	return err
}
