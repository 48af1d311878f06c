package simulation

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tidewater-imaging/varve/lab/check"
	"github.com/tidewater-imaging/varve/lab/faults"
)

// faultsFor is how long new rounds of faults begin.
const faultsFor = 40 * time.Second

// Result is what a seed did.
type Result struct {
	// Failure is empty for a pass. Inconclusive says that nothing broke, but too little happened.
	Failure      string
	Inconclusive bool
	// Breaches are those of the verdict.
	Breaches []check.Breach
	// Trace is the same for two runs only if they sent the same bytes, and wrote the same, at the same times.
	Trace          string
	Simulated      time.Duration
	Faults, Counts map[string]int
}

func (s *site) run(ctx context.Context, seed uint64) Result {
	if err := s.found(ctx); err != nil {
		return Result{Failure: err.Error()}
	}
	if seed >= firstDisaster {
		return s.runDisaster(ctx, seed)
	}
	played := faults.Run(ctx, s, faults.Config{Seed: seed, For: faultsFor, Load: s.settings.Load, MustRepair: true, Log: s.log})
	result := Result{
		Trace: fmt.Sprintf("%016x", s.trace.hash), Simulated: time.Since(s.trace.began), Faults: played.Faults,
		Counts: map[string]int{
			"calls by clients": int(played.Calls), "faults": played.FaultCount(), "healings": played.Healings,
			"rounds added since too little had succeeded": played.Extensions,
			"messages": s.trace.messages, "changes to disks": s.trace.changes, "runs of nodes": s.processes - labProcess,
			"losses of power with something unsynced": s.unsyncedLosses, LogTrims: s.logTrims, LongSnapshots: s.longSnapshots,
		},
	}
	for cause, count := range played.Waits {
		result.Counts["waits for node rm: "+cause] = count
	}
	// The nodes must not go on, and fill the log, while the evidence is written.
	for _, m := range s.machines {
		m.end(m.running, m.host.PowerOff)
	}
	s.log.Info("the run is over", "summary", played.Summary())
	if verdict := played.Verdict; verdict != nil {
		for _, name := range []string{check.ShardsRepaired, check.KiBRecoded, check.KiBMerged, check.KiBCollected, check.QuotasReached} {
			result.Counts[name] = verdict.Counts[name]
		}
		for _, name := range []string{check.VersionsKept, check.PartsRead} {
			result.Counts[name] = verdict.Counts[check.Expiring+name]
		}
		for _, name := range []string{
			"versions", check.VersionsWatched, check.Appends, check.LabelsRead, check.ReviewsMerged, check.ReviewsOutdated, check.TenantsServed, check.TenantsDenied,
		} {
			result.Counts[name] = verdict.Counts[name] + verdict.Counts[check.Expiring+name]
		}
		result.Breaches = verdict.Breaches
		result.Inconclusive = played.Failure == nil && verdict.Outcome() == check.Inconclusive
	}
	if err := played.Err(); err != nil {
		result.Failure = errors.Join(err, keep(played)).Error()
		fmt.Fprintln(os.Stderr, result.Failure)
	}
	return result
}

// keep leaves the evidence in the working directory.
func keep(played *faults.Result) error {
	err := os.WriteFile("schedule.txt", []byte(played.ScheduleText()), 0o600)
	if played.Verdict != nil {
		err = errors.Join(err, played.Verdict.Keep("."))
	}
	return err
}
