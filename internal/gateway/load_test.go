package gateway

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestASurgeIsReportedAtOnceASteadyLoadSeldomAndATrickleNever(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		m, reports := newMeter(), make(chan *clusterpb.LoadReport, 1000)
		go m.run(ctx, func(r *clusterpb.LoadReport) { reports <- r })
		// offer returns the rates that were reported meanwhile.
		offer := func(perSecond int, length time.Duration) (rates []uint32, surged bool) {
			for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Second / time.Duration(perSecond)) {
				m.count(7)
			}
			for synctest.Wait(); len(reports) > 0; {
				report := <-reports
				if surged = surged || report.Surge; len(report.Rates) > 0 {
					rates = append(rates, report.Rates[0].PerSecond)
				}
			}
			return rates, surged
		}
		if rates, _ := offer(2, time.Minute); len(rates) > 0 {
			t.Fatalf("a trickle was reported as %v", rates)
		}
		time.Sleep(time.Minute)
		if rates, surged := offer(2000, 2*loadWindow); !surged || slices.Max(rates) < 1900 {
			t.Fatalf("a surge was reported as %v", rates)
		}
		if rates, surged := offer(2000, 20*time.Second); surged || len(rates) != 4 || slices.Min(rates) < 1990 || slices.Max(rates) > 2010 {
			t.Fatalf("a steady load was reported as %v", rates)
		}
	})
}
