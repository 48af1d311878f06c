package membership

import (
	"context"
	"math"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/pulse"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// absences holds when this process first saw each node down, by its own monotonic clock.
type absences map[absence]time.Time

// absence names one spell of being down. A node that came back and went again between two looks has a new fate epoch.
type absence struct {
	node      uint32
	fateEpoch uint64
}

// observe returns the absences that go on, and the nodes that have been down for `limit` and are not yet declared dead.
func (before absences) observe(nodes []*clusterpb.Node, now time.Time, limit time.Duration) (after absences, due []*clusterpb.Node) {
	after = absences{}
	for _, node := range nodes {
		if !node.Down || node.DeclaredDead || node.Removed || cluster.InMaintenance(node) {
			continue
		}
		key := absence{node.Id, cluster.FateEpoch(node)}
		since, known := before[key]
		if !known {
			since = now
		}
		after[key] = since
		if now.Sub(since) >= limit {
			due = append(due, node)
		}
	}
	return after, due
}

// declareDead has the root's leader declare nodes dead if they stay down, and end their maintenance. Every meta node keeps
// the time, so that an election does not start it again.
func (m *Member) declareDead(ctx context.Context) {
	var away absences
	var maintained spells
	first, unwatched := m.Maps.Map().Epoch(), uint64(math.MaxUint64)
	for ctx.Err() == nil {
		changed := m.Maps.Changed()
		current := m.Maps.Map()
		var due, overdue []*clusterpb.Node
		away, due = away.observe(current.Nodes(), time.Now(), m.RepairAfter)
		maintained, overdue = maintained.observe(current.Nodes(), time.Now(), unwatched)
		if current.Epoch() > first {
			unwatched = min(unwatched, current.Epoch()) // The first news brings all that this node has missed.
		}
		if _, leads := m.rootStatus(); leads {
			m.proposeDeclaringDead(due)
			m.proposeEndOfMaintenance(overdue, current.Epoch())
		}
		pause(ctx, pulse.Next(m.round), changed)
	}
}

func (m *Member) proposeDeclaringDead(due []*clusterpb.Node) {
	for _, node := range due {
		err := m.proposeRoot(&clusterpb.Command{Op: &clusterpb.Command_UpdateNode{UpdateNode: &clusterpb.UpdateNode{
			Id: node.Id, Incarnation: node.Incarnation, SeenEpoch: node.Epoch, DeclaredDead: new(true),
		}}})
		if err != nil {
			m.Log.Debug("cannot write a node off yet", "name", node.Name, "error", err)
			return
		}
		m.Log.Warn("wrote a node off, so its shards are rebuilt elsewhere", "name", node.Name, "repair_after", m.RepairAfter)
	}
}
