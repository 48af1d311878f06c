package load

import (
	"fmt"
	"slices"

	"github.com/tidewater-imaging/varve/lab/workload"
)

// notes says where the run differs from what the workload asks for, or measures less than it should.
func (r *run) notes() []string {
	var notes []string
	if !r.abilities.Expires {
		notes = append(notes, `the target has no upkeep to keep pace, so "holds" rests on latency and on right answers alone`)
	}
	groups := r.workload.Groups
	for _, g := range groups {
		if g.Abandon > 0 && !r.abilities.Transactions {
			notes = append(notes, fmt.Sprintf("group %s: its share of abandoned publishes is skipped, since that needs transactions", g.Name))
		}
		if g.Op == workload.Diff && !r.abilities.Diffs {
			notes = append(notes, fmt.Sprintf("group %s is skipped, since the target has no diff", g.Name))
		}
		if g.Burst != nil && g.Rate == 0 {
			notes = append(notes, fmt.Sprintf("group %s: a closed loop has no rate for its burst to multiply", g.Name))
		}
	}
	if slices.ContainsFunc(groups, func(g workload.Group) bool { return g.Path.Depth != groups[0].Path.Depth }) {
		notes = append(notes, "the groups ask for different depths; since paths are common to all, the greatest was used")
	}
	if !r.hasJudgedGroup() {
		notes = append(notes, `no group publishes under 256 KiB, so "holds" says nothing about latency`)
	}
	if r.Parts > 1 {
		notes = append(notes, "each part reads the figures of some of the servers, and merging adds them up")
	}
	return append(notes, r.abilities.Notes...)
}
