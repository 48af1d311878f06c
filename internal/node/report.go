package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/build"
	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/fleet/forecast"
	"github.com/tidewater-imaging/varve/internal/upkeep/repair"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

// sampleEvery makes a report's rates those of the last 5 to 10 seconds.
const sampleEvery = 5 * time.Second

// reporter gives the node's part of the status.
type reporter struct {
	running *running
	build   string
	growth  *forecast.Watch
	// base is the sample before the last.
	base atomic.Pointer[sample]
}

// sample is the counters that rates are made of.
type sample struct {
	at       time.Time
	repair   repair.Figures
	refusals map[string]uint64
	writes   map[uint32]uint64
}

func newReporter(r *running, forecastOver time.Duration) *reporter {
	p := &reporter{running: r, build: build.Version(), growth: forecast.NewWatch(forecastOver)}
	p.base.Store(p.sample())
	return p
}

func (p *reporter) sample() *sample {
	s := &sample{at: time.Now(), repair: p.running.repair.Figures(), refusals: p.running.refusals()}
	if door := p.running.gateway; door != nil {
		s.writes = door.Records.Writes()
	}
	return s
}

func (p *reporter) run(ctx context.Context) {
	ticker := pulse.NewTicker(sampleEvery)
	defer ticker.Stop()
	for last := p.base.Load(); ; last = p.sample() {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			p.base.Store(last)
		}
	}
}

func (p *reporter) report() *fleetpb.Report {
	base := p.base.Load()
	now := p.sample()
	rate := func(from, to uint64) float64 { return float64(to-from) / max(now.at.Sub(base.at).Seconds(), 1) }
	report := &fleetpb.Report{
		Build:                   p.build,
		RepairNeeds:             now.repair.Needs,
		RepairedShardsPerSecond: rate(base.repair.RepairedShards, now.repair.RepairedShards),
		RepairedBytesPerSecond:  rate(base.repair.RepairedBytes, now.repair.RepairedBytes),
		OverdueSeconds:          uint64(p.running.upkeep.Figures().Overdue.Seconds()),
		LackingNotaries:         p.running.witness.LackingNotaries(),
		SlowSeconds:             uint32(p.running.monitor.Lasted().Seconds()),
		RefusalsPerSecond:       map[string]float64{},
		WritesPerSecond:         map[uint32]float64{},
	}
	p.addGrowth(report)
	if read := p.running.readForCommits; read != nil {
		report.ReadForCommits = read()
	}
	backups := p.running.backupFigures()
	report.BackupLagSeconds, report.BackupsBehind, report.WithoutBackup = uint64(backups.Lag.Seconds()), backups.Behind, uint32(backups.Without)
	for reason, count := range now.refusals {
		if count > base.refusals[reason] {
			report.RefusalsPerSecond[reason] = rate(base.refusals[reason], count)
		}
	}
	for bound, count := range now.writes {
		if count > base.writes[bound] {
			report.WritesPerSecond[bound] = rate(base.writes[bound], count)
		}
	}
	if door := p.running.gateway; door != nil {
		report.RequestsPerSecond = door.Load()
	}
	return report
}
