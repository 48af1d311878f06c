package report

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"time"
)

// build makes a report of one group, over 2.5 seconds.
func build(group Group, part, parts int, fill func(record func(due, took time.Duration, result Result))) *Report {
	start := time.Unix(0, 0)
	recorder := NewRecorder(start, 2500*time.Millisecond)
	fill(func(due, took time.Duration, result Result) {
		recorder.Record(start.Add(due), start.Add(due+took), result, 1<<20)
	})
	r := &Report{Run: "r", DurationS: 2.5, Parts: []int{part}, PartsInAll: parts}
	r.AddGroup("g", group, recorder)
	r.Derive()
	return r
}

func TestARunHoldsWithOneMissInAHundredAndNotWithTwo(t *testing.T) {
	for _, c := range []struct {
		result Result
		took   time.Duration
		misses bool
	}{
		{OK, Deadline, false}, {Conflict, 0, false}, {Replay, 0, false}, {Absent, 0, false}, {Abandoned, 0, false}, {Skipped, time.Hour, false},
		{OK, Deadline + 1, true}, {Conflict, Deadline + 1, true}, {Refused, 0, true}, {Unknown, 0, true}, {Error, 0, true}, {Unsent, 0, true},
	} {
		for odd := 1; odd <= 2; odd++ {
			fill := func(record func(due, took time.Duration, result Result)) {
				for range 100 - odd {
					record(0, time.Millisecond, OK)
				}
				for range odd {
					record(0, c.took, c.result)
				}
			}
			r, fails := build(Group{Judged: true}, 0, 1, fill), c.misses && odd == 2
			if r.Holds == fails || (fails && r.Groups["g"].P99Ms < 50) {
				t.Errorf("%d of %+v: holds is %v, with a p99 of %v", odd, c, r.Holds, r.Groups["g"].P99Ms)
			}
			if !build(Group{}, 0, 1, fill).Holds {
				t.Errorf("%+v failed a group that is not judged", c)
			}
		}
	}
}

func TestAWrongAnswerAFileNotReadBackOrLateUpkeepFailsARun(t *testing.T) {
	for _, r := range []*Report{{Wrong: 1}, {ReadBack: ReadBack{Unread: 1}}, {UpkeepOverdueS: MaxOverdueS}} {
		if r.Derive(); r.Holds {
			t.Errorf("%+v holds", r)
		}
	}
}

func TestOnlyCommitsAcknowledgedInTimeCountTowardsTheRate(t *testing.T) {
	r := build(Group{Commits: true}, 0, 1, func(record func(due, took time.Duration, result Result)) {
		for _, result := range []Result{OK, Conflict, Replay, Abandoned, Absent, Unknown, Skipped} {
			record(0, 2200*time.Millisecond, result)
		}
		record(2*time.Second, time.Second, OK)
	})
	g, first, last := r.Groups["g"], r.Seconds[0].Groups["g"], r.Seconds[2].Groups["g"]
	if r.CommitsPerS != 0.4 || g.MiBPerS != 0.4 || g.OK != 2 || g.Due != 7 || g.Skipped != 1 {
		t.Errorf("got %v commits/s from %+v", r.CommitsPerS, g)
	}
	// The wait belongs to the second when it began, and the commit to the half second when it was made.
	if first.MaxMs != 2200 || first.OKPerS != 0 || last.OKPerS != 2 {
		t.Errorf("the first second is %+v, and the last %+v", first, last)
	}
}

func throughJSON(t *testing.T, r *Report) *Report {
	data, err := json.Marshal(r)
	var back Report
	if err == nil {
		err = json.Unmarshal(data, &back)
	}
	if err != nil {
		t.Fatal(err)
	}
	return &back
}

func TestMergedPartsGiveTheFiguresOfOneGenerator(t *testing.T) {
	// One part has all the slow operations, so that an average of percentiles would be far off.
	operations := func(from, to int) func(func(due, took time.Duration, result Result)) {
		return func(record func(due, took time.Duration, result Result)) {
			for i := from; i < to; i++ {
				record(time.Duration(i%25)*100*time.Millisecond, time.Duration(i*i)*time.Microsecond/10, Result(i%3))
			}
		}
	}
	group := Group{Commits: true, Judged: true}
	one := build(group, 0, 1, operations(0, 1000))
	fast, slow := build(group, 0, 2, operations(0, 600)), build(group, 1, 2, operations(600, 1000))
	fast.ServerCPUS, slow.ServerCPUS = 3, 4
	sum, err := Merge([]*Report{throughJSON(t, fast), throughJSON(t, slow)})
	if err != nil {
		t.Fatal(err)
	}
	got, _ := json.Marshal([]any{sum.Groups, sum.Seconds, sum.CommitsPerS})
	want, _ := json.Marshal([]any{one.Groups, one.Seconds, one.CommitsPerS})
	if !reflect.DeepEqual(got, want) || !fast.Holds || sum.Holds || sum.ServerCPUS != 7 {
		t.Errorf("got %s with %v s of CPU\nwant %s", got, sum.ServerCPUS, want)
	}
}

func TestOnlyAllThePartsOfOneRunMerge(t *testing.T) {
	part := func(i int) *Report {
		return build(Group{}, i, 2, func(func(due, took time.Duration, result Result)) {})
	}
	foreign := part(1)
	foreign.Run = "another"
	for name, parts := range map[string][]*Report{
		"a missing part": {part(0)}, "a repeated part": {part(0), part(0)}, "another run": {part(0), foreign}, "no report": {{}},
	} {
		if _, err := Merge(parts); err == nil {
			t.Errorf("%s was merged", name)
		}
	}
}

func TestRefusedAttemptsAreCountedAcrossGeneratorsAndAreNoMisses(t *testing.T) {
	var parts []*Report
	for part, times := range [][]time.Duration{{1, 2}, {4, 80, 90}} {
		recorder := NewRecorder(time.Now(), time.Second)
		for _, ms := range times {
			recorder.RecordRefusedAttempt(ms * time.Millisecond)
		}
		r := &Report{DurationS: 1, Parts: []int{part}, PartsInAll: 2}
		r.AddGroup("g", Group{Judged: true}, recorder)
		r.Derive()
		parts = append(parts, r)
	}
	sum, err := Merge(parts)
	if err != nil {
		t.Fatal(err)
	}
	if g := sum.Groups["g"]; g.RefusedAttempts != 5 || int(g.RefusalP50Ms) != 4 || !sum.Holds {
		t.Fatalf("%d refused attempts, a median of %v ms, and holds is %v", g.RefusedAttempts, g.RefusalP50Ms, sum.Holds)
	}
}

func TestCostsOfPartsAreAddedUpAndThenDividedByAllTheCommits(t *testing.T) {
	part := func(i, commits int, seeks *float64) *Report {
		r := build(Group{Commits: true}, i, 3, func(record func(due, took time.Duration, result Result)) {
			for range commits {
				record(0, time.Millisecond, OK)
			}
		})
		r.GeneratorCPUS, r.GeneratorAllocations, r.Counts = 0.01, 1000, Counts{TableSeeks: seeks, Cost: Cost{Allocations: 5000}}
		return throughJSON(t, r)
	}
	for want, seeks := range map[string][3]*float64{"0.50 of them seeks": {new(100.0), new(50.0), nil}, "seeks not counted": {}} {
		sum, err := Merge([]*Report{part(0, 30, seeks[0]), part(1, 270, seeks[1]), part(2, 0, seeks[2])})
		if err != nil {
			t.Fatal(err)
		}
		if sum.GeneratorPerCommit != (Cost{10, 100}) || sum.PerCommit.Allocations != 50 || !strings.Contains(sum.Text(), want) {
			t.Errorf("got %s", sum.Text())
		}
	}
}
