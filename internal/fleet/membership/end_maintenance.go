package membership

import (
	"time"

	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// spell names one node's maintenance by the epoch at which it began.
type spell struct {
	node  uint32
	epoch uint64
}

// spells holds when each maintenance ends, by this process's monotonic clock.
type spells map[spell]time.Time

// observe returns the spells that go on, and the nodes whose time is up. Maintenance is for restarts, so every meta node may
// have restarted since a spell began. One that began by the epoch `unwatched`, which this process did not see, therefore goes by the time of
// day too. That can only end it sooner.
func (before spells) observe(nodes []*clusterpb.Node, now time.Time, unwatched uint64) (after spells, due []*clusterpb.Node) {
	after = spells{}
	for _, node := range nodes {
		if !cluster.InMaintenance(node) {
			continue
		}
		key := spell{node.Id, node.MaintenanceEpoch}
		end, known := before[key]
		if !known {
			left := time.Duration(node.Maintenance.DurationMs) * time.Millisecond
			if key.epoch <= unwatched {
				left = min(left, cluster.MaintenanceUntil(node.Maintenance).Sub(now))
			}
			end = now.Add(left)
		}
		after[key] = end
		if !now.Before(end) {
			due = append(due, node)
		}
	}
	return after, due
}

// proposeEndOfMaintenance ends all in one entry, so that a zone's repair is planned at once.
func (m *Member) proposeEndOfMaintenance(due []*clusterpb.Node, seenEpoch uint64) {
	if len(due) == 0 {
		return
	}
	end := &clusterpb.Maintain{SeenEpoch: seenEpoch}
	for _, node := range due {
		end.Nodes = append(end.Nodes, node.Id)
	}
	if err := m.proposeRoot(&clusterpb.Command{Op: &clusterpb.Command_Maintain{Maintain: end}}); err != nil {
		m.Log.Debug("cannot end the maintenance of nodes yet", "error", err)
		return
	}
	for _, node := range due {
		m.Log.Warn("a node's maintenance has run out", "name", node.Name, "down", node.Down)
	}
}
