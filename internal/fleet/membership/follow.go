package membership

import (
	"context"

	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
)

// rootStatus also reports whether this node believes that it leads the root.
func (m *Member) rootStatus() (consensus.Status, bool) {
	if m.Host == nil {
		return consensus.Status{}, false
	}
	status, ok := m.Host.Status(cluster.RootGroup)
	return status, ok && status.Leader == status.Self
}

// followMap tells consensus whom to suspect.
func (m *Member) followMap(ctx context.Context) {
	before := cluster.NewMap(nil)
	for {
		changed := m.Maps.Changed()
		current := m.Maps.Map()
		if current.FatesEpoch() != before.FatesEpoch() {
			m.suspectLost(current.Nodes(), before)
		}
		before = current
		if !pause(ctx, pulse.Next(m.DownAfter), changed) {
			return
		}
	}
}
