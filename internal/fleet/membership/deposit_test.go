package membership

import (
	"log/slog"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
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

func TestAThirdDiskIsNotNeededWhereTheRootWouldGoOnWithoutIt(t *testing.T) {
	for name, c := range map[string]struct {
		fourth *clusterpb.Node
		needed bool
	}{
		"a gateway in the first zone": {&clusterpb.Node{Zone: "a", Gateway: true}, false},
		"a gateway in a fourth":       {&clusterpb.Node{Zone: "d", Gateway: true}, true},
		"a store in the first zone":   {&clusterpb.Node{Zone: "a", Store: true}, true},
	} {
		delta := &clusterpb.Delta{Level: level.Two}
		for i, node := range []*clusterpb.Node{{Zone: "a", Meta: true}, {Zone: "b", Meta: true}, {Zone: "c", Meta: true}, c.fourth} {
			node.Id, node.Incarnation = uint32(i+1), 1
			if delta.Nodes = append(delta.Nodes, node); node.Meta {
				delta.Root = append(delta.Root, uint64(cluster.Replica(node, 1)))
			}
		}
		if got := needsThirdDisk(cluster.NewMap(delta)); got != c.needed {
			t.Errorf("with %s it is needed: %v", name, got)
		}
	}
}
