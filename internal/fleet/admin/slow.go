package admin

import (
	"fmt"
	"strings"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
)

// lastingSeconds tell a node that needs an operator from one that has had a bad moment. The list of nodes shows both.
const lastingSeconds = 10

func (r report) addSlow(reports nodeReports) {
	var slow []string
	for _, said := range reports {
		slowness := cluster.SlownessOf(r.m.Node(said.node.Id))
		if roles := slowness.Roles(said.node); len(roles) > 0 && said.GetSlowSeconds() >= lastingSeconds {
			slow = append(slow, fmt.Sprintf("%s (%s; its %v)", said.node.Name, strings.Join(roles, ", "), slowness))
		}
	}
	r.addIfAny(healthWarn, "NODE_SLOW", "nodes are far slower than their peers, so work goes round them", slow)
}
