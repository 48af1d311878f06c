package faults

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/check"
)

const (
	// maxExtensions bounds what a run adds to its schedule. If that is not enough, it ends inconclusive.
	maxExtensions = 3
	// calmDownAfters is how long the load has a whole cluster before each added round, in units of DownAfter.
	calmDownAfters = 5
	// floorMargin is how many times its floors the versions must reach. Only they can be counted before the read-back,
	// so they stand in for all that comes with them: reads, conflicts, re-coding and collection.
	floorMargin = 3
)

// extend goes on with a run that has done too little, as when a group has waited under rule 8 from the first round until
// the operator came. It begins and ends on a whole cluster. The floors go on rising with the length of the run.
func (n *nemesis) extend(p *plan, config Config) {
	for range maxExtensions {
		var counts map[string]int
		var behind map[string][]string
		floors := func() check.Floors {
			return config.floorsOf(&check.Record{Load: config.Load, LoadEnded: n.watch.Now()})
		}
		n.await("the heads of the namespaces", func() (err error) {
			counts, behind, err = n.countVersions(floors()[check.FewestVersions])
			return err
		})
		var waited []string
		n.locked(func() { waited = n.waited })
		lack := reasonToGoOn(counts, floors(), func(what string) bool { return excuses(waited, what, behind[what]) })
		if lack == "" || n.ctx.Err() != nil {
			return
		}
		n.say(operator, "the run goes on, since it has %s", lack)
		n.locked(func() { n.result.Extensions++ })
		if n.sleep(calmDownAfters * n.DownAfter) {
			n.round(p, true)
			n.heal()
		}
	}
}

// reasonToGoOn names a count of versions that is not yet well over its floor, or returns "". Only a wait that rule 8 calls
// for excuses one that is under the floor itself. Otherwise a bug may have starved a namespace, and more time would hide that.
func reasonToGoOn(counts map[string]int, floors check.Floors, waited func(what string) bool) (lack string) {
	for _, what := range []string{check.FewestVersions, versions, check.Expiring + versions} {
		if counts[what] < floors[what] && !waited(what) {
			return ""
		}
		if counts[what] < floorMargin*floors[what] && lack == "" {
			lack = fmt.Sprintf("%s: %d, with a floor of %d", what, counts[what], floors[what])
		}
	}
	return lack
}

// excuses reports whether some groups' waits explain a count that is under its floor. A sum needs one of its namespaces to have waited,
// and the fewest versions all that have too few.
func excuses(waited []string, what string, namespaces []string) bool {
	others := without(namespaces, waited...)
	return slices.Contains(waited, root) || len(others) == 0 || what != check.FewestVersions && len(others) < len(namespaces)
}

// versions is the name of that count in a verdict.
const versions = "versions"

// countVersions gives what a verdict would count if the load ended now, and the namespaces behind each count.
func (n *nemesis) countVersions(fewest int) (counts map[string]int, behind map[string][]string, err error) {
	counts, behind = map[string]int{check.FewestVersions: math.MaxInt}, map[string][]string{}
	return counts, behind, n.ask(n.Timeout/3, func(ctx context.Context, c *client.Client) error {
		for _, rec := range n.watch.Recorders() {
			ns, err := c.GetNamespace(ctx, rec.Name)
			if err != nil {
				return err
			}
			what := versions
			if rec.KeepVersions != 0 {
				what = check.Expiring + versions
			}
			counts[what], behind[what] = counts[what]+int(ns.Head), append(behind[what], rec.Name)
			if int(ns.Head) < fewest {
				behind[check.FewestVersions] = append(behind[check.FewestVersions], rec.Name)
			}
			counts[check.FewestVersions] = min(counts[check.FewestVersions], int(ns.Head))
		}
		return nil
	})
}
