package replicas

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// cutZone has all of a zone's nodes be away, or back and not yet steady.
func (p *paper) cutZone(zone string, cut bool) (nodes []uint32) {
	for _, node := range p.m().Nodes() {
		if node.Zone == zone {
			p.mark(node.Id, cut, cut)
			p.facts.steady[node.Id], nodes = false, append(nodes, node.Id)
		}
	}
	return nodes
}

func (p *paper) replaced(ids []uint64, before map[uint64][]uint64) (groups int) {
	for _, id := range ids {
		if slices.ContainsFunc(p.m().ReplicaSet(id).Replicas, func(r *clusterpb.Replica) bool {
			return r.Stage != cluster.Learner && !slices.Contains(before[id], r.Id)
		}) {
			groups++
		}
	}
	return groups
}

func TestAZoneThatReturnsMovesOnlyTheReplicasThatWereReplaced(t *testing.T) {
	for _, rounds := range []int{2, 6, 14, 40} {
		p, ids := newHomes(t, strings.Repeat("abcd", 9), 240)
		before := map[uint64][]uint64{}
		for _, id := range ids {
			before[id] = p.m().NamespaceByID(id).Replicas
		}
		p.cutZone("d", true)
		for range rounds {
			p.round()
		}
		replaced := p.replaced(ids, before)
		p.moves = 0
		for _, node := range slices.Backward(p.cutZone("d", false)) {
			p.round()
			p.facts.steady[node] = true
		}
		p.settle()
		const rootMoves = 2
		if _, homes := p.census(); len(homes) != 36 || p.moves > replaced+rootMoves {
			t.Errorf("%d replicas were replaced in %d rounds, and then %d moved; the homes are %v", replaced, rounds, p.moves, p.m().Homes())
		}
	}
}

// timeMoves plays a round each second until nothing is left to do. It returns the most learners that a home had at once,
// and the share of the time in which it had any.
func (p *paper) timeMoves(r rests, home uint32) (most int, share float64) {
	filling, seconds := 0, 0
	for busy := true; busy || len(p.facts.occupied) > 0; seconds++ {
		r.see(p.m())
		p.facts.occupied = r.occupied()
		busy = p.round()
		learners := 0
		for _, replicaSet := range p.m().ReplicaSets {
			if replicaSet.Home == home && slices.ContainsFunc(replicaSet.Replicas, isLearner) {
				learners++
			}
		}
		most, filling = max(most, learners), filling+min(learners, 1)
		time.Sleep(time.Second)
	}
	return most, float64(filling) / float64(seconds)
}

func TestAHotHomeRegainsItsVotersAtFullSpeedAndItsOwnNodeInTurnsWithRests(t *testing.T) {
	for _, c := range []struct {
		rate      float64
		mostBack  int
		mostShare float64
	}{{rate: 1, mostBack: maxGentle, mostShare: 1}, {rate: 200, mostBack: 1, mostShare: 0.3}} {
		synctest.Test(t, func(t *testing.T) {
			p, ids := newHomes(t, strings.Repeat("abcd", 3), 80)
			rates, r := map[uint64]float64{}, newRests()
			for _, id := range ids {
				rates[id] = c.rate
			}
			p.bear(rates)
			home := p.homeOf(ids[0])
			p.mark(home.Nodes[1], true, true)
			if most, _ := p.timeMoves(r, home.Id); most != maxArriving {
				t.Errorf("at %v a second, %d replicas were replaced at once", c.rate, most)
			}
			p.mark(home.Nodes[1], false, false)
			most, share := p.timeMoves(r, p.homeWith(home.Nodes[1]))
			if _, homes := p.census(); len(homes) != 12 || most != c.mostBack || share > c.mostShare {
				t.Errorf("at %v a second, %d replicas came back at once, for %.2f of the time, and %d nodes have a home", c.rate, most, share, len(homes))
			}
		})
	}
}

// homeWith returns the home that a node is about to be given.
func (p *paper) homeWith(node uint32) uint32 {
	homes := plan(p.m(), p.facts).Homes
	return homes[slices.IndexFunc(homes, func(home *clusterpb.Home) bool { return slices.Contains(home.Nodes, node) })].Id
}

func TestMovesForTheLoadWaitForNoRest(t *testing.T) {
	p, ids := newHomes(t, strings.Repeat("abcd", 3), 16)
	p.facts.occupied = map[uint32]bool{1: true, 2: true, 3: true, 4: true}
	p.bear(map[uint64]float64{ids[0]: 10_000, ids[4]: 1500, ids[1]: 1500, ids[2]: 1500, ids[3]: 1500})
	if p.census(); p.homeOf(ids[4]) == p.homeOf(ids[0]) {
		t.Error("the hot namespace's neighbour has stayed")
	}
}

func TestAMoveThatNeverEndsHoldsTheOthersUpOnlyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, ids := newHomes(t, "abcd", 1)
		p.bear(map[uint64]float64{ids[0]: 10_000})
		home, r := p.homeOf(ids[0]), newRests()
		p.mark(home.Nodes[1], true, true)
		p.decide()
		r.see(p.m())
		time.Sleep(longestMove - 1)
		held := r.occupied()[home.Id]
		if time.Sleep(time.Nanosecond); !held || r.occupied()[home.Id] {
			t.Errorf("the home was not held for just %v", longestMove)
		}
	})
}
