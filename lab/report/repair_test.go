package report

import (
	"strings"
	"testing"
	"time"
)

func TestRepairEndsAtTheFirstFullCountWithNoPackShort(t *testing.T) {
	start := time.UnixMilli(1_000_000)
	recorder := NewRecorder(start, time.Minute)
	for second := range 60 {
		due, latency := start.Add(time.Duration(second)*time.Second), 10*time.Millisecond
		if second == 27 {
			latency = time.Second
		} else if second >= 30 && second < 40 {
			latency = 20 * time.Millisecond
		}
		recorder.Record(due, due.Add(latency), OK, 1)
	}
	r := &Report{StartedUnixMs: start.UnixMilli(), DurationS: 60}
	r.AddGroup("small", Group{Judged: true}, recorder)
	r.AddRepair([]Health{
		{999_000, 1, 1, 0, true}, {1_010_000, 1, 1, 0, true}, {1_028_000, 2, 1, 500, true}, {1_030_000, 2, 1, 490, true},
		{1_031_000, 2, 2, 400, true}, {1_035_000, 2, 2, 0, false}, {1_040_000, 2, 2, 0, true}, {1_050_000, 3, 2, 900, true},
	})
	if want := (Repair{NoticedS: 28, BeganS: 30, TookS: 10, Packs: 500, CalmP99Ms: 10, LossP99Ms: 1000, RepairP99Ms: 20}); *r.Repair != want {
		t.Fatalf("got %+v, want %+v", *r.Repair, want)
	}
	r.Derive()
	timeline := strings.Join(strings.Fields(r.Timeline()), " ")
	for _, want := range []string{
		" 27 1027 0 1000.0 1000.0 0 1 0 ", " 35 1035 0 20.0 20.0 0 2 0+ ",
		"from 28.0 s, up to 2 nodes were down and 500 packs short; full protection took 12.0 s",
		"from 50.0 s, up to 3 nodes were down and 900 packs short; full protection was not back",
	} {
		if !strings.Contains(timeline, want) {
			t.Errorf("the timeline lacks %q:\n%s", want, r.Timeline())
		}
	}
}
