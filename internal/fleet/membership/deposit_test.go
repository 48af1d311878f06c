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
