package admit

import (
	"cmp"
	"context"
	"encoding/hex"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/stages"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const (
	slowWrite = time.Second
	// maxLinesPerSecond keeps an outage from costing the gateway its disk, or its time. It does not hold at the debug level.
	maxLinesPerSecond = 20
)

// Records has the metrics of requests, and the log of writes. A write that goes well costs it a few atomic additions.
type Records struct {
	// Stages may be nil.
	Stages *stages.Times

	log           *slog.Logger
	seconds       *prometheus.HistogramVec
	writes, reads prometheus.Observer
	failures      *prometheus.CounterVec

	mu             sync.Mutex
	second         time.Time
	lines, omitted int
}

// NewRecords begins a gateway's records. Either argument may be nil.
func NewRecords(log *slog.Logger, times *stages.Times) *Records {
	r := &Records{
		Stages: times, log: cmp.Or(log, slog.Default()),
		seconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "varve_request_seconds", Help: "How long this gateway took to commit a write whose bytes it had, or to look up a read, if that succeeded.",
			Buckets: []float64{.002, .005, .01, .02, .05, .1, .25, .5, 1, 2.5, 10},
		}, []string{"op"}),
		failures: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "varve_request_failures_total", Help: "Writes and reads that this gateway admitted and that failed, by error code.",
		}, []string{"op", "code"}),
	}
	r.writes, r.reads = r.seconds.WithLabelValues("write"), r.seconds.WithLabelValues("read")
	// A rate needs a sample from before the first failure.
	r.failures.WithLabelValues("write", errs.Unknown)
	r.failures.WithLabelValues("write", errs.Unavailable)
	r.failures.WithLabelValues("read", errs.Unavailable)
	return r
}

// Collect gives the metrics of requests.
func (r *Records) Collect(to chan<- prometheus.Metric) {
	r.seconds.Collect(to)
	r.failures.Collect(to)
}

// Writes counts those that have succeeded, by the most that they took in milliseconds. The slowest count in the last bucket.
func (r *Records) Writes() map[uint32]uint64 {
	var metric dto.Metric
	_ = r.writes.(prometheus.Metric).Write(&metric) // A histogram's never fails.
	counts, faster, bound := map[uint32]uint64{}, uint64(0), uint32(0)
	for _, bucket := range metric.Histogram.Bucket {
		bound = uint32(bucket.GetUpperBound() * 1000)
		counts[bound], faster = bucket.GetCumulativeCount()-faster, bucket.GetCumulativeCount()
	}
	counts[bound] += metric.Histogram.GetSampleCount() - faster
	return counts
}

// NoteRead counts a look-up that has ended.
func (r *Records) NoteRead(began time.Time, err error) {
	if err == nil {
		r.reads.Observe(time.Since(began).Seconds())
	} else {
		r.failures.WithLabelValues("read", errs.From(err, errs.Unknown).Code).Inc()
	}
}

// Write is one attempt at a request, or at settling it.
type Write struct {
	Began     time.Time
	Namespace *clusterpb.Namespace
	ID        *varvepb.RequestId
	Settle    bool
}

// NoteWrite counts an attempt that has ended, and logs it if that is of use.
// It returns err, with the request's ID if it is the cluster that failed, since the caller will then want the logs.
func (r *Records) NoteWrite(ctx context.Context, w Write, outcome *varvepb.Outcome, err error) error {
	took, level, failure := time.Since(w.Began), slog.LevelDebug, errs.From(err, errs.Unknown)
	if err == nil {
		r.writes.Observe(took.Seconds())
	} else {
		r.failures.WithLabelValues("write", failure.Code).Inc()
	}
	if !Served(err) && failure.Code != errs.Invalid && failure.Code != errs.Denied {
		failure = failure.CloneVT() // The writes of a batch may share one.
		failure.RequestId = hex.EncodeToString(w.ID.GetNonce())
		level, err = slog.LevelWarn, failure
	} else if took > slowWrite || w.Settle {
		level = slog.LevelInfo
	}
	if r.log.Enabled(ctx, level) {
		r.logWrite(ctx, level, w, took, outcome, failure)
	}
	return err
}

func (r *Records) logWrite(ctx context.Context, level slog.Level, w Write, took time.Duration, outcome *varvepb.Outcome, failure *errs.Error) {
	omitted, room := r.takeLine()
	if !room && !r.log.Enabled(ctx, slog.LevelDebug) {
		return
	}
	message, fields := "a write ended", []any{"request", hex.EncodeToString(w.ID.GetNonce()), "namespace", w.Namespace.Name, "key", CallerOf(ctx), "took", took}
	if w.Settle {
		message = "a client asked what became of a write"
	}
	if failure != nil {
		fields = append(fields, "code", failure.Code, "error", failure.Message)
	} else {
		fields = append(fields, "version", outcome.GetVersion())
	}
	if omitted > 0 && !r.log.Enabled(ctx, slog.LevelDebug) {
		fields = append(fields, "omitted_before", omitted)
	}
	r.log.Log(ctx, level, message, fields...)
}

// takeLine reports whether this second has room for a line, and if so how many before it had none.
func (r *Records) takeLine() (omitted int, room bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.second) >= time.Second {
		r.second, r.lines = time.Now(), 0
	}
	r.lines++
	if r.lines > maxLinesPerSecond {
		r.omitted++
		return 0, false
	}
	omitted, r.omitted = r.omitted, 0
	return omitted, true
}

// Served reports whether a request went all the way to an answer.
func Served(err error) bool {
	return err == nil || errs.Is(err, errs.Conflict) || errs.Is(err, errs.NotFound)
}
