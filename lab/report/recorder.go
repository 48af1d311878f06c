package report

import (
	"sync"
	"time"
)

// Result is how an operation ended.
type Result int

// The first five are answers. The next four are misses however fast they came.
const (
	OK Result = iota
	Conflict
	Replay
	// Abandoned is an upload into a transaction that is never committed.
	Abandoned
	// Absent is a delete or a copy of nothing, or a read that found nothing.
	Absent
	Refused
	Unknown
	Error
	// Unsent was still waiting for a job at the end.
	Unsent
	// Skipped could not be expressed. It counts as neither due nor done.
	Skipped
)

// A second's histogram is coarser than the run's, to keep a long report small.
const (
	runDigits    = 3
	secondDigits = 2
)

// Recorder counts one group's operations. It is safe for concurrent use.
type Recorder struct {
	start    time.Time
	duration time.Duration

	// Operations are counted many at a time, since each would else wait for six histograms to come from another core.
	gathering sync.Mutex
	gathered  []ending

	mu                          sync.Mutex
	spare                       []ending
	total                       Figures
	seconds                     []Figures
	gateways, homes, namespaces Places
}

// ending is an operation that has yet to be counted. Its times are from the start.
type ending struct {
	Way
	due, ended time.Duration
	result     Result
	bytes      int64
}

const endingsGathered = 512

// NewRecorder returns a Recorder for a timed part.
func NewRecorder(start time.Time, duration time.Duration) *Recorder {
	return &Recorder{start: start, duration: duration, seconds: make([]Figures, (duration+time.Second-1)/time.Second)}
}

// Record counts an operation that was due at one time and ended at another. A success moved that many bytes.
func (r *Recorder) Record(due, ended time.Time, result Result, bytes int64) {
	r.RecordBy(Way{}, due, ended, result, bytes)
}

// RecordBy also counts the operation for its gateway, its home and its namespace.
func (r *Recorder) RecordBy(way Way, due, ended time.Time, result Result, bytes int64) {
	e := ending{way, due.Sub(r.start), ended.Sub(r.start), result, bytes}
	r.gathering.Lock()
	r.gathered = append(r.gathered, e)
	full := len(r.gathered) == endingsGathered
	r.gathering.Unlock()
	if full {
		r.countGathered()
	}
}

func (r *Recorder) countGathered() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.gathering.Lock()
	r.gathered, r.spare = r.spare[:0], r.gathered
	r.gathering.Unlock()
	for i := range r.spare {
		r.count(&r.spare[i])
	}
}

func (r *Recorder) count(e *ending) {
	way, result, latency := e.Way, e.result, e.ended-e.due
	if result > Absent {
		// A fast refusal must not improve the percentiles.
		latency = max(latency, Deadline+time.Microsecond)
	}
	places := make([]*Figures, 0, 5)
	if way.Gateway != "" {
		places = append(places, r.gateways.at(way.Gateway))
	}
	if way.Home != "" {
		places = append(places, r.homes.at(way.Home))
	}
	if way.Namespace != "" {
		places = append(places, r.namespaces.at(way.Namespace))
	}
	r.total.count(result, latency, runDigits)
	for _, f := range append(places, r.second(e.due)) {
		f.count(result, latency, secondDigits)
	}
	if result == OK && e.ended <= r.duration {
		for _, f := range append(places, &r.total, r.second(e.ended)) {
			f.Done++
			f.Bytes += e.bytes
		}
	}
}

// RecordRefusedAttempt counts an attempt that has just been refused.
func (r *Recorder) RecordRefusedAttempt(took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, f := range [2]*Figures{&r.total, r.second(time.Since(r.start))} {
		f.RefusedAttempts++
		f.RefusalHistogram.record(took.Microseconds(), 1, secondDigits)
	}
}

func (r *Recorder) second(t time.Duration) *Figures {
	return &r.seconds[min(max(int(t/time.Second), 0), len(r.seconds)-1)]
}

func (f *Figures) count(result Result, latency time.Duration, digits int) {
	*f.counters()[result]++
	if result == Skipped {
		return
	}
	f.Due++
	if latency > Deadline {
		f.Missed++
	}
	f.MaxMs = max(f.MaxMs, float64(latency.Microseconds())/1000)
	f.Histogram.record(latency.Microseconds(), 1, digits)
}

// counters lists all that can be added up, starting with one for each Result.
func (f *Figures) counters() [15]*int64 {
	return [...]*int64{
		OK: &f.OK, Conflict: &f.Conflicts, Replay: &f.Replays, Abandoned: &f.Abandoned, Absent: &f.Absent,
		Refused: &f.Refused, Unknown: &f.Unknown, Error: &f.Errors, Unsent: &f.Unsent, Skipped: &f.Skipped,
		&f.Due, &f.Missed, &f.Done, &f.Bytes, &f.RefusedAttempts,
	}
}

// AddGroup puts a group into the report, with what its Recorder has counted.
func (r *Report) AddGroup(name string, group Group, recorder *Recorder) {
	recorder.countGathered()
	recorder.mu.Lock()
	defer recorder.mu.Unlock()
	group.Figures = recorder.total
	r.addGroup(name, &group)
	r.Gateways.add(recorder.gateways)
	r.Homes.add(recorder.homes)
	r.Namespaces.add(recorder.namespaces)
	for i := range recorder.seconds {
		r.addSecond(i, name, &recorder.seconds[i])
	}
}
