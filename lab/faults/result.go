package faults

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/lab/check"
)

// Result is what a run did and found.
type Result struct {
	Seed uint64
	// Failure is what the nemesis itself saw: a node that panicked or ended, a wait that did not end, or a failure of the site.
	Failure error
	// Verdict is nil if the load could not be started.
	Verdict  *check.Verdict
	Schedule []Step
	// Faults counts the scenes that were played, by name.
	Faults map[string]int
	// Healings counts the times that the cluster became whole again, and Extensions the rounds that were added since too little had succeeded.
	Healings, Extensions int
	// Waits counts the waits under rule 8 for nodes that never return, which alone need `node rm`, by cause.
	Waits map[string]int
	// Wipes counts the disks that were emptied or destroyed, and Probes the times that a namespace had to answer or to refuse.
	Wipes, Probes int
	// Calls counts what the clients sent.
	Calls int64
	// Played is the time from the start of the load to the end of the last healing.
	Played time.Duration
}

// Step is a line of the schedule. Who is a scene, the operator, or a node that ended.
type Step struct {
	At        time.Duration
	Who, What string
}

// Err is nil for a run that passed.
func (r *Result) Err() error {
	if r.Verdict == nil {
		return r.Failure
	}
	return errors.Join(r.Failure, r.Verdict.Err())
}

// FaultCount is the sum of Faults.
func (r *Result) FaultCount() int { return total(r.Faults) }

func total(counts map[string]int) (all int) {
	for _, count := range counts {
		all += count
	}
	return all
}

// ScheduleText has a line for each step, on the clock of the record.
func (r *Result) ScheduleText() string {
	var text strings.Builder
	for _, step := range r.Schedule {
		fmt.Fprintf(&text, "%8.3fs  %-26s %s\n", step.At.Seconds(), step.Who, step.What)
	}
	return text.String()
}

// Summary gives the counts on one line.
func (r *Result) Summary() string {
	line := fmt.Sprintf("%d faults of %d kinds in %v, %d healings, %d added rounds, %d probes, %d waits for node rm",
		r.FaultCount(), len(r.Faults), r.Played.Round(time.Second), r.Healings, r.Extensions, r.Probes, total(r.Waits))
	for _, cause := range slices.Sorted(maps.Keys(r.Waits)) {
		line += fmt.Sprintf(" (%d: %s)", r.Waits[cause], cause)
	}
	if r.Verdict == nil {
		return line
	}
	counts := r.Verdict.Counts
	return line + fmt.Sprintf("; %d calls, %d versions, %d changes of leader, %d shards repaired, %d KiB re-coded, %d KiB collected",
		r.Calls, counts["versions"]+counts[check.Expiring+"versions"], counts["changes of leader seen"],
		counts[check.ShardsRepaired], counts[check.KiBRecoded], counts[check.KiBCollected])
}
