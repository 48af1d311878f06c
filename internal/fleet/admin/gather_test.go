package admin

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/transport/transporttest"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

func TestALargeClustersReportsComeByWayOfWatchersAndASilentOneHidesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 200
		mesh, whole := transporttest.InMemory(t, count), &clusterpb.Delta{}
		for id := uint32(1); id <= count; id++ {
			whole.Nodes = append(whole.Nodes, &clusterpb.Node{Id: id, Incarnation: 1, Name: fmt.Sprint(id), Zone: fmt.Sprint(id % 4), Down: id%20 == 0})
			serveReports(mesh.Net(id), func() *fleetpb.Report { return &fleetpb.Report{Build: fmt.Sprint(id)} })
		}
		m, f := cluster.NewMap(whole), &Fleet{net: mesh.Net(1)}
		ask := func(within time.Duration, silent ...uint32) {
			began, reports := time.Now(), f.askReports(m)
			if len(reports) != count-count/20 || time.Since(began) > within {
				t.Errorf("%d reports took %v", len(reports), time.Since(began))
			}
			for _, said := range reports {
				if slices.Contains(silent, said.node.Id) != (said.Report == nil) || said.Report != nil && said.Build != said.node.Name {
					t.Errorf("with %v silent, node %d has said %v", silent, said.node.Id, said.Report)
				}
			}
		}
		ask(0)
		for _, node := range whole.Nodes {
			if links, watchers := mesh.Net(node.Id).Links(), len(membership.Watchers(m, node.Id)); links > watchers+1 {
				t.Errorf("node %d has %d watchers, and has dialled %d links", node.Id, watchers, links)
			}
		}

		tree := treeFrom(m, 1)
		near, far := tree[0].Node, tree[1].Below[0].Node
		mesh.Cut(near)
		mesh.Cut(far)
		ask(relayTimeout+answerTimeout, near, far)
	})
}
