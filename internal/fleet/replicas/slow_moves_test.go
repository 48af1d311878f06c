package replicas

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
)

// No learner is filled, as under a load that leaves it no time.
func TestSlowReplacementsDoNotPileUpOnOneNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const downAfter = time.Second
		p, c := newPaper(t, "abcd"), newClocks(downAfter, downAfter)
		p.settle()
		p.found(40, 3, on(1, 2, 3))
		p.mark(1, true, true)
		for range 4 * slowDowns {
			c.see(p.m())
			p.facts.slowEpoch = c.facts().slowEpoch
			p.decide()
			time.Sleep(downAfter)
		}
		arriving := 0
		for group, replicaSet := range p.m().ReplicaSets {
			if group != cluster.RootGroup && slices.ContainsFunc(replicaSet.Replicas, isLearner) {
				arriving++
			}
		}
		knownbug.Expect(t, "replacements-pile-up", arriving > maxArriving,
			fmt.Sprintf("%d replicas are on their way to the one spare node, whose limit is %d", arriving, maxArriving))
	})
}
