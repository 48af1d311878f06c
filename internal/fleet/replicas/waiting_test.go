package replicas

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// downFor has a node be down, as the clocks would say after so long with the default settings.
func (p *paper) downFor(node uint32, lasted time.Duration) {
	p.mark(node, true, lasted >= time.Minute)
	p.facts.steady[node], p.facts.awaitedAbove = false, map[uint32]uint64{}
	if bytes, some := awaitedAbove(lasted, time.Minute); some {
		p.facts.awaitedAbove[node] = bytes
	}
	p.settle()
}

func TestTheLargerAReplicaTheLongerItIsWaitedForUpToTenMinutes(t *testing.T) {
	p, ids := newHomes(t, "abcd", 3)
	small, middling, huge := ids[0], ids[1], ids[2]
	p.facts.sizes = map[uint64]uint64{middling: 7 << 20, huge: 1 << 40}
	node := p.nodes(huge)[0]
	for _, at := range []struct {
		minutes time.Duration
		left    []uint64
	}{{0, ids}, {1, []uint64{middling, huge}}, {3, []uint64{middling, huge}}, {4, []uint64{huge}}, {9, []uint64{huge}}, {10, nil}} {
		p.downFor(node, at.minutes*time.Minute)
		for _, id := range []uint64{small, middling, huge} {
			if stays := slices.Contains(p.nodes(id), node); stays != slices.Contains(at.left, id) {
				t.Errorf("after %d minutes, a replica of %d bytes stays: %v", at.minutes, p.facts.sizes[id], stays)
			}
		}
	}
}

func TestALargeReplicaThatWasWaitedForStaysWhereItIsOnceItsNodeIsBack(t *testing.T) {
	p, ids := newHomes(t, strings.Repeat("abcd", 2), 8)
	p.facts.sizes = map[uint64]uint64{ids[0]: 100 << 20}
	before := p.m().NamespaceByID(ids[0]).ReplicaSet.Generation
	node := p.nodes(ids[0])[0]
	p.downFor(node, 5*time.Minute)
	p.mark(node, false, false)
	p.settle()
	p.facts.steady[node] = true
	p.settle()
	p.census()
	if after := p.m().NamespaceByID(ids[0]).ReplicaSet.Generation; after != before {
		t.Errorf("it was copied %d times", after-before)
	}
}

func TestNoReplicaIsWaitedForWhileItsGroupHasAnotherLoss(t *testing.T) {
	p := newPaper(t, "abcdefg")
	p.settle()
	id := p.found(1, 5, on(1, 2, 3, 4, 5))
	p.settle()
	p.facts.sizes = map[uint64]uint64{id: 1 << 40}
	nodes := p.nodes(id)
	p.mark(nodes[1], true, false)
	p.downFor(nodes[0], 2*time.Minute)
	if slices.Contains(p.nodes(id), nodes[0]) {
		t.Error("the group goes on with no replica to spare")
	}
}

func TestAnOperatorWhoAsksForUnderAMinuteHasNoReplicaWaitedFor(t *testing.T) {
	if _, some := awaitedAbove(6*time.Second, 5*time.Second); some {
		t.Error("some are")
	}
}

func TestLargeNamespacesAreSpreadOverTheHomesAndABusyOneStays(t *testing.T) {
	p, ids := newHomes(t, strings.Repeat("abc", 3), 30)
	heavy := p.homeOf(ids[0]).Id
	p.facts.sizes = map[uint64]uint64{}
	for _, id := range ids {
		if p.homeOf(id).Id == heavy && len(p.facts.sizes) < 6 {
			p.facts.sizes[id] = 10 << 30
		}
	}
	p.facts.loads = map[uint64]load{ids[0]: {peak: 2 * busyRate, mean: 2 * busyRate}}
	p.settle()
	large := map[uint32]int{}
	for id := range p.facts.sizes {
		large[p.homeOf(id).Id]++
	}
	counts, _ := p.census()
	for home, count := range counts {
		if large[home] != 2 || count < 9 || count > 11 {
			t.Errorf("home %d has %d namespaces, of which %d are large", home, count, large[home])
		}
	}
	if p.homeOf(ids[0]).Id != heavy {
		t.Error("the busy one was moved")
	}
}

func TestTheLearnerOfALargeGroupOutlastsItsNodesRestart(t *testing.T) {
	for bytes, stays := range map[uint64]bool{largeBytes: true, largeBytes - 1: false} {
		p, ids := newHomes(t, "abcde", 1)
		p.facts.sizes = map[uint64]uint64{ids[0]: bytes}
		p.alter(p.nodes(ids[0])[2], func(n *clusterpb.Node) { n.Draining = true })
		learner := func() *clusterpb.Replica {
			replicas := p.m().ReplicaSet(ids[0]).Replicas
			if at := slices.IndexFunc(replicas, isLearner); at >= 0 {
				return replicas[at]
			}
			return nil
		}
		for learner() == nil {
			p.decide()
		}
		first := learner().Id
		node := consensus.ReplicaID(first).Peer().Node
		p.mark(node, true, false)
		p.decide()
		if stayed := learner().GetId() == first; stayed != stays {
			t.Errorf("with %d bytes the learner has stayed: %v", bytes, stayed)
		}
		p.mark(node, true, true)
		p.decide()
		if learner().GetId() == first {
			t.Errorf("with %d bytes it stays on a node that is away", bytes)
		}
	}
}
