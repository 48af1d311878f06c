package stages

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

func TestASharedWaitCountsForEachOfItsRequests(t *testing.T) {
	var times Times
	times.NoteEach(WriteStore, 2*time.Millisecond, 10)
	times.Note(WriteStore, time.Minute)
	collected := make(chan prometheus.Metric, stageCount)
	times.Collect(collected)
	if len(collected) != 1 {
		t.Fatalf("%d stages are shown", len(collected))
	}
	var metric dto.Metric
	if err := (<-collected).Write(&metric); err != nil {
		t.Fatal(err)
	}
	h := metric.Histogram
	if metric.Label[0].GetValue() != "write_store" || h.GetSampleCount() != 11 || h.GetSampleSum() != 60.02 {
		t.Errorf("it is %v", &metric)
	}
	for _, bucket := range h.Bucket {
		want := uint64(0)
		if bucket.GetUpperBound() >= 0.002 {
			want = 10
		}
		if bucket.GetCumulativeCount() != want {
			t.Errorf("%d lie within %v s", bucket.GetCumulativeCount(), bucket.GetUpperBound())
		}
	}
}

func TestAWatchCountsEachStageOnceAndLosesNoTime(t *testing.T) {
	var times Times
	began := time.Now()
	watch := times.Begin(LogQueue, began)
	watch.End(LogQueue, began.Add(time.Millisecond))
	watch.End(LogNotaries, began.Add(4*time.Millisecond))
	watch.End(LogAppend, began.Add(5*time.Millisecond))
	watch.End(LogApply, began.Add(6*time.Millisecond))
	for stage, wantUs := range map[Stage]int64{LogQueue: 1000, LogAppend: 3000, LogNotaries: 0, LogApply: 2000, LogCheck: 0} {
		if us := times.stages[stage].sumUs.Load(); us != wantUs {
			t.Errorf("%s took %d µs", labels[stage], us)
		}
	}
}

func TestEachStageHasALabelOfItsOwn(t *testing.T) {
	distinct := slices.Compact(slices.Sorted(slices.Values(labels[:])))
	if len(distinct) != int(stageCount) || distinct[0] == "" {
		t.Errorf("the labels are %q", labels)
	}
}

func BenchmarkNote(b *testing.B) {
	var times Times
	b.RunParallel(func(each *testing.PB) {
		for each.Next() {
			times.Note(WriteBeat, time.Since(time.Now()))
		}
	})
}
