package replicas

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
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
		if arriving == 0 || arriving > maxArriving {
			t.Errorf("%d replicas are on their way to the one spare node, whose limit is %d", arriving, maxArriving)
		}
	})
}

// Their voters are up by the map, but elect nobody.
func TestLearnersOfGroupsWithoutALeaderMakeWayForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, u := newPaper(t, "abcd"), newReconciler(&Manager{Config: Config{DownAfter: time.Second}})
		p.settle()
		p.found(3*maxArriving, 3, on(1, 2, 3))
		p.mark(1, true, true)
		served := map[uint64]bool{}
		for range 4 {
			p.decide()
			var removals []*clusterpb.ReplicaChange
			for id, replicaSet := range p.m().ReplicaSets {
				i := slices.IndexFunc(replicaSet.Replicas, isLearner)
				if i < 0 || id == cluster.RootGroup {
					continue
				}
				learner := replicaSet.Replicas[i]
				c := &charge{group: id, id: consensus.ReplicaID(learner.Id)}
				early := u.checkReplica(learner, c, consensus.Status{Self: c.id})
				time.Sleep((unledDowns + 1) * time.Second)
				late := u.checkReplica(learner, c, consensus.Status{Self: c.id})
				if filled := u.checkReplica(learner, c, consensus.Status{Self: c.id, Applied: 1}); early.action != rest || filled.action != rest || late.action != report {
					t.Fatalf("its steps are %v at first, %v later, and %v once it has entries", early, late, filled)
				}
				served[id], removals = true, append(removals, (&group{ReplicaSet: replicaSet, id: id}).change(late.act, learner.Id))
			}
			p.apply(removals...)
		}
		if len(served) != 3*maxArriving {
			t.Errorf("%d groups have had a turn", len(served))
		}
	})
}
