package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// Text lays the report out for a person, without the figures of each second.
func (r *Report) Text() string {
	var text strings.Builder
	verdict := "holds"
	if !r.Holds {
		verdict = "does not hold"
	}
	fmt.Fprintf(&text, "%s on %s at load %g for %g s: %.0f commits/s, %d wrong; the run %s\n\n",
		r.Workload, r.Target, r.Load, r.DurationS, r.CommitsPerS, r.Wrong, verdict)
	r.writeGroups(&text)
	text.WriteString(r.Gateways.text("gateway") + r.Homes.text("home") + r.Namespaces.text("namespace") + r.Stages.text(r.DurationS))
	fmt.Fprintf(&text, "\nservers: %.1f s of CPU, %d elections, %d hand-overs, %d bytes collected, %d re-coded, upkeep %.1f s behind; generator: %.1f s of CPU\n",
		r.ServerCPUS, r.Elections, r.HandOvers, r.CollectedBytes, r.RecodedBytes, r.UpkeepOverdueS, r.GeneratorCPUS)
	fmt.Fprintf(&text, "each commit: %v\nand in the generator: %v\n", r.PerCommit, r.GeneratorPerCommit)
	fmt.Fprintf(&text, "read back: %d of %d paths, %.1f MiB; %d got no answer\n",
		r.ReadBack.Files, r.ReadBack.Of, float64(r.ReadBack.Bytes)/(1<<20), r.ReadBack.Unread)
	for _, t := range r.Trials {
		fmt.Fprintf(&text, "trial: load %g for %g s: %.0f commits/s, p99 %.1f ms, holds: %v\n", t.Load, t.DurationS, t.CommitsPerS, t.P99Ms, t.Holds)
	}
	if r.Repair != nil {
		text.WriteString(r.Repair.text())
	}
	for _, list := range []struct {
		title string
		lines []string
	}{{"WRONG", r.WrongExamples}, {"failed", r.FailedWith}, {"note", r.Notes}} {
		for _, line := range list.lines {
			fmt.Fprintf(&text, "%s: %s\n", list.title, line)
		}
	}
	return text.String()
}

func (r *Report) writeGroups(text *strings.Builder) {
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "group\tok/s\tMiB/s\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\ton time\tconflicts\tabandoned\tabsent\trefused\tunknown\terrors\tunsent\tskipped\t")
	for _, name := range slices.Sorted(maps.Keys(r.Groups)) {
		g := r.Groups[name]
		onTime := "-"
		if g.Judged && g.Due > 0 {
			// Rounded down, so that 99.00% always holds.
			onTime = fmt.Sprintf("%.2f%%", float64((g.Due-g.Missed)*10000/g.Due)/100)
		}
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t\n",
			name, g.OKPerS, g.MiBPerS, g.P50Ms, g.P99Ms, g.P999Ms, g.MaxMs, onTime,
			g.Conflicts, g.Abandoned, g.Absent, g.Refused, g.Unknown, g.Errors, g.Unsent, g.Skipped)
	}
	_ = table.Flush() // writing to a strings.Builder cannot fail
	for _, name := range slices.Sorted(maps.Keys(r.Groups)) {
		if g := r.Groups[name]; g.RefusedAttempts > 0 {
			fmt.Fprintf(text, "%s: %d attempts were refused as overloaded, in %.1f ms at the median\n", name, g.RefusedAttempts, g.RefusalP50Ms)
		}
	}
}
