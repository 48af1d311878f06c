package admin

import (
	"fmt"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
)

// handOverSeconds are ample for a slow node to hand its groups over.
const handOverSeconds = 10

// addSlow warns of the slow nodes that work cannot go round. The rest do no harm, as a hard disk among flash does none, and only the list of nodes shows them.
func (r report) addSlow(reports nodeReports) {
	var slow []string
	for _, said := range reports {
		slowness := cluster.SlownessOf(r.m.Node(said.node.Id))
		if slowness.AsLeader() && len(said.GetLeading()) > 0 && said.GetSlowSeconds() >= handOverSeconds {
			slow = append(slow, fmt.Sprintf("%s (its %v)", said.node.Name, slowness))
		}
	}
	r.addIfAny(healthWarn, "LEADER_SLOW", "nodes are far slower than their peers, and no other voter can take their groups over", slow)
}
