package faults

import (
	"context"
	"fmt"
	"math"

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
		n.await("the heads of the namespaces", func() (err error) {
			counts, err = n.countVersions()
			return err
		})
		var waited bool
		n.locked(func() { waited = n.waitedForTheAbsent || total(n.result.Waits) > n.result.Waits[waitUnexplained] })
		lack := reasonToGoOn(counts, config.floorsOf(&check.Record{Load: config.Load, LoadEnded: n.watch.Now()}), waited)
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
func reasonToGoOn(counts map[string]int, floors check.Floors, waited bool) (lack string) {
	for _, what := range []string{check.FewestVersions, versions, check.Expiring + versions} {
		if counts[what] < floors[what] && !waited {
			return ""
		}
		if counts[what] < floorMargin*floors[what] && lack == "" {
			lack = fmt.Sprintf("%s: %d, with a floor of %d", what, counts[what], floors[what])
		}
	}
	return lack
}

// versions is the name of that count in a verdict.
const versions = "versions"

// countVersions gives what a verdict would count if the load ended now.
func (n *nemesis) countVersions() (map[string]int, error) {
	counts := map[string]int{check.FewestVersions: math.MaxInt}
	return counts, n.ask(n.Patience/3, func(ctx context.Context, c *client.Client) error {
		for _, rec := range n.watch.Recorders() {
			ns, err := c.GetNamespace(ctx, rec.Name)
			if err != nil {
				return err
			}
			what := versions
			if rec.KeepVersions != 0 {
				what = check.Expiring + versions
			}
			counts[what] += int(ns.Head)
			counts[check.FewestVersions] = min(counts[check.FewestVersions], int(ns.Head))
		}
		return nil
	})
}
