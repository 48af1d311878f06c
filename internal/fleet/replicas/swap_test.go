package replicas

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestNoZonesLossStopsAGroupAtAnyStepOfADrain(t *testing.T) {
	for drained := uint32(1); drained <= 5; drained++ {
		for _, zone := range [][]uint32{{1, 4, 7}, {7, 4, 1}, {4, 1, 7}, {2, 5, 8}, {8, 5, 2}, {3, 6, 9}, {9, 6, 3}} {
			for rounds := range 12 {
				loseZoneDuringDrain(t, drained, zone, rounds, false)
				loseZoneDuringDrain(t, drained, zone, rounds, true)
			}
		}
	}
}

// With oneByOne the root plans after each node's mark.
func loseZoneDuringDrain(t *testing.T, drained uint32, zone []uint32, rounds int, oneByOne bool) {
	p := newPaper(t, "abcabcabc")
	p.found(1, 3, on(1, 2, 3))
	p.found(1, 5, on(1, 2, 3, 4, 5))
	p.settle()
	p.alter(drained, func(n *clusterpb.Node) { n.Draining = true })
	for range rounds {
		p.round()
	}
	for _, node := range zone {
		if p.mark(node, true, false); oneByOne {
			p.decide()
		}
	}
	p.settle()
	for group, r := range p.rafts {
		live := p.running(group, r.voters)
		if !r.decides(live) || 2*len(live) <= len(p.m().Leaders(group)) {
			t.Fatalf("%v were lost after %d rounds of the drain of %d, and left %+v, listed as %v", zone, rounds, drained, r, p.m().ReplicaSet(group))
		}
	}
}

func TestNoZonesLossStopsARootThatGrowsToFive(t *testing.T) {
	p := newPaper(t, "abc")
	p.settle()
	p.join("a", "")
	p.join("b", "")
	stops := false
	for r := p.rafts[cluster.RootGroup]; p.round(); {
		for _, zone := range []string{"a", "b", "c"} {
			inZone := func(id consensus.ReplicaID) bool { return p.m().Node(id.Peer().Node).Zone == zone }
			stops = stops || !r.decides(slices.DeleteFunc(slices.Clone(r.voters), inZone))
		}
	}
	knownbug.Expect(t, "zone-lost-while-the-root-resizes", stops, "on its way from three voters to five, the root has two of four in one zone")
}
