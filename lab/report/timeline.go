package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// Timeline lays out each second for a person or a plot, and then each span in which packs lacked protection.
func (r *Report) Timeline() string {
	var text strings.Builder
	judged := slices.DeleteFunc(slices.Sorted(maps.Keys(r.Groups)), func(name string) bool { return !r.Groups[name].Judged })
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "second\tunix\tcommits/s\tp99_ms\t")
	for _, name := range judged {
		fmt.Fprint(table, name, "\t")
	}
	fmt.Fprintln(table, "failed\tnodes_down\tpacks_short\t")
	for i, s := range r.Seconds {
		unixMs := r.StartedUnixMs + int64(i)*1000
		fmt.Fprintf(table, "%d\t%d\t%.0f\t%.1f\t", i, unixMs/1000, s.CommitsPerS, r.P99Between(i, i+1))
		var failed int64
		for _, f := range s.Groups {
			failed += f.Refused + f.Unknown + f.Errors + f.Unsent
		}
		for _, name := range judged {
			fmt.Fprintf(table, "%.1f\t", cmp.Or(s.Groups[name], &Figures{}).P99Ms)
		}
		fmt.Fprintf(table, "%d\t%s\t\n", failed, r.healthBefore(unixMs+1000))
	}
	_ = table.Flush() // writing to a strings.Builder cannot fail
	r.writeShortages(&text)
	return text.String()
}

func (r *Report) healthBefore(unixMs int64) string {
	for _, h := range slices.Backward(r.Health) {
		switch {
		case h.UnixMs >= unixMs:
		case h.Counted:
			return fmt.Sprintf("%d\t%d", h.NodesDown, h.Short)
		default:
			return fmt.Sprintf("%d\t%d+", h.NodesDown, h.Short)
		}
	}
	return "-\t-"
}

// writeShortages counts from the first sample that had a pack short, to the first full count that had none.
func (r *Report) writeShortages(text *strings.Builder) {
	var began *Health
	seconds := func(h *Health) float64 { return float64(h.UnixMs-r.StartedUnixMs) / 1000 }
	describe := func(end string) {
		fmt.Fprintf(text, "from %.1f s, up to %d nodes were down and %d packs short; %s\n", seconds(began), began.NodesDown, began.Short, end)
	}
	for _, h := range r.Health {
		switch {
		case began == nil && h.Short > 0:
			began = &h
		case began != nil && h.Short == 0 && h.Counted:
			describe(fmt.Sprintf("full protection took %.1f s", seconds(&h)-seconds(began)))
			began = nil
		case began != nil:
			began.NodesDown, began.Short = max(began.NodesDown, h.NodesDown), max(began.Short, h.Short)
		}
	}
	if began != nil {
		describe("full protection was not back by the end")
	}
}
