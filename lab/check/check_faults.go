package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// stretch is a time during which the same faults were surely in force.
type stretch struct {
	from, until time.Duration
	faults      []Fault
}

// stretches cuts the run wherever one of the faults' spans begins or ends.
func stretches(faults []Fault, end time.Duration, span func(Fault) (from, until time.Duration)) (all []stretch) {
	cuts := []time.Duration{0, end}
	for _, fault := range faults {
		if from, until := span(fault); from < until {
			cuts = append(cuts, min(from, end), min(until, end))
		}
	}
	slices.Sort(cuts)
	cuts = slices.Compact(cuts)
	for i := 1; i < len(cuts); i++ {
		s := stretch{from: cuts[i-1], until: cuts[i]}
		for _, fault := range faults {
			if from, until := span(fault); from <= s.from && s.until <= until {
				s.faults = append(s.faults, fault)
			}
		}
		all = append(all, s)
	}
	return all
}

// outages returns the times in which the namespace surely had no majority.
func (c *checker) outages() (outages []Fault) {
	var unplaced []Fault
	for _, fault := range c.record.Faults {
		if c.record.Untold && fault.Replicas == nil {
			unplaced = append(unplaced, fault)
		} else if fault.From < fault.Until && fault.TakesMajority(fault.replicasOf(c.History)) {
			outages = append(outages, fault)
		}
	}
	for _, s := range stretches(unplaced, never, func(f Fault) (_, _ time.Duration) { return f.From, f.Until }) {
		all := Fault{Begun: s.from, From: s.from, Until: s.until}
		for _, fault := range s.faults {
			all.Kind, all.Nodes, all.Begun = fault.Kind, append(all.Nodes, fault.Nodes...), min(all.Begun, fault.Begun)
		}
		if replicas := c.seatsAround(all.Begun, all.Until); replicas != nil && all.TakesMajority(replicas) {
			outages = append(outages, all)
		}
	}
	return outages
}

// seatsAround returns the replicas, if they were the same at the last look before a time, at the first after it, and between.
func (c *checker) seatsAround(from, until time.Duration) (replicas []string) {
	seats := c.looks()
	first, _ := slices.BinarySearchFunc(seats, from, func(s Seat, t time.Duration) int { return cmp.Compare(s.End, t) })
	if first == 0 {
		return nil
	}
	replicas = seats[first-1].Replicas
	for _, seat := range seats[first:] {
		if !slices.Equal(seat.Replicas, replicas) {
			return nil
		}
		if seat.Start > until {
			return replicas
		}
	}
	return nil
}

// looks returns the seats, and what the surveys that found the cluster whole saw of the group. A seat is looked for only
// now and then, so two in a row may each show a group that lacks a voter, while it was whole between them.
func (c *checker) looks() []Seat {
	seats := slices.Clone(c.Seats)
	for _, wait := range c.record.Waits {
		if s := wait.Last; wait.Lack == "" && s != nil && s.Groups[c.Name] != nil {
			seats = append(seats, Seat{Start: s.Start, End: s.End, Replicas: slices.Sorted(slices.Values(s.Groups[c.Name]))})
		}
	}
	slices.SortStableFunc(seats, func(a, b Seat) int { return cmp.Compare(a.End, b.End) })
	return seats
}

// countRefusals shows that outages were met by calls.
func (c *checker) countRefusals(outages []Fault) {
	c.verdict.Counts["outages of a group"] += len(outages)
	for _, call := range c.Calls {
		if call.Code == client.Unavailable && slices.ContainsFunc(outages, func(f Fault) bool { return f.From < call.Start && call.End < f.Until }) {
			c.verdict.Counts["refusals without a majority"]++
		}
	}
}

// checkCarriesOn needs all faults. It requires a commit in every ProbeRetryBudget that has none in force, or only one that
// came after as long a calm, and whose dead nodes both the group and its packs can spare.
func (c *checker) checkCarriesOn() {
	var acks []time.Duration
	for _, call := range c.Calls {
		if call.isWrite() && call.Code == CodeOK && c.Writes[call.Write].isCommit() {
			acks = append(acks, call.End)
		}
	}
	slices.Sort(acks)
	wasCalm := false
	for _, s := range stretches(c.record.Faults, c.record.LoadEnded, Fault.span) {
		isLong := s.until-s.from > ProbeRetryBudget
		promised := len(s.faults) == 0 || wasCalm && len(s.faults) == 1 && c.canSpare(s.faults[0])
		if wasCalm = isLong && len(s.faults) == 0; !promised || !isLong {
			continue
		}
		c.verdict.Counts["stretches that had to carry on"]++
		for last := s.from; last+ProbeRetryBudget < s.until; {
			next, _ := slices.BinarySearch(acks, last+1)
			if next == len(acks) || acks[next] > last+ProbeRetryBudget {
				c.breach(carriesOn, fmt.Sprintf("no commit was acknowledged for %v, although all that it needs was running", ProbeRetryBudget), last, s.faults)
				break
			}
			last = acks[next]
		}
	}
}

func (c *checker) canSpare(fault Fault) bool {
	replicas := c.seatsAround(fault.Begun, fault.Begun)
	return fault.Dead && len(fault.Nodes) == 1 && replicas != nil && !fault.TakesMajority(replicas)
}

// checkReceipts requires that a file of new bytes, written and looked at while a node was dead, has no shard on that node.
func (c *checker) checkReceipts(stat *Call) {
	file := stat.Files[0]
	if file.Version == 0 || file.Version > c.Head {
		return
	}
	w := c.authors[file.Version]
	isNew := slices.ContainsFunc(w.Changes, func(change Change) bool {
		return change.Path == file.Path && change.Content != nil && change.Content.Seed >= uniqueSeeds && change.Content.Size >= 100 && !change.appends()
	})
	for _, fault := range c.record.Faults {
		if !isNew || !fault.Dead || c.attempts[w.ID][0].Start < fault.From || fault.Until < stat.End {
			continue
		}
		c.verdict.Counts["layouts made beside a dead node"]++
		for _, block := range stat.Blocks {
			if slices.ContainsFunc(block.Nodes, func(node string) bool { return slices.Contains(fault.Nodes, node) }) {
				c.breach(protected, "a block names a node that cannot have given a receipt", stat, w, fault)
			}
		}
	}
}

// checkWaits judges what a run that was not scripted saw of the whole cluster.
func (c *checker) checkWaits() {
	for _, wait := range c.record.Waits {
		if wait.Lack != "" {
			c.breach(heals, fmt.Sprintf("the cluster was not whole after %v: %s", (wait.End-wait.Start).Round(time.Second), wait.Lack), wait.End, wait.Last)
			continue
		}
		c.count("waits that ended whole")
		c.verdict.Counts["longest wait to be whole, ms"] = max(c.verdict.Counts["longest wait to be whole, ms"], int((wait.End - wait.Start).Milliseconds()))
	}
	if c.record.CutShort {
		c.verdict.Lacks = append(c.verdict.Lacks, "the waits for protection and collection were cut short")
	}
	work := c.record.Work
	if work[MetricMismatches] > 0 {
		c.breach(replicasAgree, "replicas had different digests", c.record.LoadEnded, work)
	}
	c.add(ShardsRepaired, int(work[MetricRepaired]))
	// A node that loses power takes along what it has counted since it was last asked.
	seenRecoded := 0
	for _, h := range c.record.Namespaces {
		seenRecoded += h.bytesSeenRecoded()
	}
	c.add(KiBRecoded, max(int(work[MetricRecoded]), seenRecoded)>>10)
	c.add(KiBMerged, int(work[metricMerged])>>10)
	c.add(KiBCollected, int(work[metricCollected])>>10)
	c.add("work: replicas promoted", int(work[MetricPromoted]))
	c.add("work: digests agreed", int(work[MetricAgreements]))
	for _, h := range c.record.Namespaces {
		for i := 1; i < len(h.Seats); i++ {
			if h.Seats[i].Leader != h.Seats[i-1].Leader {
				c.count("changes of leader seen")
			}
		}
	}
}
