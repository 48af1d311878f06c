package rollback

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// The replica moves from node 1 to node 4. Any set that is named on the way may be in force when the zone is lost.
func TestNoLostZoneLeavesAGroupTooFewNotariesDuringOrAfterAMove(t *testing.T) {
	ids := consensus.PlainNotaries
	for _, zones := range slices.Concat(layouts(5), layouts(6), layouts(7)) {
		for _, draining := range []bool{false, true} {
			pool := poolAt(level.Two, zones, func(n *clusterpb.Node) { n.Draining = draining && n.Id == 1 })
			var named consensus.Notaries
			for _, step := range [][2][]transport.Peer{{nodes(1, 2, 3)}, {nodes(1, 2, 3), nodes(4)}, {nodes(1, 2, 3, 4)}, {nodes(2, 3, 4)}} {
				if set, due := pool.betterFor(consensus.Status{Voters: ids(step[0]), Learners: ids(step[1]), Notaries: named}); due {
					named = set
				}
				for _, lost := range []byte("abc") {
					if !named.Strict() || !named.CanNote(func(peer transport.Peer) bool { return zones[peer.Node-1] != lost }) {
						t.Fatalf("%s, draining %v: zone %c stops %v with the notaries %v", zones, draining, lost, step, named)
					}
				}
			}
		}
	}
}
