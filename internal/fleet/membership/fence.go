package membership

import (
	"fmt"

	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// Fence returns once this node's store obeys no era that its map shows to have ended, also after a restart (rule 11).
func (m *Member) Fence() error {
	epoch := m.Maps.Map().Epoch()
	if err := m.saveMap(); err != nil && !m.fenceIsSaved() {
		return fmt.Errorf("save the map: %w", err)
	}
	if m.FenceStore != nil {
		if err := m.FenceStore(); err != nil {
			return err
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fencedEpoch = max(m.fencedEpoch, epoch)
	return nil
}

// fenceIsSaved lets a node that was fenced long ago come back on a full disk.
func (m *Member) fenceIsSaved() bool {
	saved := LoadMap(m.FS, m.Dir, m.Identity.ClusterId, m.Log)
	return saved.Era() >= m.Maps.Era() && saved.Map().Epoch() >= m.Maps.Map().EraEndedEpoch()
}

// appeal asks for this node's down mark to be lifted. A recovery has done without it, so it must be fenced before it is counted on.
func (m *Member) appeal() {
	fenced := func() uint64 {
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.fencedEpoch
	}
	if fenced() < m.Maps.Map().EraEndedEpoch() {
		if err := m.Fence(); err != nil {
			m.Log.Warn("this node stays marked down until it can record that a namespace was recovered", "error", err)
		}
	}
	m.doubt(&membershippb.Doubt{Node: m.self.Node, Incarnation: m.self.Incarnation, Down: true, FencedEpoch: fenced()})
}

// forgotten reports whether the root was recovered from a map that lacks this disk.
func (m *Member) forgotten(current *cluster.Map) bool {
	return era.Of(m.Identity.Node.GetEpoch()) < current.Era() && current.Node(m.self.Node).GetIncarnation() < m.self.Incarnation
}
