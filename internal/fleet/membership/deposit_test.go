package membership

import (
	"log/slog"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

func TestADepositOutlastsALossOfPowerAndIsRefusedToAFencedRoot(t *testing.T) {
	disk := disktest.New()
	m := &Member{Config: Config{FS: disk, Log: slog.New(slog.DiscardHandler)}, Parts: Parts{Maps: cluster.NewCache()}}
	m.Maps.Merge(&clusterpb.Delta{ClusterId: "c", Epoch: 5})
	if m.saveUpTo(6) == nil {
		t.Error("it has saved a map that it does not have")
	}
	if err := m.saveUpTo(5); err != nil || LoadMap(disk.PowerLoss(0, 0), m.Dir, "c", m.Log).Map().Epoch() != 5 {
		t.Errorf("the map is not on the disk: %v", err)
	}
	if m.Maps.Promise(2); m.saveUpTo(5) == nil {
		t.Error("it answers for an era that has ended")
	}
}

func TestDepositsBearTheLossOfThreeNodesOrOfHalf(t *testing.T) {
	for outside := range 100 {
		if needed := depositsNeeded(outside); needed > 0 && needed > min(outside-3, outside/2) {
			t.Errorf("%d of %d are needed", needed, outside)
		}
	}
}

func TestAThirdDiskIsNeededFromThreeMachinesOn(t *testing.T) {
	voter := func() *clusterpb.Node { return &clusterpb.Node{Meta: true} }
	for name, c := range map[string]struct {
		nodes  []*clusterpb.Node
		needed bool
	}{
		"three voters":                       {[]*clusterpb.Node{voter(), voter(), voter()}, true},
		"three voters and a gateway":         {[]*clusterpb.Node{voter(), voter(), voter(), {Gateway: true}}, true},
		"three voters and a store":           {[]*clusterpb.Node{voter(), voter(), voter(), {Store: true}}, true},
		"one voter and two stores":           {[]*clusterpb.Node{voter(), {Store: true}, {Store: true}}, true},
		"three disks of two machines":        {[]*clusterpb.Node{voter(), {Store: true, Machine: "m"}, {Store: true, Machine: "m"}}, false},
		"five voters, of which three decide": {[]*clusterpb.Node{voter(), voter(), voter(), voter(), voter()}, false},
	} {
		delta := &clusterpb.Delta{Nodes: c.nodes}
		for i, node := range c.nodes {
			node.Id, node.Incarnation = uint32(i+1), 1
			if node.Meta {
				delta.Root = append(delta.Root, uint64(cluster.Replica(node, 1)))
			}
		}
		if got := needsThirdDisk(cluster.NewMap(delta)); got != c.needed {
			t.Errorf("with %s it is needed: %v", name, got)
		}
	}
}
