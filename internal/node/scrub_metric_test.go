package node_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

func (s *site) scrubPasses(p *process) float64 { return s.metric(p, "varve_scrub_passes_total") }

func (s *site) metric(p *process, name string) float64 {
	s.t.Helper()
	_, metrics := s.request("GET", p, "/metrics")
	_, rest, _ := strings.Cut(metrics, "\n"+name+" ")
	value, _, _ := strings.Cut(rest, "\n")
	number, err := strconv.ParseFloat(value, 64)
	must(s.t, err)
	return number
}

func TestTheMetricOfScrubPassesRisesOnceInEachPeriodAndNoFaster(t *testing.T) {
	const period = 200 * time.Millisecond
	s := newSite(t)
	p := s.start(blank("n1", "a"))
	s.initAt(p, client.InitOptions{})
	_, err := s.client(p).CreateNamespace(t.Context(), "tiles", copiesOn(1))
	must(t, err)
	if passes := s.scrubPasses(p); passes != 0 {
		t.Fatalf("%v passes have ended, though one takes days", passes)
	}
	must(t, p.stop())
	p.ScrubEvery = period
	began := time.Now()
	p = s.start(p.Config)
	s.await("three passes have ended", func() bool { return s.scrubPasses(p) >= 3 })
	// The first pass was begun before the restart.
	if passes := s.scrubPasses(p); passes > 1+float64(time.Since(began)/period) {
		t.Fatalf("%v passes have ended in %v", passes, time.Since(began))
	}
}
