package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// HealBound is how long a cluster under load may take to be whole again. Repair may lag, but no timer in these runs is over 10 s.
const HealBound = 90 * time.Second

// checkHealing judges the surveys, and what the namespaces' calls show of layouts.
func (c *checker) checkHealing() {
	slices.SortFunc(c.record.Surveys, func(a, b *Survey) int { return cmp.Compare(a.Start, b.Start) })
	before := &Survey{}
	for i, fault := range c.record.Faults {
		if fault.Beyond {
			continue
		}
		healed := c.checkHealed(i)
		if healed != nil {
			c.countWork(before, healed)
			c.checkEmptied(fault.Harm, cmp.Or(fault.Harm.Drained, healed.End))
			before = healed
		}
		if fault.Harm.Waits {
			c.checkWait(fault)
		}
	}
	for _, survey := range c.record.Surveys {
		c.checkStatus(survey)
	}
	for _, history := range c.record.Namespaces {
		c.checkLayouts(history)
		c.checkRecoded(history)
	}
	c.checkShares()
}

// checkHealed returns the first survey that found the cluster whole after a fault, which must come before the next one.
func (c *checker) checkHealed(i int) *Survey {
	fault, what := c.record.Faults[i], "no survey was taken"
	for _, survey := range c.record.Surveys {
		late := survey.Start > fault.Harm.Ended+HealBound || i+1 < len(c.record.Faults) && survey.End > c.record.Faults[i+1].Begun
		if survey.Start < fault.Harm.Ended || late {
			continue
		}
		// A survey that only watched has no audits, and tells least.
		if lack := c.record.Unhealed(survey, fault.Harm); lack == "" {
			c.count("faults healed")
			return survey
		} else if survey.Metrics != nil || survey.Failure != "" {
			what = lack
		}
	}
	c.breach(heals, "the cluster was not whole again in time: "+what, fault)
	return nil
}

func (c *checker) countWork(before, healed *Survey) {
	c.add("shards repaired", healed.rise(MetricRepaired, before))
	c.add("replicas promoted", healed.rise(MetricPromoted, before))
	c.add("digests agreed", healed.rise(MetricAgreements, before))
	c.add("faults with repair", min(1, healed.rise(MetricRepaired, before)))
	c.add("faults with re-coding", min(1, healed.rise(MetricRecoded, before)))
}

// checkEmptied requires that no row names a node again, once it is drained or its loss is mended.
func (c *checker) checkEmptied(harm *Harm, since time.Duration) {
	isGone := func(node string) bool { return slices.Contains(harm.Gone, node) }
	for _, survey := range c.record.Surveys {
		for _, layout := range survey.Layouts {
			if survey.Start > since && slices.ContainsFunc(layout.Shards, func(h Holder) bool { return isGone(h.Node) }) {
				c.breach(emptied, "a layout names a node that was said to hold nothing", layout, harm)
			}
		}
	}
	for _, history := range c.record.Namespaces {
		for _, call := range history.Calls {
			for _, block := range call.Blocks {
				// A replica that lags may answer for a version, with the layout of its time.
				if call.Start > since && call.isFreshRead() && slices.ContainsFunc(block.Nodes, isGone) {
					c.breach(emptied, "a block of "+history.Name+" lies on a node that was said to hold nothing", call, harm)
				}
			}
		}
	}
}

func (c *checker) checkWait(fault Fault) {
	awaited := fault.Awaited
	if awaited == "" {
		awaited = fault.Harm.Gone[0]
	}
	for _, survey := range c.record.Surveys {
		if fault.From < survey.Start && survey.End <= fault.Until && survey.NamesWaitFor(awaited) {
			c.count("waits named")
			return
		}
	}
	c.breach(namesTheWait, "a group waited for a voter, and status did not say for which", fault)
}

// checkStatus requires that a status which knows a disk to be gone does not call the packs whole while rows still name that disk.
func (c *checker) checkStatus(s *Survey) {
	if s.Sum(MetricMismatches) > 0 {
		c.breach(replicasAgree, "replicas had different digests", s.Metrics)
	}
	warns := s.Status.PacksDegraded+s.Status.PacksLost > 0
	for _, problem := range s.Status.Problems {
		if warns = warns || strings.HasPrefix(problem.Code, "PACKS_"); problem.Code == "REPLICAS_DIFFER" {
			c.breach(replicasAgree, "status says that replicas differ", problem)
		}
	}
	// Layouts are read after the status, so one may name a disk that has joined or come back since.
	gone := func(h Holder) bool {
		node := s.Node(h.Node)
		return node.Incarnation > h.Disk || node.Incarnation == h.Disk && node.WrittenOff && !c.placedOnItsReturn(s, h)
	}
	for _, layout := range s.Layouts {
		if !slices.ContainsFunc(layout.Shards, gone) {
			continue
		}
		if c.count("layouts seen degraded"); !warns {
			c.breach(honestStatus, fmt.Sprintf("at %v status knew that a disk was gone, and called all packs whole while one named it", s.Start), layout, s.Status)
			return
		}
	}
}

// placedOnItsReturn reports whether no survey before s had the shard, and the next status has its node back.
func (c *checker) placedOnItsReturn(s *Survey, h Holder) bool {
	var next *Survey
	for _, other := range c.record.Surveys {
		if other.End < s.Start && slices.ContainsFunc(other.Layouts, func(l Layout) bool { return slices.Contains(l.Shards, h) }) {
			return false
		}
		if other.Start > s.Start && len(other.Status.Nodes) > 0 && (next == nil || other.Start < next.Start) {
			next = other
		}
	}
	return next != nil && next.Node(h.Node).Up
}

// checkLayouts follows each keepsake through repair and re-coding.
func (c *checker) checkLayouts(h *History) {
	striped, copied := map[string]time.Duration{}, map[string]bool{}
	for _, survey := range c.record.Surveys {
		for _, layout := range survey.Layouts {
			if layout.Namespace != h.Name {
				continue
			}
			block := Block{Protection: map[int]string{3: "3x", 9: "6+3"}[len(layout.Shards)]}
			for _, shard := range layout.Shards {
				block.Nodes = append(block.Nodes, shard.Node)
			}
			if what := c.record.weakness(h, block, false); what != "" {
				c.breach(protected, what, layout)
			}
			c.count("layouts")
			switch since := striped[layout.Path]; {
			case block.Protection == "3x" && since != 0 && since < survey.Start:
				c.breach(neverWeaker, "a stripe became copies, although no one wrote it again", layout)
			case block.Protection == "3x":
				copied[layout.Path] = true
			case since == 0:
				if striped[layout.Path] = survey.End; copied[layout.Path] {
					c.count("keepsakes seen re-coded")
				}
			}
		}
	}
}

// StillCopies reports whether a namespace that keeps all its small files as `auto` takes more than 1.6 times their size.
func (h *History) StillCopies(usage *Usage) bool {
	return h.Protection == "auto" && !h.expires() && 10*usage.RawBytes > 16*usage.StoredBytes
}

// bytesSeenRecoded adds up the blocks that one stat showed as copies, and a later stat of the same file as a stripe. Where no write
// asks for a protection of its own, only re-coding does that. Each size counts once, since files may share a block.
func (h *History) bytesSeenRecoded() (bytes int) {
	if h.Protection != "auto" || slices.ContainsFunc(h.Writes, func(w *Write) bool { return w != nil && w.Protection != "" }) {
		return 0
	}
	type place struct {
		file  File
		block int
	}
	copiesAt, counted := map[place]time.Duration{}, map[int64]bool{}
	for _, call := range h.Calls {
		for i, block := range call.Blocks {
			// A transaction's files have no version yet, and so can change.
			if len(call.Files) != 1 || call.Files[0].Version == 0 {
				continue
			}
			at := place{call.Files[0], i}
			since, seen := copiesAt[at]
			switch {
			case !seen && strings.HasSuffix(block.Protection, "x"):
				copiesAt[at] = call.End
			case seen && since < call.Start && strings.Contains(block.Protection, "+") && !counted[block.Size]:
				bytes, counted[block.Size] = bytes+int(block.Size), true
			}
		}
	}
	return bytes
}

func (c *checker) checkRecoded(h *History) {
	for _, call := range h.Calls {
		if call.Usage == nil || !call.Usage.AtRest {
			continue
		}
		if c.add("raw bytes for 1000 stored in "+h.Name, int(1000*call.Usage.RawBytes/max(1, call.Usage.StoredBytes))); h.StillCopies(call.Usage) {
			c.breach(recoded, "at rest, "+h.Name+" takes more than 1.6 times its size", call)
		}
	}
}

// checkShares requires that the final versions have shards on each node that joined and stayed.
func (c *checker) checkShares() {
	holds := map[string]bool{}
	for _, history := range c.record.Namespaces {
		for _, call := range history.Calls {
			for _, block := range call.Blocks {
				for _, node := range block.Nodes {
					holds[node] = holds[node] || call.Final
				}
			}
		}
	}
	for _, node := range c.record.Joined {
		if c.count("nodes joined"); !holds[node] && !slices.Contains(c.record.gone(never), node) {
			c.breach(takesShare, node+" joined, and holds no shard")
		}
	}
}
