package node

import (
	"context"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/internal/upkeep/repair"
)

// startRepair needs upkeep to be running.
func (n *node) startRepair(r *running) {
	config := repair.Config{
		Net: r.parts.Net, Maps: r.parts.Maps, Meta: r.parts.Meta.ForUpkeep(), Server: n.server, Salvage: r.upkeep.Move,
		LeaseLife: n.LeaseLife, BytesPerSecond: n.RepairBytesPerSecond, InventoryEvery: n.ScrubEvery, Log: n.Log,
	}
	if n.store != nil {
		config.Moved, config.HeldBytes = r.upkeep.Worked, n.store.HeldBytes
		config.Packs = packs.New(r.parts.Net, r.parts.Maps, block.NewBuffers(0))
	}
	r.repair = repair.Start(config)
	n.onClose(func() error { r.repair.Close(); return nil })
}

func repairMetrics(current func() *running) []prometheus.Collector {
	figure := func(read func(repair.Figures) uint64) func() float64 {
		return func() float64 {
			if r := current(); r != nil {
				return float64(read(r.repair.Figures()))
			}
			return 0
		}
	}
	return []prometheus.Collector{
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "varve_repaired_shards_total", Help: "Rebuilt or moved shards that namespaces took in while this node led them.",
		}, figure(func(f repair.Figures) uint64 { return f.RepairedShards })),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "varve_repaired_bytes_total", Help: "Bytes of those shards.",
		}, figure(func(f repair.Figures) uint64 { return f.RepairedBytes })),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "varve_repair_needs", Help: "About how many packs need shards rebuilt or moved, in the namespaces that this node leads.",
		}, figure(func(f repair.Figures) uint64 { return f.Needs })),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "varve_repair_worked_bytes_total", Help: "Bytes that this store has read and written to rebuild shards.",
		}, figure(func(f repair.Figures) uint64 { return f.WorkedBytes })),
	}
}

// keptForRepair returns what says, for a store that holds so much, how much room it keeps by the newest map.
func keptForRepair(maps *cluster.Cache, self uint32) func(heldBytes int64) int64 {
	type worked struct {
		from *cluster.Map
		room cluster.RepairRoom
	}
	var last atomic.Pointer[worked]
	return func(heldBytes int64) int64 {
		m, w := maps.Map(), last.Load()
		if w == nil || w.from.NodesEpoch() != m.NodesEpoch() || w.from.ClusterLevel() != m.ClusterLevel() {
			w = &worked{m, m.RepairRoomOf(self)}
			last.Store(w)
		}
		return w.room.KeptBytes(heldBytes)
	}
}

// verifyShards waits for level 3, since the store then writes a file that the release before would leave out of date.
func (n *node) verifyShards(ctx context.Context, maps *cluster.Cache) {
	for changed := maps.Changed(); maps.Map().ClusterLevel() < level.Three; changed = maps.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
	n.store.Verify(ctx)
}
