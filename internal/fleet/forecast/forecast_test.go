package forecast

import (
	"math"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

func reportAfter(minutes int, sizes func(minute int64) []Size) *fleetpb.Report {
	w, report := NewWatch(time.Hour), &fleetpb.Report{}
	for minute := range int64(minutes) + 1 {
		w.Note(sizes(minute))
	}
	w.AddTo(report, 0)
	return report
}

func TestOnlyLastingGrowthIsARate(t *testing.T) {
	for name, c := range map[string]struct {
		bytes     func(minute int64) int64
		perSecond float64
	}{
		"steady":                  {func(m int64) int64 { return 6000 * m }, 100},
		"steady under compaction": {func(m int64) int64 { return 6000*m + m%5*1e6 }, 100},
		"compaction alone":        {func(m int64) int64 { return m % 7 * 1e6 }, 0},
		"one upload":              {func(m int64) int64 { return min(max(m-150, 0), 5) * 1e9 }, 0},
		"growth that has ended":   {func(m int64) int64 { return 6000 * min(m, 135) }, 0},
		"thinning":                {func(m int64) int64 { return 1e9 - 6000*m }, -100},
	} {
		report := reportAfter(180, func(m int64) []Size {
			return []Size{{Group: 7, RowsBytes: c.bytes(m), RawBytes: c.bytes(m), Leads: true}}
		})
		for _, got := range []*fleetpb.Filling{report.MetaFilling, report.StoreFilling} {
			if math.Abs(got.BytesPerSecond-c.perSecond) > 1 || !got.Settled {
				t.Errorf("%s: got %v, want %v", name, got, c.perSecond)
			}
		}
		if named := len(report.Growing) == 1; named != (c.perSecond > 0) {
			t.Errorf("%s: %v grow", name, report.Growing)
		}
	}
}

func TestReplicasThatArriveAreNoGrowthAndOnlyLeadersCountTheStores(t *testing.T) {
	report := reportAfter(60, func(m int64) (sizes []Size) {
		for group := range m {
			sizes = append(sizes, Size{Group: uint64(100 + group), RowsBytes: 1e9, RawBytes: 1e12, Leads: true})
		}
		return append(sizes, Size{Group: 7, RawBytes: 6000 * m})
	})
	if report.MetaFilling.BytesPerSecond != 0 || report.StoreFilling.BytesPerSecond != 0 || len(report.Growing) != 1 {
		t.Errorf("got %v", report)
	}
}

func TestARateSettlesAfterASixthOfTheWindow(t *testing.T) {
	sizes := func(m int64) []Size { return []Size{{Group: 7, RowsBytes: 6000 * m}} }
	if early := reportAfter(9, sizes).MetaFilling; early.Settled || early.BytesPerSecond != 100 {
		t.Errorf("after 9 minutes it is %v", early)
	}
	if !reportAfter(10, sizes).MetaFilling.Settled {
		t.Error("after 10 minutes it has not")
	}
}

func TestANamespaceOfTinyFilesIsNamedBesideThoseOfLargeOnes(t *testing.T) {
	all := []*fleetpb.Growing{{Group: 1, MetaBytesPerSecond: 1000}}
	for group := range uint64(20) {
		all = append(all, &fleetpb.Growing{Group: 100 + group, StoreBytesPerSecond: 1e6 + float64(group)})
	}
	if got := Fastest(all); len(got) != 1+mostNamed || got[0].Group != 119 || got[mostNamed].Group != 1 {
		t.Errorf("got %v", got)
	}
}
