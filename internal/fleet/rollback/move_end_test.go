package rollback

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// The replica moves from node 1 to node 4. The zone is lost before the naming that follows the removal of node 1.
func TestNoLostZoneStopsAGroupWhoseMoveHasJustEnded(t *testing.T) {
	ids := consensus.PlainNotaries
	var stopped []string
	for _, zones := range slices.Concat(layouts(5), layouts(6), layouts(7)) {
		pool := poolOf(zones, func(*clusterpb.Node) {})
		named, _ := pool.better(nodes(1, 2, 3), nil)
		rename := func(voters, learners []transport.Peer) {
			if set, due := pool.betterFor(consensus.Status{Voters: ids(voters), Learners: ids(learners), Notaries: named}); due {
				named = set
			}
		}
		rename(nodes(1, 2, 3), nodes(4))
		rename(nodes(1, 2, 3, 4), nil)
		fault := stoppedBy(zones, nodes(2, 3, 4), named)
		if rename(nodes(2, 3, 4), nil); strings.HasPrefix(fault, "the loss of zone") && stoppedBy(zones, nodes(2, 3, 4), named) == "" {
			stopped = append(stopped, zones)
		}
	}
	knownbug.Expect(t, "zone-lost-after-a-move", len(stopped) > 0,
		fmt.Sprintf("until the next naming, one zone's loss stops a group with its majority in %d layouts, such as %v", len(stopped), stopped[:min(3, len(stopped))]))
}
