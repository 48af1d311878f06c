package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

const (
	labelWidth = 9
	// maxListed keeps a line short, however large the cluster.
	maxListed = 6
)

// screen is labelled lines, which are folded to its width.
type screen struct {
	strings.Builder
	width int
}

func (s *screen) line(label, format string, args ...any) {
	row := fmt.Sprintf("%-*s", labelWidth-1, label)
	for i, word := range strings.Fields(fmt.Sprintf(format, args...)) {
		if i > 0 && len(row)+1+len(word) > s.width {
			s.WriteString(row + "\n")
			row = strings.Repeat(" ", labelWidth+1)
		}
		row += " " + word
	}
	s.WriteString(row + "\n")
}

// drawStatus has the figures first, so that they stay in place while problems come and go.
func drawStatus(status client.Status, width int) string {
	s := &screen{width: width}
	problems := slices.Clone(status.Problems)
	slices.SortStableFunc(problems, func(a, b client.Problem) int { return cmp.Compare(a.Severity, b.Severity) }) // error, then warn
	slow := slices.DeleteFunc(slices.Clone(status.Nodes), func(n client.Node) bool { return !n.Up || len(n.Slow) == 0 })
	s.line("health", "%s%s", status.Health, prefixed(": ", listed(problems, func(p client.Problem) string { return p.Code })))
	s.line("margin", "%s", describeMargin("pack", "shard", status.WeakestPack))
	s.line("", "%s", describeMargin("group", "replica", status.WeakestGroup))
	s.line("nodes", "%d up, %d down%s%s", status.NodesUp-len(status.NodesSilent), status.NodesDown,
		prefixed(fmt.Sprintf(", %d silent: ", len(status.NodesSilent)), listed(status.NodesSilent, func(name string) string { return name })),
		prefixed("; slow: ", listed(slow, func(n client.Node) string {
			return fmt.Sprintf("%s (its %s; as %s)", n.Name, n.SlowCause, strings.Join(n.Slow, ", "))
		})))
	s.line("zones", "%s", listed(status.Zones, func(z client.Zone) string { return fmt.Sprintf("%s %d/%d", z.Name, z.Up, z.Nodes) }))
	s.line("root", "%s, led by %s", strings.Join(status.RootReplicas, " "), cmp.Or(status.RootLeader, "nobody"))
	s.line("data", "%s stored, %s raw, %s free; %s", formatBytes(status.StoredBytes), formatBytes(status.RawBytes), formatBytes(status.FreeBytes),
		count(status.Namespaces, "namespace"))
	drawGrowth(s, status)
	s.line("repair", "%s degraded, %d lost; %s", count(status.PacksDegraded, "pack"), status.PacksLost, describeRepair(status.Repair))
	if b := status.Balance; b.BytesToMove > 0 {
		s.line("balance", "stores are %.0f%% to %.0f%% full; %s to move", 100*b.LeastFull, 100*b.MostFull, formatBytes(b.BytesToMove))
	}
	s.line("upkeep", "%s", describeBacklog(status.Backlog))
	s.line("backup", "%s", describeBackup(status))
	if read := status.ReadForCommits; len(read) > 0 {
		s.line("reading", "for large commits, so far: %s", listed(slices.Sorted(maps.Keys(read)), func(name string) string { return name + " " + formatBytes(read[name]) }))
	}
	if len(status.Mirrors) > 0 {
		slowestFirst := slices.SortedStableFunc(slices.Values(status.Mirrors), func(a, b client.MirrorLag) int { return cmp.Compare(b.Seconds, a.Seconds) })
		s.line("mirrors", "%s", listed(slowestFirst, func(m client.MirrorLag) string { return m.Name + " " + roughly(m.Seconds) + " behind" }))
	}
	s.line("load", "%.0f requests/s%s", status.RequestsPerSecond,
		prefixed("; hottest: ", listed(status.Hot, func(h client.HotNamespace) string { return fmt.Sprintf("%s %.0f", h.Name, h.RequestsPerSecond) })))
	if len(status.OpenTransactions) > 0 {
		s.line("open", "%s", listed(status.OpenTransactions, func(o client.OpenTransactions) string {
			return fmt.Sprintf("%s: %s%s, with %s staged", o.Namespace, count(o.Count, "transaction"), prefixed(" of the access key ", o.AccessKey), formatBytes(o.StagedBytes))
		}))
	}
	s.line("refused", "%s", cmp.Or(listedByValue(status.RefusalsPerSecond, "%s %.1f/s"), "nothing"))
	s.line("cluster", "%s%s", status.ClusterID, prefixed("; build ", listedByValue(status.Builds, "%s on %d")))
	if len(problems) > 0 {
		s.WriteString("\n")
	}
	for _, problem := range problems {
		s.line(problem.Severity, "%s: %s", problem.Code, problem.Message)
		s.line("", "-> %s", problem.Remedy)
	}
	return s.String()
}

// drawGrowth draws nothing for a cluster that does not grow.
func drawGrowth(s *screen, status client.Status) {
	const daySeconds = 24 * 3600
	var parts []string
	for _, f := range []*client.Forecast{status.StoreForecast, status.MetaForecast} {
		if f == nil {
			continue
		}
		left := roughly(f.SecondsLeft)
		if f.SecondsLeft >= 2*daySeconds {
			left = count(f.SecondsLeft/daySeconds, "day")
		}
		parts = append(parts, fmt.Sprintf("%s %s a day, full in %s", cmp.Or(prefixed("rows on ", f.Node), "stores"), formatBytes(f.BytesPerDay), left))
	}
	if len(status.Growing) > 0 {
		parts = append(parts, "most, as shards + rows: "+listed(status.Growing, func(g client.Growth) string {
			return fmt.Sprintf("%s %s + %s", g.Namespace, formatBytes(g.StoreBytesPerDay), formatBytes(g.MetaBytesPerDay))
		}))
	}
	if len(parts) > 0 {
		s.line("growth", "%s", strings.Join(parts, "; "))
	}
}

func describeMargin(whole, part string, m *client.Margin) string {
	switch {
	case m == nil:
		return "no " + whole + " is known"
	case m.Losses < 0:
		return fmt.Sprintf("a %s of %s has lost %s too many", whole, m.Of, count(-m.Losses, part))
	}
	return fmt.Sprintf("the weakest %s can lose %s (%s)", whole, count(m.Losses, "more "+part), strings.Trim(m.Of, "()"))
}

func describeRepair(r client.RepairProgress) string {
	switch {
	case r.Packs == 0:
		return "none due"
	case r.SecondsLeft == 0:
		return fmt.Sprintf("%d to rebuild or move, and none done in the last seconds", r.Packs)
	}
	return fmt.Sprintf("%d to rebuild or move, at %s/s, about %s to finish", r.Packs, formatBytes(uint64(r.BytesPerSecond)), roughly(r.SecondsLeft))
}

func describeBacklog(b client.Backlog) string {
	text := fmt.Sprintf("%s reclaimable, %s to re-code", formatBytes(b.ReclaimableBytes), formatBytes(b.RecodableBytes))
	if b.OverdueSeconds > 0 {
		text += fmt.Sprintf("; %s behind on %s", roughly(b.OverdueSeconds), b.OverdueOn)
	}
	return text
}

// describeBackup knows that only a namespace's leader reports its lag.
func describeBackup(status client.Status) string {
	var unknown string
	if len(status.NodesSilent) > 0 || slices.ContainsFunc(status.Problems, func(p client.Problem) bool {
		return p.Code == "GROUP_NO_MAJORITY" || p.Code == "GROUP_WAITING" || p.Code == "PACKS_UNCOUNTED"
	}) {
		unknown = "not known for namespaces whose leaders do not answer"
	}
	switch b := status.Backlog; {
	case b.BackupLagSeconds > 0:
		return roughly(b.BackupLagSeconds) + " behind" + prefixed("; ", unknown)
	case unknown != "":
		return unknown
	case b.WithoutBackup > 0:
		return "none for " + count(int(b.WithoutBackup), "namespace") + " with a replica on every store"
	}
	return "current"
}

func roughly(seconds uint64) string {
	if d := time.Duration(seconds) * time.Second; d >= 10*time.Minute {
		return strings.TrimSuffix(d.Round(time.Minute).String(), "0s")
	}
	return (time.Duration(seconds) * time.Second).String()
}

// listed names the first few.
func listed[T any](all []T, name func(T) string) string {
	var names []string
	for _, one := range all[:min(len(all), maxListed)] {
		names = append(names, name(one))
	}
	if more := len(all) - maxListed; more > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), more)
	}
	return strings.Join(names, ", ")
}

// listedByValue has the greatest first.
func listedByValue[N cmp.Ordered](all map[string]N, format string) string {
	keys := slices.SortedFunc(maps.Keys(all), func(a, b string) int { return cmp.Or(cmp.Compare(all[b], all[a]), cmp.Compare(a, b)) })
	return listed(keys, func(key string) string { return fmt.Sprintf(format, key, all[key]) })
}

func prefixed(prefix, text string) string {
	if text == "" {
		return ""
	}
	return prefix + text
}
