package cluster

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestClientsAreNotSentToAStarvedGatewayThatItsHomeCanSpare(t *testing.T) {
	maps := NewCache()
	gateway := func(id uint32, epoch uint64, slowness Slowness) *clusterpb.Node {
		return &clusterpb.Node{Id: id, Name: fmt.Sprint(id), Address: fmt.Sprint("g", id), Gateway: true, Incarnation: 1, Epoch: epoch, Slow: uint32(slowness)}
	}
	maps.Merge(&clusterpb.Delta{
		ClusterId: "c", Epoch: 1, Nodes: []*clusterpb.Node{gateway(1, 1, 0), gateway(2, 1, 0), gateway(3, 1, 0), gateway(4, 1, 0)},
		Homes: []*clusterpb.Home{{Id: 1, Epoch: 1, Gateways: []uint32{1, 2, 3, 4}}},
	})
	for i, step := range []struct {
		node     uint32
		slowness Slowness
		want     string
	}{{2, Starved, "g1 g3 g4"}, {3, Starved, "g1 g3 g4"}, {2, 0, "g1 g2 g4"}, {3, 0, "g1 g2 g3 g4"}} {
		epoch := uint64(2 + i)
		maps.Merge(&clusterpb.Delta{ClusterId: "c", Since: epoch - 1, Epoch: epoch, Nodes: []*clusterpb.Node{gateway(step.node, epoch, step.slowness)}})
		if got := maps.Map().homeGateways()[0].all[0]; got != step.want {
			t.Errorf("step %d names %q, and not %q", i, got, step.want)
		}
	}
}
