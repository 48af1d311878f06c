package rollback

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// layouts returns each way to put so many nodes in three zones, where three nodes outlast any zone. With fewer no set can hold a commit.
func layouts(count int) []string {
	all := []string{""}
	for range count {
		var longer []string
		for _, zones := range all {
			longer = append(longer, zones+"a", zones+"b", zones+"c")
		}
		all = longer
	}
	return slices.DeleteFunc(all, func(zones string) bool {
		return strings.ContainsFunc(zones, func(zone rune) bool { return count-strings.Count(zones, string(zone)) < 3 })
	})
}

// The replica moves from node 1 to node 4. Any set that is named on the way may be in force when the zone is lost.
func TestNoLostZoneLeavesAGroupTooFewNotariesDuringOrAfterAMove(t *testing.T) {
	for _, zones := range slices.Concat(layouts(5), layouts(6), layouts(7)) {
		for _, draining := range []bool{false, true} {
			pool := poolOf(zones, func(n *clusterpb.Node) { n.Draining = draining && n.Id == 1 })
			var named quorum.Notaries
			for _, step := range [][]transport.Peer{nodes(1, 2, 3), nodes(1, 2, 3, 4), nodes(2, 3, 4)} {
				if set, due := pool.better(step, named); due {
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
