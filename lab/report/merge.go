package report

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// maxSkewMs is how far apart the parts may start without a note.
const maxSkewMs = 100

// Merge adds up the reports of all the generators of one run.
func Merge(parts []*Report) (*Report, error) {
	if len(parts) == 0 {
		return nil, errors.New("there is no report to merge")
	}
	first := parts[0]
	sum := &Report{
		Load: first.Load, Workload: first.Workload, Target: first.Target, Run: first.Run, Data: first.Data,
		DurationS: first.DurationS, StartedUnixMs: first.StartedUnixMs, PartsInAll: first.PartsInAll, Trials: first.Trials,
		Servers: map[string]Server{},
	}
	for i, part := range parts {
		if err := sum.accepts(part); err != nil {
			return nil, fmt.Errorf("report %d %w", i+1, err)
		}
		sum.add(part)
	}
	if len(sum.Parts) != sum.PartsInAll {
		return nil, fmt.Errorf("the reports cover %d of the run's %d parts", len(sum.Parts), sum.PartsInAll)
	}
	slices.Sort(sum.Parts)
	if last := slices.MaxFunc(parts, func(a, b *Report) int { return cmp.Compare(a.StartedUnixMs, b.StartedUnixMs) }); last.StartedUnixMs-sum.StartedUnixMs > maxSkewMs {
		sum.Notes = append(sum.Notes, fmt.Sprintf("by their own clocks, the parts started %d ms apart", last.StartedUnixMs-sum.StartedUnixMs))
	}
	sum.Derive()
	sum.AddRepair(sum.Health)
	return sum, nil
}

func (r *Report) accepts(part *Report) error {
	switch {
	case part.Format != Format:
		return fmt.Errorf("is in format %d, and this program reads %d", part.Format, Format)
	case part.Run != r.Run || part.Load != r.Load || part.DurationS != r.DurationS:
		return fmt.Errorf("is of run %s at load %g, not of %s at %g", part.Run, part.Load, r.Run, r.Load)
	case slices.ContainsFunc(part.Parts, func(p int) bool { return slices.Contains(r.Parts, p) }):
		return errors.New("repeats a part")
	case part.DurationS <= 0 || float64(len(part.Seconds)) >= part.DurationS+1 || !part.whole():
		return errors.New("is malformed")
	}
	return nil
}

// whole reports whether a report that came from a file can be walked.
func (r *Report) whole() bool {
	for _, g := range r.Groups {
		if g == nil {
			return false
		}
	}
	for _, s := range r.Seconds {
		for name, f := range s.Groups {
			if f == nil || r.Groups[name] == nil {
				return false
			}
		}
	}
	return r.Gateways.whole() && r.Homes.whole() && r.Namespaces.whole() && r.Stages.whole()
}

func (r *Report) add(part *Report) {
	r.Parts = append(r.Parts, part.Parts...)
	r.StartedUnixMs = min(r.StartedUnixMs, part.StartedUnixMs)
	r.Wrong += part.Wrong
	r.GeneratorCPUS = round(r.GeneratorCPUS + part.GeneratorCPUS)
	r.GeneratorAllocations += part.GeneratorAllocations
	r.ReadBack.Files += part.ReadBack.Files
	r.ReadBack.Of += part.ReadBack.Of
	r.ReadBack.Bytes += part.ReadBack.Bytes
	r.ReadBack.Unread += part.ReadBack.Unread

	// Each server was read by one part.
	r.ServerCPUS = round(r.ServerCPUS + part.ServerCPUS)
	r.Counts = r.Counts.plus(part.Counts)
	r.Stages.add(part.Stages)
	maps.Copy(r.Servers, part.Servers)
	r.Elections += part.Elections
	r.HandOvers += part.HandOvers
	r.CollectedBytes += part.CollectedBytes
	r.RecodedBytes += part.RecodedBytes
	r.Health = append(r.Health, part.Health...)
	r.UpkeepOverdueS = max(r.UpkeepOverdueS, part.UpkeepOverdueS)

	r.Notes = addNew(r.Notes, part.Notes, len(r.Notes)+len(part.Notes))
	r.WrongExamples = addNew(r.WrongExamples, part.WrongExamples, MaxExamples)
	r.FailedWith = addNew(r.FailedWith, part.FailedWith, max(len(r.FailedWith), len(part.FailedWith), MaxExamples))
	r.Gateways.add(part.Gateways)
	r.Homes.add(part.Homes)
	r.Namespaces.add(part.Namespaces)
	for name, g := range part.Groups {
		r.addGroup(name, g)
	}
	for i, s := range part.Seconds {
		for name, f := range s.Groups {
			r.addSecond(i, name, f)
		}
	}
}

func addNew(list, more []string, limit int) []string {
	for _, text := range more {
		if len(list) < limit && !slices.Contains(list, text) {
			list = append(list, text)
		}
	}
	return list
}

func (r *Report) addGroup(name string, g *Group) {
	if r.Groups == nil {
		r.Groups = map[string]*Group{}
	}
	if r.Groups[name] == nil {
		r.Groups[name] = &Group{Op: g.Op, Commits: g.Commits, Judged: g.Judged}
	}
	sum := r.Groups[name]
	sum.Jobs += g.Jobs
	sum.Rate = round(sum.Rate + g.Rate)
	sum.add(&g.Figures)
}

func (r *Report) addSecond(i int, name string, f *Figures) {
	for len(r.Seconds) <= i {
		r.Seconds = append(r.Seconds, Second{Groups: map[string]*Figures{}})
	}
	groups := r.Seconds[i].Groups
	if groups[name] == nil {
		groups[name] = &Figures{}
	}
	groups[name].add(f)
}

func (f *Figures) add(other *Figures) {
	more := other.counters()
	for i, counter := range f.counters() {
		*counter += *more[i]
	}
	f.MaxMs = max(f.MaxMs, other.MaxMs)
	f.Histogram.add(other.Histogram)
	f.RefusalHistogram.add(other.RefusalHistogram)
}
